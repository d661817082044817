//! An acceptor that has stopped in order needs no peer after a reboot, unless its disk is a copy.

use silt_testkit::{Cluster, run};
use tokio::process::Command;

#[tokio::test]
async fn orderly_reboots_beside_a_dead_acceptor_need_no_operator() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table steps as select 0 step").await;
    cluster.kill_node("acceptor-3").await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-1"] {
        cluster.silt("compute stop shop/main").await;
        cluster.shut_down(node).await;
        cluster.start_node(node).await;
        cluster.connect("shop/main").await.execute("insert into steps values (1)").await;
    }
    cluster.silt("branch create shop/fork --from main").await;
    assert_eq!(cluster.connect("shop/fork").await.number("select sum(step) from steps").await, 3);
}

#[tokio::test]
async fn a_copy_from_an_orderly_stop_does_not_pass_for_the_disk_that_has_run_since() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table steps (step int)").await;
    let disk = cluster.dir_of("acceptor-1");
    let copy = disk.with_extension("copy");
    cluster.shut_down("acceptor-1").await;
    run(Command::new("cp").arg("-a").args([&disk, &copy])).await.success();
    cluster.start_node("acceptor-1").await;
    cluster.kill_node("acceptor-3").await;
    session.execute("insert into steps values (1)").await;
    cluster.silt("compute stop shop/main --kill").await;

    cluster.kill_node("acceptor-2").await;
    cluster.switch_off("acceptor-1").await;
    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(&copy, &disk).unwrap();
    cluster.start_node("acceptor-3").await;
    cluster.start_node("acceptor-1").await;
    assert!(cluster.log_of("acceptor-1").contains("it is an old copy"));
    cluster.start_node("acceptor-2").await;
    cluster.silt("upgrade wait").await;
    assert_eq!(cluster.connect("shop/main").await.number("select count(*) from steps").await, 1);
}
