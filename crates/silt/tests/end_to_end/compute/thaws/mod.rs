//! What a compute answers just after its machine was frozen, clocks included, and it was replaced.
//!
//! Its host stays paused while Postgres runs, as before a thawed host hears from an acceptor. Each
//! test of a refusal fails with `SILT_PLANTED_BUG=answers-go-unconfirmed`. Each case has
//! one session that is direct, and one that passes through a forwarder.

mod forwarded;
pub(super) mod protocol;
mod runs;

use std::time::Duration;

use futures::future::join_all;
use silt_forwarder::{Forwarder, Options};
use silt_testkit::{Cluster, PATIENCE, Session, until};
use tokio::time::{sleep, timeout};

use crate::forwarded::start_forwarder;

const READ: &str = "table rows";
const UPDATE_OF_NONE: &str = "update rows set n = 3 where n = 2";
const TRY_LOCK: &str = "select pg_try_advisory_xact_lock(7)";
/// Keeps a statement running, with no sleep, query or lock, for as long as lock 8's holder runs.
const SPIN: &str =
    "while txid_status(pg_sequence_last_value('holder')) = 'in progress' loop end loop;";

struct Freeze {
    cluster: Cluster,
    host: String,
    forwarder: Forwarder,
}

impl Freeze {
    async fn prepare() -> Self {
        Self::prepare_with("").await
    }

    async fn prepare_with(switches: &str) -> Self {
        let bugs =
            std::env::var("SILT_PLANTED_BUG").unwrap_or_default() + ",rounds-never-age" + switches;
        let builder = Cluster::builder().embedded().arguments("--compute-hosts 2");
        let cluster =
            builder.setting("SILT_PLANTED_BUG", bugs).keeping_frozen_sessions().start().await;
        let objects = "create table rows as select 1 as n; create sequence holder";
        cluster.create_tenant("shop").await.execute(objects).await;
        let host = cluster.api().await.compute("shop", "main").await.unwrap().host.to_string();
        let forwarder = start_forwarder(&cluster, "shop/main", Options::default()).await;
        Self { cluster, host, forwarder }
    }

    /// Each case in turn, with the direct URL and with the forwarder's.
    async fn on_both_routes<T: Clone>(&self, cases: &[T]) -> Vec<(String, T)> {
        let urls = [self.cluster.url("shop/main").await, self.forwarder.url().to_owned()];
        cases.iter().flat_map(|case| urls.clone().map(|url| (url, case.clone()))).collect()
    }

    async fn session(&self, requests: &[&str]) -> Session {
        Self::session_at(&self.cluster.url("shop/main").await, requests).await
    }

    /// It has the pages for the tests' statements, or it would wait for its host in any case.
    async fn session_at(url: &str, requests: &[&str]) -> Session {
        let session = Session::connect(url).await;
        for request in [READ, UPDATE_OF_NONE, TRY_LOCK].iter().chain(requests) {
            session.execute(request).await;
        }
        session
    }

    async fn take_over(&self) {
        self.cluster.pause_node(&self.host);
        until("another host takes over", async || {
            self.cluster.try_silt("compute start shop/main --takeover").await.code == Some(0)
        })
        .await;
        self.cluster.connect("shop/main").await.execute("update rows set n = 2").await;
    }

    /// Gives Postgres time to answer, and then lets the host learn that it is deposed.
    async fn thaw<T>(&self, answers: impl Future<Output = T>) -> T {
        let resume = async {
            sleep(Duration::from_secs(2)).await;
            self.cluster.resume_node(&self.host);
        };
        tokio::join!(answers, resume).0
    }
}

/// Each case has what its session sends before the freeze, and the request that it sends after.
async fn assert_refused(cases: &[(&[&str], &str)]) {
    let freeze = Freeze::prepare().await;
    let (cases, mut sessions) = (&freeze.on_both_routes(cases).await, Vec::new());
    for (url, (before, _)) in cases {
        sessions.push(Freeze::session_at(url, before).await);
    }
    freeze.take_over().await;
    let requests = sessions.iter().zip(cases).map(|(it, (_, (_, after)))| it.try_rows(after));
    assert_all_ended(cases, freeze.thaw(join_all(requests)).await);
}

/// Each request is held up, from before the freeze until after the takeover, by a serializable
/// transaction that has lock 8.
async fn assert_running_requests_refused(settings: &str, requests: &[&str]) {
    // A parallel worker needs its host in order to start.
    const RUNNING: &str = "select count(*) from pg_stat_activity \
        where state = 'active' and backend_type = 'client backend' and pid <> pg_backend_pid() \
        and (wait_event is distinct from 'ExecuteGather' \
            or exists (select from pg_locks where not granted))";
    let freeze = Freeze::prepare().await;
    let (requests, mut sessions) = (&freeze.on_both_routes(requests).await, Vec::new());
    for (url, request) in requests {
        let rehearsal = [settings, request, "select pg_advisory_unlock_all()"];
        sessions.push(Freeze::session_at(url, &rehearsal).await);
    }
    let observer = freeze.session(&[]).await;
    let holder =
        freeze.session(&["begin isolation level serializable", "select pg_advisory_lock(8)"]).await;
    holder.execute("select setval('holder', txid_current())").await;
    let answers = sessions.iter().zip(requests).map(|(session, (_, sql))| session.try_rows(sql));
    let (answers, ()) = tokio::join!(join_all(answers), async {
        // This answer's round is later than those that the requests began with.
        until("all run", async || observer.number(RUNNING).await == requests.len() as i64).await;
        freeze.take_over().await;
        drop(holder);
        freeze.thaw(async {}).await;
    });
    assert_all_ended(requests, answers);
}

fn assert_all_ended(cases: &[impl std::fmt::Debug], answers: Vec<Result<Vec<String>, String>>) {
    // An error of the statement's own is an answer too.
    let answered = cases
        .iter()
        .zip(answers)
        .filter(|(_, answer)| answer.as_ref().err().is_none_or(|error| error.starts_with("ERROR")));
    let answered = Vec::from_iter(answered);
    assert!(answered.is_empty(), "a deposed compute answered {answered:#?}");
}

#[tokio::test]
async fn the_first_read_of_a_transaction_is_refused() {
    assert_refused(&[
        (&[], READ),
        (&["begin"], READ),
        (&["begin isolation level serializable"], READ),
        (&["begin", READ, "commit and chain"], READ),
        (&["begin"], "commit; table rows"),
        (&[], "begin; table rows; commit"),
    ])
    .await;
}

#[tokio::test]
async fn so_are_later_reads_counts_locks_and_errors_however_long_it_was_idle() {
    assert_refused(&[
        (&["begin", READ], READ),
        (&["begin", READ], UPDATE_OF_NONE),
        (
            &["begin", "savepoint a", "select 1 / (n + n - n) from rows"],
            "select 1 / (n - n) from rows",
        ),
        (&["begin", READ], TRY_LOCK),
        (&["set role app", "begin"], "set role app"),
    ])
    .await;
}

#[tokio::test]
async fn a_commit_that_no_quorum_has_saved_is_not_acknowledged() {
    const INSERT: &str = "insert into rows values (9)";
    const LAZY: &str = "set synchronous_commit = off";
    assert_refused(&[
        (&[LAZY, INSERT, "begin", INSERT], "commit"),
        (&[LAZY, INSERT], INSERT),
        (&["select txid_current()", "begin", "select txid_current()"], "commit"),
    ])
    .await;
}

#[tokio::test]
async fn a_request_that_waited_for_a_lock_asks_again() {
    assert_running_requests_refused("", &["select pg_advisory_lock_shared(8)"]).await;
}

#[tokio::test]
async fn so_does_one_that_waited_for_a_safe_snapshot() {
    const DEFERRABLE: &str = "set session characteristics as transaction \
        isolation level serializable, read only, deferrable";
    assert_running_requests_refused(DEFERRABLE, &[READ]).await;
}

#[tokio::test]
async fn so_does_one_whose_parallel_worker_waited_for_a_lock() {
    const IN_A_WORKER: &str = "set force_parallel_mode = on; \
        create or replace function wait() returns void parallel safe language plpgsql \
        as 'begin perform pg_advisory_lock_shared(8); end'";
    assert_running_requests_refused(IN_A_WORKER, &["select wait()"]).await;
}

#[tokio::test]
async fn a_request_that_goes_on_into_another_statement_or_transaction_asks_again() {
    assert_running_requests_refused(
        "",
        &[
            &format!("do $$ begin {SPIN} end $$; set role app"),
            &format!("do $$ begin perform from rows; {SPIN} perform from rows; end $$"),
            &format!("do $$ begin {SPIN} commit; end $$"),
        ],
    )
    .await;
}

#[tokio::test]
async fn so_does_one_that_takes_an_advisory_lock_or_draws_on_a_sequence() {
    let settings = format!(
        "create or replace function late() returns setof int language plpgsql
            as $$ begin {SPIN} return next 1; end $$;
        create temporary table own (id int generated always as identity, n int);
        create temporary table serials (id serial, n int);
        create temporary view shown as table own;
        insert into own (n) values (0);
        set plan_cache_mode = force_generic_plan;
        prepare cached as insert into own (n) select late() returning id;
        commit; begin"
    );
    assert_running_requests_refused(
        &settings,
        &[
            "select pg_try_advisory_lock(9) from late()",
            "select nextval('own_id_seq') from late()",
            "insert into own (n) select late() returning id",
            "with new as (insert into own (n) select late() returning id) table new",
            "insert into serials (n) select late() returning id",
            "insert into shown (n) values ((select late())), (2) returning id",
            "update own set id = default from late() returning id",
            "execute cached",
        ],
    )
    .await;
}

#[tokio::test]
async fn a_reply_without_data_waits_for_nothing() {
    const CONTROL: [&str; 7] =
        ["begin", "savepoint a", "rollback to a", "release a", "commit", "begin", "rollback"];
    let freeze = Freeze::prepare().await;
    let sessions = [
        freeze.session(&CONTROL).await,
        Freeze::session_at(freeze.forwarder.url(), &CONTROL).await,
    ];
    freeze.take_over().await;
    for (session, request) in sessions.iter().flat_map(|it| CONTROL.map(|request| (it, request))) {
        timeout(PATIENCE, session.execute(request)).await.expect(request);
    }
    assert_all_ended(
        &[READ; 2],
        freeze.thaw(join_all(sessions.iter().map(|it| it.try_rows(READ)))).await,
    );
}
