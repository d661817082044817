//! The rounds of direct sessions, which the host asks on the acceptors' term ports.

use silt_testkit::{Cluster, Session, until};

use crate::control_plane::round_trips::counts;

const READS: u64 = 100;
const COUNTERS: [&str; 3] = [
    "silt_compute_port_rounds_total",
    "silt_compute_writer_rounds_total",
    "silt_acceptor_term_questions_total",
];

/// How many rounds of each kind, and how many questions, a batch of reads takes.
async fn cost_of_reads(cluster: &Cluster, session: &Session) -> [u64; 3] {
    let before = counts(cluster, COUNTERS).await;
    for number in 0..READS {
        assert_eq!(session.number(&format!("select {number}")).await, number as i64);
    }
    let after = counts(cluster, COUNTERS).await;
    std::array::from_fn(|index| after[index] - before[index])
}

/// A busy machine makes answers late, so one batch without that is enough.
async fn until_the_ports_do_it_all(cluster: &Cluster, session: &Session) {
    until("each read takes two datagrams and no other round", async || {
        let [by_ports, by_writer, questions] = cost_of_reads(cluster, session).await;
        (by_ports, by_writer) == (READS, 0) && questions < 2 * READS + READS / 4
    })
    .await;
}

#[tokio::test]
async fn a_read_asks_two_ports_also_after_restarts_and_an_asynchronous_commit_asks_the_writer() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    until_the_ports_do_it_all(&cluster, &session).await;

    for acceptor in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(acceptor).await;
        assert_eq!(session.number("select 1").await, 1);
        cluster.start_node(acceptor).await;
        until_the_ports_do_it_all(&cluster, &session).await;
    }

    session.execute("create table notes (note text); set synchronous_commit = off").await;
    until("the writer announces a commit that is not saved", async || {
        let [before] = counts(&cluster, [COUNTERS[1]]).await;
        session.execute("insert into notes values ('soon')").await;
        counts(&cluster, [COUNTERS[1]]).await == [before + 1]
    })
    .await;
}

#[tokio::test]
async fn while_the_ports_are_silent_reads_go_to_the_writer_without_asking_them_each_time() {
    let cluster = Cluster::builder().also_planting("term-port-is-silent").start().await;
    let session = cluster.create_tenant("shop").await;
    until("only probes are sent", async || {
        let [by_ports, by_writer, questions] = cost_of_reads(&cluster, &session).await;
        assert_eq!(by_ports, 0);
        by_writer == READS && (1..READS / 4).contains(&questions)
    })
    .await;
}
