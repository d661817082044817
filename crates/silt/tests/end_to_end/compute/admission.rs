//! Who gets to start a compute on a host that is short of places or processors.

use std::time::Duration;

use futures::future::join_all;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use silt_testkit::{Cluster, Session, eventually, until};
use tokio::time::sleep;

/// A host with one core is crowded by this many computes in use, and as many busy threads.
const CROWD: usize = 4;
/// Longer than a start waits in line.
const REFUSAL_DUE: Duration = Duration::from_secs(9);

async fn with_a_host_of_one_core() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.silt("node stop compute-1").await;
    // A child inherits the processors of the thread that starts it.
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set(sched_getcpu());
    sched_setaffinity(None, &one).unwrap();
    cluster.start_node("compute-1").await;
    sched_setaffinity(None, &all).unwrap();
    cluster
}

/// Makes enough forks of `tenant` for a crowd, and returns their URLs.
async fn forks_of(cluster: &Cluster, tenant: &str) -> Vec<String> {
    let fork = async |number| {
        let branch = format!("{tenant}/fork-{number}");
        cluster.silt(&format!("branch create {branch}")).await;
        cluster.url(&branch).await
    };
    join_all((0..CROWD).map(fork)).await
}

/// Keeps a backend busy at each of `urls`, until its compute ends.
async fn spin(urls: &[String]) {
    let busy = async |session: Session| session.try_rows("do $$ begin loop end loop; end $$").await;
    for session in join_all(urls.iter().map(|url| Session::connect(url))).await {
        tokio::spawn(busy(session));
    }
}

#[tokio::test]
async fn a_full_host_says_so_and_has_room_again_later() {
    let cluster = Cluster::builder().setting("SILT_COMPUTES_MAX", 1).start().await;
    let session = cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/fork --from main").await;
    let url = cluster.url("shop/fork").await;
    let error = Session::try_connect(&url).await.err().unwrap();
    assert!(error.contains("later"), "{error}");
    drop(session);
    eventually("the idle compute gives way", async || Session::try_connect(&url).await.ok()).await;
}

#[tokio::test]
async fn one_tenant_may_fill_a_host_until_another_needs_a_place() {
    let cluster = Cluster::builder().setting("SILT_COMPUTES_MAX", 3).start().await;
    let mut greedy = vec![cluster.create_tenant("greedy").await];
    for fork in ["greedy/older", "greedy/newer"] {
        cluster.silt(&format!("branch create {fork}")).await;
        greedy.push(cluster.connect(fork).await);
    }
    let modest = cluster.create_tenant("modest").await;
    assert!(greedy.pop().unwrap().try_rows("select 1").await.is_err());
    let error = Session::try_connect(&cluster.url("greedy/newer").await).await.err().unwrap();
    assert!(error.contains("later"), "{error}");
    for session in greedy.iter().chain([&modest]) {
        session.execute("select 1").await;
    }
}

#[tokio::test]
async fn a_tenant_that_crowds_the_processors_keeps_out_only_its_own_computes() {
    let cluster = with_a_host_of_one_core().await;
    cluster.silt("tenant create greedy").await;
    spin(&forks_of(&cluster, "greedy").await).await;
    let error = Session::try_connect(&cluster.url("greedy/main").await).await.err().unwrap();
    assert!(error.contains("short of processors"), "{error}");
    cluster.create_tenant("modest").await;
}

#[tokio::test]
async fn two_tenants_that_crowd_the_processors_keep_out_no_third() {
    let cluster = with_a_host_of_one_core().await;
    for tenant in ["first", "second", "modest"] {
        cluster.silt(&format!("tenant create {tenant}")).await;
    }
    cluster.silt("branch create modest/fork").await;
    let (first, second) = (forks_of(&cluster, "first").await, forks_of(&cluster, "second").await);
    spin(&[&first[..CROWD / 2], &second[..CROWD / 2]].concat()).await;
    let _main = cluster.connect("modest/main").await;
    cluster.connect("modest/fork").await;
}

#[tokio::test]
async fn starts_that_wait_for_storage_keep_no_other_out() {
    let cluster = with_a_host_of_one_core().await;
    cluster.silt("tenant create stuck").await;
    cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/late").await;
    let (stuck, late) = (forks_of(&cluster, "stuck").await, cluster.url("shop/late").await);
    spin(&vec![cluster.url("shop/main").await; CROWD]).await;

    let page_servers = ["pageserver-1", "pageserver-2"];
    page_servers.into_iter().for_each(|node| cluster.pause_node(node));
    for url in stuck {
        tokio::spawn(async move { Session::try_connect(&url).await });
    }
    let hosted = async || cluster.figure("compute-1", "computes").await;
    until("all have begun to start", async || hosted().await > CROWD as u64).await;
    let resume = async {
        sleep(REFUSAL_DUE).await;
        page_servers.into_iter().for_each(|node| cluster.resume_node(node));
    };
    tokio::join!(Session::connect(&late), resume);
}

/// A pipe that nobody writes blocks its reader as a stalled disk does.
#[tokio::test]
async fn a_start_that_waits_for_the_disk_holds_up_no_running_compute() {
    let cluster = with_a_host_of_one_core().await;
    let neighbour = cluster.create_tenant("neighbour").await;
    cluster.create_tenant("shop").await;
    cluster.silt("compute stop shop/main").await;
    let timeline = cluster.api().await.branch("shop", "main").await.unwrap().timeline;
    let statistics = cluster.dir_of("compute-1").join(format!("statistics/{timeline}"));
    until("it is stored", async || std::fs::remove_file(&statistics).is_ok()).await;
    rustix::fs::mkfifoat(rustix::fs::CWD, &statistics, 0o600.into()).unwrap();

    cluster.connect("shop/main").await.execute("select").await;
    neighbour.execute("create table written ()").await;
}
