//! A branch shows its parent at exactly one moment, and writes cross in neither direction.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use silt_base::Lsn;
use silt_testkit::{Cluster, Session, until};

/// Step `n` appends `n` to the ledger and adds it to a total, so a state names its own moment.
const SCHEMA: &str = "create table ledger (step bigint primary key, tags text[]);
    create index on ledger using gin (tags);
    create table total (sum bigint); insert into total values (0)";

async fn take_step(session: &Session, step: i64) {
    let tag = step % 7;
    let both = format!(
        "insert into ledger values ({step}, '{{t{tag}}}'); update total set sum = sum + {step}"
    );
    session.execute(&both).await;
}

/// The last step that a branch shows, having checked that it shows all before it and nothing else.
async fn last_step(session: &Session) -> i64 {
    let last = session.number("select coalesce(max(step), 0) from ledger").await;
    assert_eq!(session.number("select count(*) from ledger").await, last);
    assert_eq!(session.number("select sum from total").await, last * (last + 1) / 2);
    let tagged = "set enable_seqscan = off; select count(*) from ledger where tags @> '{t0}'";
    assert_eq!(session.number(tagged).await, last / 7);
    last
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_of_a_busy_parent_each_show_their_own_moment() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_tenant("shop").await;
    writer.execute(SCHEMA).await;
    let mut moments = Vec::new();
    for step in 1..=250 {
        take_step(&writer, step).await;
        if step % 50 == 0 {
            moments.push((step, cluster.lsn("shop/main").await));
        }
    }
    let (acknowledged, stop) = (Arc::new(AtomicI64::new(250)), Arc::new(AtomicBool::new(false)));
    let writing = tokio::spawn({
        let (acknowledged, stop) = (acknowledged.clone(), stop.clone());
        async move {
            while !stop.load(SeqCst) {
                take_step(&writer, acknowledged.load(SeqCst) + 1).await;
                acknowledged.fetch_add(1, SeqCst);
            }
        }
    });

    let mut forks = Vec::new();
    for (step, at) in moments {
        cluster.silt(&format!("branch create shop/at-{step} --from main --at {at}")).await;
        forks.push((format!("shop/at-{step}"), step..=step));
        let least = acknowledged.load(SeqCst);
        cluster.silt(&format!("branch create shop/head-{step} --from main")).await;
        forks.push((format!("shop/head-{step}"), least..=acknowledged.load(SeqCst) + 1));
    }
    for (fork, steps) in &forks {
        let session = cluster.connect(fork).await;
        let last = last_step(&session).await;
        assert!(steps.contains(&last), "{fork} shows step {last}, not {steps:?}");
        session.execute("create table forks_own (n int)").await;
        take_step(&session, last + 1).await;

        let parent_was_at = acknowledged.load(SeqCst);
        until("the parent moves on", async || acknowledged.load(SeqCst) > parent_was_at + 5).await;
        cluster.silt(&format!("compute stop {fork} --kill")).await;
        assert_eq!(last_step(&cluster.connect(fork).await).await, last + 1);
    }

    stop.store(true, SeqCst);
    writing.await.unwrap();
    cluster.silt("compute stop shop/main --kill").await;
    let parent = cluster.connect("shop/main").await;
    assert_eq!(last_step(&parent).await, acknowledged.load(SeqCst));
    assert_eq!(parent.value("select to_regclass('forks_own')").await, "");
    cluster.amcheck("shop/at-150").await;
}

#[tokio::test]
async fn a_position_means_the_last_whole_record_before_it() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute(SCHEMA).await;
    take_step(&session, 1).await;
    session.execute("begin").await;
    take_step(&session, 2).await;
    session.execute("commit").await;
    let committed = cluster.lsn("shop/main").await;
    take_step(&session, 3).await;

    let step_at = async |at: u64| {
        last_step(&cluster.connect(&format!("shop/main --at {}", Lsn(at))).await).await
    };
    assert_eq!(step_at(committed.0).await, 2);
    assert_eq!(step_at(committed.0 + 9).await, 2);
    let inside = cluster.lsn(&format!("shop/main --at {}", Lsn(committed.0 - 1))).await;
    assert!(inside.0 < committed.0 - 1, "{inside} is not a record's end");

    cluster.silt("compute stop shop/main").await;
    let head = cluster.lsn("shop/main").await;
    let refusal =
        cluster.try_silt(&format!("branch create shop/late --at {}", head + 8)).await.failure();
    assert!(refusal.contains(&head.to_string()), "{refusal}");
}

#[tokio::test]
async fn a_time_means_every_commit_made_by_then() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute(SCHEMA).await;
    let now =
        r#"select to_char(clock_timestamp() at time zone 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"')"#;
    let mut times = Vec::new();
    for step in 1..=4 {
        take_step(&session, step).await;
        times.push((step, session.value(now).await));
    }
    for (step, time) in times {
        assert_eq!(
            last_step(&cluster.connect(&format!("shop/main --at {time}")).await).await,
            step
        );
        cluster.silt(&format!("branch create shop/at-{step} --at {time}")).await;
        assert_eq!(last_step(&cluster.connect(&format!("shop/at-{step}")).await).await, step);
    }
    cluster.try_silt("url shop/main --at 2001-01-01T00:00:00Z").await.failure();
}

#[tokio::test]
async fn a_fork_of_a_fork_reads_through_all_its_ancestors() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute(SCHEMA).await;
    let mut parent = "main".to_owned();
    for step in 1..=6 {
        cluster.silt(&format!("branch create shop/level-{step} --from {parent}")).await;
        parent = format!("level-{step}");
        let session = cluster.connect(&format!("shop/{parent}")).await;
        assert_eq!(last_step(&session).await, step - 1);
        take_step(&session, step).await;
    }
    let early = cluster.lsn("shop/level-1").await;
    assert_eq!(last_step(&cluster.connect(&format!("shop/level-6 --at {early}")).await).await, 1);
    assert_eq!(last_step(&cluster.connect("shop/main").await).await, 0);
}
