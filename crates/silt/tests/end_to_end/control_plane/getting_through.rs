//! Clients get past controllers, gateways and hosts that hang.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use silt_api::{Client, ClientOptions, CreateTenant};
use silt_testkit::{Cluster, Session, postgres_program, run, until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::{Shop, steps};

#[tokio::test]
async fn an_api_client_leaves_a_hung_controller_on_a_probe_and_remembers() {
    let cluster = Cluster::start_embedded().await;
    let hung = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = format!("http://{},{}", hung.local_addr().unwrap(), cluster.api_url().await);
    let [requests, probes] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let counts = [requests.clone(), probes.clone()];
    tokio::spawn(async move {
        let mut held = Vec::new();
        loop {
            let (mut socket, mut start) = (hung.accept().await.unwrap().0, [0; 8]);
            if socket.read_exact(&mut start).await.is_ok() {
                counts[usize::from(&start == b"GET /hea")].fetch_add(1, SeqCst);
            }
            held.push(socket);
        }
    });
    let token = Some(cluster.secret("operator.token"));
    let api = Client::new(ClientOptions { token, ..ClientOptions::new(&urls) }).unwrap();
    for _ in 0..5 {
        api.nodes().await.unwrap();
    }
    assert_eq!((requests.load(SeqCst), probes.load(SeqCst) > 0), (1, true));
}

#[tokio::test]
async fn tenants_are_spread_over_the_controllers_and_runs_go_on_while_either_hangs() {
    let cluster = Cluster::builder().distributed().start().await;
    let (api, urls) = (cluster.api().await, cluster.api_urls().await);
    let tenants = ["a", "b", "c", "d"];
    for tenant in tenants {
        api.create_tenant(&CreateTenant::named(tenant)).await.unwrap();
    }
    for controller in ["controller-1", "controller-2"] {
        cluster.pause_node(controller);
        for tenant in tenants {
            let mut job = cluster.command(&format!("run {tenant}/main -- true"));
            job.env("SILT_URL", &urls).env("SILT_TOKEN", cluster.secret("operator.token"));
            run(&mut job).await.success();
            cluster.connect(&format!("{tenant}/main")).await.execute("select").await;
        }
        cluster.resume_node(controller);
    }
}

#[tokio::test]
async fn an_awake_branch_takes_connections_for_a_bounded_time_while_the_controller_hangs() {
    let remembered_for = Duration::from_secs(10);
    let builder = Cluster::builder().embedded().setting("SILT_REMEMBER_LOGINS_FOR", "10s");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    let url = shop.url("main", None).await.unwrap();
    // An open session keeps the login remembered, however long ago it began.
    let pooled = Session::connect(&url).await;
    tokio::time::sleep(remembered_for + Duration::from_secs(1)).await;

    shop.cluster.pause_node("controller-1");
    Session::connect(&url).await.execute("insert into steps values (1)").await;
    until("the login is forgotten", async || Session::try_connect(&url).await.is_err()).await;
    assert_eq!(steps(&pooled).await, "1");
    shop.cluster.resume_node("controller-1");
    assert_eq!(steps(&Session::connect(&url).await).await, "1");
}

#[tokio::test]
async fn a_url_outlives_either_gateway_whether_it_dies_or_hangs() {
    let cluster = Cluster::builder().arguments("--gateways 2").start().await;
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main").await;
    let psql =
        async || run(postgres_program("psql").args(["-Atc", "select 7", &url])).await.success();
    for gateway in ["gateway-1", "gateway-2"] {
        cluster.pause_node(gateway);
        assert_eq!(psql().await, "7");
        cluster.kill_node(gateway).await;
        assert_eq!(psql().await, "7");
        let mut job = cluster.command("run shop/main --");
        job.arg(postgres_program("psql").as_std().get_program()).args(["-Atc", "select 7"]);
        assert_eq!(run(&mut job).await.success(), "7");
        cluster.start_node(gateway).await;
    }
}

/// As asyncpg does with every setting of a URL that it does not know.
#[tokio::test]
async fn a_driver_may_send_the_urls_connect_timeout_to_the_server() {
    const SETTING: &[u8] = b"connect_timeout\x005\0";
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let mut url = reqwest::Url::parse(&cluster.url("shop/main").await).unwrap();
    let gateway = url.socket_addrs(|| None).unwrap();
    let listener = TcpListener::bind((gateway[0].ip(), 0)).await.unwrap();
    url.set_port(Some(listener.local_addr().unwrap().port())).unwrap();
    tokio::spawn(async move {
        let (mut client, _) = listener.accept().await?;
        let mut gateway = TcpStream::connect(&gateway[..]).await?;
        let (length, version) = (client.read_u32().await?, client.read_u32().await?);
        gateway.write_u32(length + SETTING.len() as u32).await?;
        gateway.write_u32(version).await?;
        gateway.write_all(SETTING).await?;
        tokio::io::copy_bidirectional(&mut client, &mut gateway).await
    });
    let session = Session::connect(&format!("{url}?sslmode=disable")).await;
    assert_eq!(session.number("select 7").await, 7);
}

#[tokio::test]
async fn a_session_with_tls_ends_when_its_host_freezes() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let freeze = format!("\\! kill -STOP {}", cluster.pid_of("compute-1"));
    let mut psql = postgres_program("psql");
    psql.args(["-c", &freeze, "-c", "select pg_sleep(600)", &cluster.url("shop/main").await]);
    let outcome = tokio::time::timeout(silt_testkit::PATIENCE, run(psql.kill_on_drop(true))).await;
    cluster.resume_node("compute-1");
    assert!(outcome.expect("the session hung").stderr.contains("connection to server was lost"));
}
