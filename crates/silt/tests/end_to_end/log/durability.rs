//! A saved commit survives the loss of any one part, and an unsaved one is never acknowledged.

use std::collections::BTreeSet;
use std::fs;

use silt_testkit::{
    Cluster, Session, Signal, eventually, postgres_program, run, send_signal, until,
};

const CLIENTS: i64 = 16;

/// Commits pgbench's transaction, each with a receipt, until the server dies. Returns the receipts
/// whose commits were acknowledged.
async fn transfer_until_cut_off(session: Session, client: i64) -> Vec<i64> {
    let mut acknowledged = Vec::new();
    for receipt in (client..).step_by(CLIENTS as usize) {
        let (account, delta) = (rand::random_range(1..=2_000_000), rand::random_range(-500..500));
        let (teller, branch) = (account % 200 + 1, account % 20 + 1);
        let transfer = format!(
            "update pgbench_accounts set abalance = abalance + {delta} where aid = {account};
             update pgbench_tellers set tbalance = tbalance + {delta} where tid = {teller};
             update pgbench_branches set bbalance = bbalance + {delta} where bid = {branch};
             insert into pgbench_history (delta) values ({delta});
             insert into receipts values ({receipt})"
        );
        if session.try_rows(&transfer).await.is_err() {
            break;
        }
        acknowledged.push(receipt);
    }
    acknowledged
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_commits_survive_a_killed_compute_and_the_loss_of_its_files() {
    let cluster = Cluster::builder().with_default_segments().start().await;
    let watcher = cluster.create_tenant("bank").await;
    let url = cluster.url("bank/main").await;
    run(postgres_program("pgbench").args(["-i", "-s", "20", &url])).await.success();
    run(postgres_program("pgbench").args(["-c", "16", "-j", "4", "-t", "300", &url]))
        .await
        .success();
    watcher.execute("create table receipts (id bigint primary key)").await;

    let mut clients = Vec::new();
    for client in 0..CLIENTS {
        clients.push(tokio::spawn(transfer_until_cut_off(Session::connect(&url).await, client)));
    }
    until("the clients are busy", async || {
        watcher.number("select count(*) from receipts").await > 3000
    })
    .await;
    let compute = cluster.api().await.compute("bank", "main").await.unwrap();
    send_signal(compute.pid, Signal::KILL);
    cluster.kill_node("compute-1").await;
    let mut acknowledged = BTreeSet::new();
    for client in clients {
        acknowledged.extend(client.await.unwrap());
    }
    fs::remove_dir_all(cluster.dir_of("compute-1")).unwrap();
    cluster.start_node("compute-1").await;

    let session = Session::connect(&url).await;
    let receipts = session.rows("select id from receipts").await;
    let receipts: BTreeSet<i64> = receipts.iter().map(|id| id.parse().unwrap()).collect();
    assert!(acknowledged.is_subset(&receipts), "lost {:?}", acknowledged.difference(&receipts));
    assert!(receipts.len() <= acknowledged.len() + CLIENTS as usize);
    let history = session.number("select count(*) from pgbench_history").await;
    assert_eq!(history, CLIENTS * 300 + receipts.len() as i64);
    let sums = "select sum(abalance) from pgbench_accounts union select sum(tbalance) from pgbench_tellers
          union select sum(bbalance) from pgbench_branches union select sum(delta) from pgbench_history";
    assert_eq!(session.rows(sums).await.len(), 1, "the four sums differ");
    cluster.amcheck("bank/main").await;
}

#[tokio::test]
async fn a_second_compute_deposes_the_first() {
    let cluster = Cluster::builder().with_default_segments().start().await;
    let first = cluster.create_tenant("shop").await;
    first.execute("create table notes (note text); insert into notes values ('before')").await;
    first.execute("begin; insert into notes values ('deposed')").await;

    cluster.silt("compute start shop/main --takeover").await;
    assert!(first.try_rows("commit").await.is_err());

    let notes = "select note from notes order by note";
    let second = cluster.connect("shop/main").await;
    second.execute("insert into notes values ('second')").await;
    assert_eq!(second.rows(notes).await, ["before", "second"]);
    cluster.silt("compute stop shop/main --kill").await;
    assert_eq!(cluster.connect("shop/main").await.rows(notes).await, ["before", "second"]);
}

#[tokio::test]
async fn commits_need_a_majority_and_reads_of_the_past_do_not() {
    let cluster = Cluster::builder().with_default_segments().start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table numbers (n int); insert into numbers values (1)").await;

    cluster.kill_node("acceptor-1").await;
    for _ in 0..100 {
        session.execute("insert into numbers values (1)").await;
    }
    let saved = cluster.lsn("shop/main").await;

    cluster.kill_node("acceptor-2").await;
    let refused = tokio::time::timeout(
        silt_testkit::PATIENCE,
        session.try_rows("insert into numbers values (1000)"),
    );
    assert!(refused.await.expect("the commit neither failed nor succeeded").is_err());

    let past = cluster.connect(&format!("shop/main --at {saved}")).await;
    assert_eq!(past.number("select sum(n) from numbers").await, 101);
    assert!(
        past.try_rows("insert into numbers values (1)").await.unwrap_err().contains("read-only")
    );
    let url = cluster.url("shop/main").await;
    let refusal = Session::try_connect(&url).await.err().expect("served without a majority");
    assert!(refusal.contains("saved"), "{refusal}");

    cluster.start_node("acceptor-1").await;
    let session =
        eventually("writing returns", async || Session::try_connect(&url).await.ok()).await;
    session.execute("insert into numbers values (1)").await;
    assert_eq!(session.number("select count(*) from numbers where n = 1").await, 102);
}

/// An error is an answer too, so it waits for a majority.
#[tokio::test]
async fn statements_that_time_out_without_a_majority_end_with_their_sessions() {
    let cluster = Cluster::builder().with_default_segments().start().await;
    cluster.silt("tenant create shop").await;
    let sessions = futures::future::join_all([(); 20].map(|()| cluster.connect("shop/main"))).await;
    let silent = ["acceptor-1", "acceptor-2"];
    silent.into_iter().for_each(|node| cluster.pause_node(node));
    let sleep = "set statement_timeout = '1s'; select pg_sleep(3600)";
    let answers = futures::future::join_all(sessions.iter().map(|it| it.try_rows(sleep)));
    let answers = tokio::time::timeout(silt_testkit::PATIENCE, answers).await;
    silent.into_iter().for_each(|node| cluster.resume_node(node));
    for answer in answers.expect("a session hung") {
        let error = answer.unwrap_err();
        assert!(error.contains("majority"), "{error}");
    }
}

#[tokio::test]
async fn page_servers_come_back_from_empty_directories_with_the_same_pages() {
    let cluster = Cluster::builder().with_default_segments().start().await;
    let session = cluster.create_tenant("shop").await;
    session
        .execute(
            "create table items as select n, md5(n::text) as tag from generate_series(1, 5000) n",
        )
        .await;
    let early = cluster.lsn("shop/main").await;
    // One part of the history is in object storage, and the rest only in the log.
    cluster.silt("branch upload shop/main").await;
    session.execute("update items set tag = 'changed' where n % 3 = 0").await;
    let late = cluster.lsn("shop/main").await;

    let path = session.value("select pg_relation_filepath('items')").await;
    let key = format!("1663/{}/main", path.trim_start_matches("base/"));
    let pages = async || {
        let mut pages = Vec::new();
        for (at, block) in
            [early, late].into_iter().flat_map(|at| (0..40).map(move |block| (at, block)))
        {
            pages.push(
                cluster.json(&format!("page get shop/main {key}/{block} --at {at}")).await["bytes"]
                    .take(),
            );
        }
        pages
    };
    let digest = "select md5(string_agg(n || tag, '' order by n)) from items";
    let (pages_before, rows_before) = (pages().await, session.value(digest).await);
    assert_ne!(pages_before[0], pages_before[40]);

    for node in ["pageserver-1", "pageserver-2"] {
        cluster.kill_node(node).await;
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        cluster.start_node(node).await;
    }
    assert!(pages().await == pages_before);
    cluster.silt("compute stop shop/main --kill").await;
    assert_eq!(cluster.connect("shop/main").await.value(digest).await, rows_before);
}
