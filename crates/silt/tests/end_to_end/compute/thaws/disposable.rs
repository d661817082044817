//! A disposable fork answers while its host is frozen, so nothing may take its place meanwhile.

use std::fs;

use silt_api::UpdateBranch;
use silt_base::ErrorKind;
use silt_testkit::{Cluster, PATIENCE, Session, until};
use tokio::time::timeout;

use super::{Freeze, READ};

impl Freeze {
    /// Makes `shop/run`, whose row is 7, and a session that has the pages to read it.
    async fn disposable(bugs: &str) -> (Self, Session) {
        let builder = Cluster::builder().embedded().arguments("--compute-hosts 2");
        let cluster = builder.setting("SILT_PLANTED_BUG", bugs).start().await;
        cluster.create_tenant("shop").await.execute("create table rows as select 1 as n").await;
        cluster.silt("branch create shop/run --disposable").await;
        let session = cluster.connect("shop/run").await;
        session.execute("update rows set n = 7").await;
        session.execute(READ).await;
        let host = cluster.api().await.compute("shop", "run").await.unwrap().host.to_string();
        (Self { cluster, host }, session)
    }

    /// Its host is out of reach, and its clock stands still.
    async fn frozen_disposable() -> (Self, Session) {
        let (freeze, session) = Self::disposable("rounds-never-age").await;
        freeze.cluster.lose_touch_with_host(&freeze.host).await;
        (freeze, session)
    }

    /// Returns the operator's command that the refusal names.
    async fn assert_tied(&self, line: &str) -> String {
        let refusal = self.cluster.try_silt(line).await.failure();
        assert!(refusal.contains(&format!("may still run on {}", self.host)), "{line}: {refusal}");
        refusal.split('`').nth(1).unwrap().strip_prefix("silt ").unwrap().to_owned()
    }

    async fn read(&self, branch: &str) -> i64 {
        self.cluster.connect(branch).await.number(READ).await
    }
}

#[tokio::test]
async fn it_answers_on_a_frozen_host_and_gets_no_successor_until_that_is_back() {
    let (freeze, session) = Freeze::frozen_disposable().await;
    let Freeze { cluster, host } = &freeze;
    let refusal = Session::try_connect(&cluster.url("shop/run").await).await.err().unwrap();
    assert!(refusal.contains("is disposable"), "{refusal}");
    freeze.assert_tied("compute start shop/run --takeover").await;
    freeze.assert_tied("branch reset shop/run").await;
    freeze
        .assert_tied(&format!("branch restore shop/run --at {}", cluster.lsn("shop/run").await))
        .await;
    let api = cluster.api().await;
    let kept = api.update_branch("shop", "run", &UpdateBranch::make_ordinary()).await;
    assert_eq!(kept.unwrap_err().kind(), ErrorKind::Conflict);
    assert!(api.branch("shop", "run").await.unwrap().disposable);

    assert_eq!(timeout(PATIENCE, session.number(READ)).await, Ok(7));
    cluster.silt("branch create shop/child --from run").await;
    assert_eq!(freeze.read("shop/child").await, 7);

    cluster.resume_node(host);
    let take_over = async || cluster.try_silt("compute start shop/run --takeover").await;
    until("its host lets go", async || take_over().await.code == Some(0)).await;
    session.try_rows(READ).await.unwrap_err();
    assert_eq!(freeze.read("shop/run").await, 7);
    cluster.silt("branch reset shop/run").await;
    assert_eq!(freeze.read("shop/run").await, 1);
}

#[tokio::test]
async fn neither_an_ended_lease_nor_a_removed_node_frees_it_but_an_operator_does() {
    let (freeze, _session) = Freeze::frozen_disposable().await;
    let Freeze { cluster, host } = &freeze;
    cluster.silt("compute stop shop/run --kill").await;
    freeze.assert_tied("compute start shop/run").await;
    cluster.silt(&format!("node drain {host}")).await;
    let api = cluster.api().await;
    until("it is removed", async || api.remove_node(host).await.is_ok()).await;
    let declaration = freeze.assert_tied("compute start shop/run").await;
    cluster.silt(&declaration).await;
    assert_eq!(freeze.read("shop/run").await, 7);
}

#[tokio::test]
async fn its_claim_outlasts_new_passwords_and_both_kinds_of_undelete() {
    let (freeze, _session) = Freeze::frozen_disposable().await;
    for line in ["branch rotate-password shop/run", "tenant delete shop", "tenant undelete shop"] {
        freeze.cluster.silt(line).await;
    }
    freeze.assert_tied("compute start shop/run").await;
    for verb in ["protect", "unprotect", "delete"] {
        freeze.cluster.silt(&format!("branch {verb} shop/run")).await;
    }
    let declaration = freeze.assert_tied("branch undelete shop/run").await;
    freeze.cluster.silt(&declaration).await;
    freeze.cluster.silt("branch undelete shop/run").await;
    assert_eq!(freeze.read("shop/run").await, 7);
}

#[tokio::test]
async fn a_restart_of_its_host_frees_it_and_a_replacement_of_the_same_name_does_not() {
    let (freeze, _session) = Freeze::disposable("").await;
    let Freeze { cluster, host } = &freeze;
    let (lock, aside) = (cluster.dir_of(host).join("host.lock"), cluster.dir().join("aside"));
    cluster.kill_node(host).await;
    // The claim must come back from their disks.
    for acceptor in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(acceptor).await;
        cluster.start_node(acceptor).await;
    }
    fs::rename(&lock, &aside).unwrap();
    cluster.start_node(host).await;
    freeze.assert_tied("compute start shop/run").await;

    cluster.kill_node(host).await;
    fs::rename(&aside, &lock).unwrap();
    cluster.start_node(host).await;
    assert_eq!(freeze.read("shop/run").await, 7);
}

#[tokio::test]
async fn once_asleep_it_wakes_without_its_last_host() {
    let (freeze, _session) = Freeze::disposable("").await;
    let (cluster, api) = (&freeze.cluster, freeze.cluster.api().await);
    for stop in ["compute stop shop/run", "compute stop shop/run --kill"] {
        let host = api.compute("shop", "run").await.unwrap().host;
        cluster.silt(stop).await;
        cluster.kill_node(host.as_str()).await;
        assert_eq!(freeze.read("shop/run").await, 7);
        cluster.start_node(host.as_str()).await;
    }
}

#[tokio::test]
async fn once_ordinary_its_sessions_go_on_and_confirm_and_it_can_be_taken_over() {
    let (freeze, session) = Freeze::disposable("rounds-never-age").await;
    let (cluster, api) = (&freeze.cluster, freeze.cluster.api().await);
    let kept = api.update_branch("shop", "run", &UpdateBranch::make_ordinary()).await;
    assert!(!kept.unwrap().disposable);
    let back = UpdateBranch { disposable: Some(true), ..UpdateBranch::default() };
    assert_eq!(
        api.update_branch("shop", "run", &back).await.unwrap_err().kind(),
        ErrorKind::Invalid
    );
    session.execute("update rows set n = 8").await;

    cluster.lose_touch_with_host(&freeze.host).await;
    let successor = cluster.connect("shop/run").await;
    assert_eq!(successor.number("update rows set n = n + 1 returning n").await, 9);
    freeze.thaw(session.try_rows(READ)).await.unwrap_err();
}

#[tokio::test]
async fn a_deletion_waits_out_the_lease_of_a_host_that_does_not_hear_of_it() {
    let (freeze, session) = Freeze::disposable("").await;
    freeze.cluster.pause_node(&freeze.host);
    freeze.cluster.silt("branch delete shop/run").await;
    freeze.thaw(session.try_rows(READ)).await.unwrap_err();
}

#[tokio::test]
async fn a_new_session_needs_a_quorum_although_an_open_one_does_not() {
    let (Freeze { cluster, .. }, session) = Freeze::disposable("rounds-never-age").await;
    let url = cluster.url("shop/run").await;
    cluster.pause_node("acceptor-1");
    cluster.pause_node("acceptor-2");
    assert_eq!(session.number(READ).await, 7);
    assert!(Session::try_connect(&url).await.is_err());
}

#[tokio::test]
async fn a_fork_of_it_has_every_asynchronous_commit_that_returned() {
    let (freeze, session) = Freeze::disposable("").await;
    let api = freeze.cluster.api().await;
    session.execute("set synchronous_commit = off").await;
    for n in 0..5 {
        session.execute(&format!("update rows set n = {n}")).await;
        api.create_branch("shop", &silt_api::CreateBranch::fork(format!("child-{n}"), "run"))
            .await
            .unwrap();
        assert_eq!(freeze.read(&format!("shop/child-{n}")).await, n);
    }
}
