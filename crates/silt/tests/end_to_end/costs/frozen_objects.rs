//! What needs no object storage works without it.

use silt_api::{At, CreateBranch, Timestamp};
use silt_base::Lsn;
use silt_testkit::{Cluster, until};

fn fork_at(name: &str, lsn: Lsn) -> CreateBranch {
    CreateBranch { at: Some(At::Position(lsn)), ..CreateBranch::fork(name, "main") }
}

#[tokio::test]
async fn acceptors_alone_place_a_fork_at_an_lsn_where_page_servers_would() {
    let builder = Cluster::builder().distributed().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let mut cluster = builder.start().await;
    let (api, main) = (cluster.api().await, cluster.create_tenant("shop").await);
    main.execute("CREATE TABLE t AS SELECT 1 AS n").await;
    let (early, after_early) = (cluster.lsn("shop/main").await, Timestamp::now());
    main.execute("INSERT INTO t SELECT generate_series(1, 2000)").await;
    let late = cluster.lsn("shop/main").await;
    main.execute("DROP TABLE t").await;
    let mut lsns = vec![early, Lsn(early.0 - 1), early + 1, Lsn(late.0 - 1), late];
    lsns.extend((early.0 + 100..late.0).step_by(20_001).map(Lsn));
    for controller in ["controller-1", "controller-2"] {
        let witnesses = async || cluster.try_figure(controller, "catalog_witnesses").await;
        until("it has witnesses", async || witnesses().await == Some(3)).await;
    }

    // A page server that has the timeline open would hide the need for object storage.
    let nodes = api.nodes().await.unwrap().into_iter().map(|node| node.name.to_string());
    let page_servers = Vec::from_iter(nodes.filter(|name| name.starts_with("page")));
    assert!(!page_servers.is_empty());
    page_servers.iter().for_each(|server| cluster.pause_node(server));
    cluster.s3().stop();
    let mut forks = Vec::new();
    for (number, &lsn) in lsns.iter().enumerate() {
        forks.push(api.create_branch("shop", &fork_at(&format!("a{number}"), lsn)).await.unwrap());
    }
    assert!(forks[0].moment <= after_early && after_early <= forks[4].moment);

    cluster.s3().resume();
    page_servers.iter().for_each(|server| cluster.resume_node(server));
    assert_eq!(cluster.connect("shop/a3").await.value("SELECT count(*) FROM t").await, "1");
    assert_eq!(cluster.connect("shop/a4").await.value("SELECT count(*) FROM t").await, "2001");

    api.upload("shop", "main").await.unwrap();
    for acceptor in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(acceptor).await;
    }
    let api = api.retrying_for(silt_testkit::PATIENCE);
    for (number, (&lsn, first)) in lsns.iter().zip(&forks).enumerate() {
        let fork = api.create_branch("shop", &fork_at(&format!("b{number}"), lsn)).await.unwrap();
        assert_eq!(fork.forked_at, first.forked_at, "at {lsn}");
    }
    let moment = async || api.branch("shop", "b0").await.unwrap().moment;
    until("its moment is filled in", async || moment().await <= after_early).await;
}

#[tokio::test]
async fn an_acceptor_that_lagged_does_not_date_a_fork() {
    let cluster = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    let (api, main) = (cluster.api().await, cluster.create_tenant("shop").await);
    main.execute("CREATE TABLE t (n int)").await;
    for acceptor in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.pause_node(acceptor);
        main.execute("INSERT INTO t VALUES (1)").await;
        let (lsn, saved_by) = (cluster.lsn("shop/main").await, Timestamp::now());
        cluster.resume_node(acceptor);
        // Any of the three may answer first.
        for number in 0..10 {
            let name = format!("{acceptor}-{number}");
            api.create_branch("shop", &fork_at(&name, lsn)).await.unwrap();
            let moment = async || api.branch("shop", &name).await.unwrap().moment;
            until("it shows when that was saved", async || moment().await <= saved_by).await;
        }
    }
}
