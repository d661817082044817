//! The threads and shared memory through which backends get cached pages.

use std::fs;
use std::time::Duration;

use futures::future::join_all;
use silt_testkit::{Cluster, Session, until};
use tokio::time::sleep;

use super::page_cache::{HOST, PAGES, host_counter, warm_cluster};

/// The most that one compute may have.
const THREADS_MAX: usize = 64;

fn threads(cluster: &Cluster) -> usize {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid_of(HOST))).unwrap().flatten();
    let names = threads.filter_map(|thread| fs::read(thread.path().join("comm")).ok());
    names.filter(|name| name == b"mailbox\n").count()
}

/// The table has one row to a page.
async fn read_page(session: &Session, block: i64) {
    let id = session.number(&format!("SELECT id FROM t WHERE ctid = '({block},1)'")).await;
    assert_eq!(id, block + 1);
}

#[tokio::test]
async fn an_idle_session_keeps_no_thread_and_gets_one_when_it_reads_again() {
    let (cluster, _main) = warm_cluster().await;
    cluster.silt("branch create shop/fork --from main").await;
    let session = cluster.connect("shop/fork").await;
    read_page(&session, 0).await;
    until("no thread is left", async || threads(&cluster) == 0).await;

    let before = host_counter(&cluster, "mailbox_pages").await;
    let in_parallel = "SET parallel_setup_cost = 0; SET min_parallel_table_scan_size = 0;
        SET enable_indexonlyscan = off; SELECT sum(id) FROM t";
    assert_eq!(session.number(in_parallel).await, PAGES * (PAGES + 1) / 2);
    let handed_over = host_counter(&cluster, "mailbox_pages").await - before;
    assert!(handed_over > PAGES * 9 / 10, "{handed_over} pages");
}

#[tokio::test]
async fn more_readers_than_a_compute_has_mailboxes_all_get_their_own_pages() {
    const READERS: i64 = 80;
    let (cluster, main) = warm_cluster().await;
    drop(main);
    for branch in ["main", "first"] {
        cluster.silt(&format!("compute stop shop/{branch} --kill")).await;
    }
    cluster.silt("branch create shop/fork --from main").await;
    let (url, mut sessions) = (cluster.url("shop/fork").await, Vec::new());
    for _ in 0..READERS {
        sessions.push(Session::try_connect(&url).await.unwrap());
    }
    for round in 0..PAGES / READERS {
        let blocks = (0..READERS).map(|reader| round * READERS + reader);
        join_all(sessions.iter().zip(blocks).map(|(it, block)| read_page(it, block))).await;
    }
    // A thread that has just given its mailbox back may not have ended yet.
    assert!((1..=THREADS_MAX + 4).contains(&threads(&cluster)), "{}", threads(&cluster));
}

#[tokio::test]
async fn a_reader_that_gives_up_on_a_paused_host_takes_no_late_answer_for_another_page() {
    let (cluster, _main) = warm_cluster().await;
    cluster.silt("branch create shop/fork --from main").await;
    let session = cluster.connect("shop/fork").await;
    let count_right_pages = "CREATE FUNCTION count_right_pages() RETURNS bigint AS $$
        DECLARE total bigint := 0; BEGIN FOR block IN REVERSE 2999..0 LOOP
            total := total + count(*) FROM t
                WHERE ctid = format('(%s,1)', block)::tid AND id = block + 1;
            PERFORM pg_sleep(0.001);
        END LOOP; RETURN total; END $$ LANGUAGE plpgsql";
    session.execute(count_right_pages).await;
    let pauses = async {
        for _ in 0..3 {
            sleep(Duration::from_millis(300)).await;
            cluster.pause_node(HOST);
            sleep(Duration::from_millis(600)).await;
            cluster.resume_node(HOST);
        }
    };
    assert_eq!(tokio::join!(session.number("SELECT count_right_pages()"), pauses).0, PAGES);
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "outranks the fork")]
async fn a_thread_that_serves_a_fork_gets_no_more_of_the_processors_than_the_fork() {
    let (cluster, _main) = warm_cluster().await;
    cluster.silt("branch create shop/fork --from main").await;
    cluster.silt("compute stop shop/main").await;
    let session = cluster.connect("shop/fork").await;
    let niceness = |id| super::status_field(id, super::NICENESS)?.parse::<i32>().ok();
    let of_a_thread = async || {
        session.execute("SELECT sum(id) FROM t").await;
        let threads =
            fs::read_dir(format!("/proc/{}/task", cluster.pid_of(HOST))).unwrap().flatten();
        let serve =
            |it: &fs::DirEntry| fs::read(it.path().join("comm")).is_ok_and(|it| it == b"mailbox\n");
        threads
            .filter(serve)
            .filter_map(|it| niceness(it.file_name().to_str()?.parse().ok()?))
            .max()
    };
    let thread = silt_testkit::eventually("a thread serves it", of_a_thread).await;
    let fork = super::compute_of(&cluster, "fork").await.unwrap().pid.cast_signed();
    assert!(Some(thread) >= niceness(fork), "it outranks the fork");
}
