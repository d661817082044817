//! A disposable fork of Silt 0.2 answers while its host is frozen, so nothing may take its place
//! meanwhile. `forks-are-disposable` has today's nodes make its claim, which they never release.

use std::fs;
use std::time::Duration;

use silt_api::{CreateBranch, UpdateBranch};
use silt_base::ErrorKind;
use silt_testkit::{Cluster, Credentials, Session, until};
use silt_wire::protocol::compute;

use super::{Freeze, READ};
use crate::log::rescue::lose_two_disks;

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];

/// What `silt run` of 0.2 asks for.
fn run_of_0_2() -> CreateBranch {
    let fork = CreateBranch::fork("run", "main");
    CreateBranch { start: true, disposable: true, ttl_seconds: Some(600), ..fork }
}

impl Freeze {
    /// Makes `shop/run`, whose row is 7, and a session that has the pages to read it.
    async fn disposable(bugs: &str) -> (Self, Session) {
        let builder = Cluster::builder().embedded().arguments("--compute-hosts 2");
        let bugs = format!("forks-are-disposable,{bugs}");
        let cluster =
            builder.setting("SILT_PLANTED_BUG", bugs).keeping_frozen_sessions().start().await;
        cluster.create_tenant("shop").await.execute("create table rows as select 1 as n").await;
        cluster.api().await.create_branch("shop", &run_of_0_2()).await.unwrap();
        let session = cluster.connect("shop/run").await;
        session.execute("update rows set n = 7").await;
        session.execute(READ).await;
        // Or it could not be protected.
        let for_ever = UpdateBranch::expire_after(None);
        cluster.api().await.update_branch("shop", "run", &for_ever).await.unwrap();
        let host = cluster.api().await.compute("shop", "run").await.unwrap().host.to_string();
        (Self { cluster, host }, session)
    }

    /// Its host is out of reach, and its clock stands still.
    async fn frozen_disposable() -> (Self, Session) {
        let (freeze, session) = Self::disposable("rounds-never-age").await;
        freeze.cluster.lose_touch_with_host(&freeze.host).await;
        (freeze, session)
    }

    /// A restore is recorded, as if the host had frozen just after it was asked.
    async fn frozen_in_a_restore() -> Self {
        let (freeze, _session) = Self::frozen_disposable().await;
        let cluster = &freeze.cluster;
        let restore = format!("branch restore shop/run --at {}", cluster.lsn("shop/run").await);
        for verb in ["upload", "protect", "unprotect"] {
            cluster.silt(&format!("branch {verb} shop/run")).await;
        }
        for acceptor in ACCEPTORS {
            cluster.kill_node(acceptor).await;
        }
        assert!(cluster.try_silt(&restore).await.failure().contains("the change will finish"));
        for acceptor in ACCEPTORS {
            cluster.start_node(acceptor).await;
        }
        freeze.assert_tied("compute start shop/run").await;
        freeze
    }

    /// Returns the operator's command that the refusal names.
    async fn assert_tied(&self, line: &str) -> String {
        let refusal = self.cluster.try_silt(line).await.failure();
        assert!(refusal.contains(&format!("may still run on {}", self.host)), "{line}: {refusal}");
        refusal.split('`').nth(1).unwrap().strip_prefix("silt ").unwrap().to_owned()
    }

    async fn remove_host(&self) {
        self.cluster.silt(&format!("node drain {}", self.host)).await;
        let api = self.cluster.api().await;
        until("it is removed", async || api.remove_node(&self.host).await.is_ok()).await;
    }

    async fn read(&self, branch: &str) -> i64 {
        self.cluster.connect(branch).await.number(READ).await
    }
}

#[tokio::test]
async fn a_fork_that_asks_to_be_disposable_fails_over_and_answers_nothing_stale() {
    let Freeze { cluster, .. } = Freeze::prepare().await;
    let api = cluster.api().await;
    cluster.silt("branch create shop/other --disposable").await;
    api.create_branch("shop", &run_of_0_2()).await.unwrap();
    let session = cluster.connect("shop/run").await;
    session.execute(READ).await;
    let host = api.compute("shop", "run").await.unwrap().host.to_string();
    cluster.lose_touch_with_host(&host).await;
    cluster.connect("shop/run").await.execute("update rows set n = 2").await;
    assert!(!api.branch("shop", "other").await.unwrap().disposable);
    Freeze { cluster, host }.thaw(session.try_rows(READ)).await.unwrap_err();
}

#[tokio::test]
async fn it_gets_no_successor_until_its_frozen_host_is_back() {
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
async fn a_login_while_its_host_counts_as_down_does_not_end_its_run() {
    let (Freeze { cluster, host }, session) = Freeze::frozen_disposable().await;
    let refusal = Session::try_connect(&cluster.url("shop/run").await).await.err().unwrap();
    assert!(refusal.contains("is disposable"), "{refusal}");
    cluster.resume_node(&host);
    let api = cluster.api().await;
    until("its compute is shown", async || api.compute("shop", "run").await.is_ok()).await;
    assert_eq!(session.number("update rows set n = n + 1 returning n").await, 8);
}

#[tokio::test]
async fn a_late_cancel_of_its_start_does_not_end_its_run() {
    let (Freeze { cluster, .. }, session) = Freeze::disposable("").await;
    let running = cluster.api().await.compute("shop", "run").await.unwrap();
    let controller = Credentials::of_controller(&cluster, "shop").await;
    let host = compute::Client::new(&controller.dialer, running.host);
    assert!(host.cancel_start(running.id).await.unwrap().is_some());
    assert_eq!(session.number("update rows set n = n + 1 returning n").await, 8);

    cluster.silt("compute stop shop/run --kill").await;
    assert!(host.cancel_start(running.id).await.unwrap().is_none());
}

#[tokio::test]
async fn neither_an_ended_lease_nor_a_removed_node_frees_it_but_an_operator_does() {
    let (freeze, _session) = Freeze::frozen_disposable().await;
    let cluster = &freeze.cluster;
    cluster.silt("compute stop shop/run --kill").await;
    freeze.assert_tied("compute start shop/run").await;
    freeze.remove_host().await;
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
    for acceptor in ACCEPTORS {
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
async fn a_holder_that_does_not_let_go_is_not_killed_for_that() {
    let (Freeze { cluster, .. }, session) = Freeze::disposable("").await;
    let api = cluster.api().await;
    api.update_branch("shop", "run", &UpdateBranch::make_ordinary()).await.unwrap_err();
    assert_eq!(session.number("update rows set n = n + 1 returning n").await, 8);
}

#[tokio::test]
async fn once_ordinary_it_wakes_without_the_host_that_left_a_claim() {
    let (freeze, _session) = Freeze::disposable("").await;
    let (cluster, api) = (&freeze.cluster, freeze.cluster.api().await);
    cluster.silt("compute stop shop/run --kill").await;
    let kept = api.update_branch("shop", "run", &UpdateBranch::make_ordinary()).await;
    assert!(!kept.unwrap().disposable);
    let back = UpdateBranch { disposable: Some(true), ..UpdateBranch::default() };
    assert_eq!(
        api.update_branch("shop", "run", &back).await.unwrap_err().kind(),
        ErrorKind::Invalid
    );
    cluster.kill_node(&freeze.host).await;
    assert_eq!(freeze.read("shop/run").await, 7);
}

#[tokio::test]
async fn a_deletion_waits_out_the_lease_of_a_host_that_does_not_hear_of_it() {
    let (freeze, session) = Freeze::disposable("").await;
    freeze.cluster.pause_node(&freeze.host);
    freeze.cluster.silt("branch delete shop/run").await;
    freeze.thaw(session.try_rows(READ)).await.unwrap_err();
}

#[tokio::test]
async fn a_fork_of_it_has_every_asynchronous_commit_that_returned() {
    let (freeze, session) = Freeze::disposable("").await;
    let api = freeze.cluster.api().await;
    session.execute("set synchronous_commit = off").await;
    for n in 0..5 {
        session.execute(&format!("update rows set n = {n}")).await;
        api.create_branch("shop", &CreateBranch::fork(format!("child-{n}"), "run")).await.unwrap();
        assert_eq!(freeze.read(&format!("shop/child-{n}")).await, n);
    }
}

#[tokio::test]
async fn a_host_that_was_declared_off_and_came_back_keeps_its_later_claims() {
    let (freeze, _session) = Freeze::frozen_disposable().await;
    let Freeze { cluster, host } = &freeze;
    cluster.silt(&freeze.assert_tied("compute start shop/run --takeover").await).await;
    cluster.resume_node(host);
    let is_noticed = async || cluster.log_of("controller-1").contains("declared off is running");
    until("its report is heard", is_noticed).await;

    let api = cluster.api().await;
    let other = if host == "compute-1" { "compute-2" } else { "compute-1" };
    // Its report may have come before its first heartbeat.
    let is_drained = async || match api.drain_node(other).await {
        Err(error) if error.to_string().contains("other compute nodes to be up") => false,
        drained => drained.map(|_| true).unwrap(),
    };
    until("it counts as up, so the other can be drained", is_drained).await;
    let start = async || cluster.try_silt("compute start shop/run").await.code == Some(0);
    until("it runs there again", start).await;
    api.resume_node(other).await.unwrap();
    cluster.lose_touch_with_host(host).await;
    freeze.assert_tied("compute start shop/run --takeover").await;
}

#[tokio::test]
async fn a_rescue_waits_for_its_host_although_that_was_removed() {
    let (freeze, _session) = Freeze::frozen_disposable().await;
    let Freeze { cluster, host } = &freeze;
    cluster.silt("branch upload shop/main").await;
    freeze.remove_host().await;
    lose_two_disks(cluster).await;
    freeze.assert_tied("rescue shop/run --accept-loss").await;
    cluster.silt(&format!("rescue shop --accept-loss --switched-off {host}")).await;
    assert_eq!(freeze.read("shop/run").await, 7);
}

#[tokio::test]
async fn a_restore_that_waits_for_its_host_says_so_and_gives_way_to_a_deletion() {
    let freeze = Freeze::frozen_in_a_restore().await;
    let once = freeze.cluster.api().await.retrying_for(Duration::ZERO);
    let refusal = once.branch("shop", "run").await.unwrap_err();
    assert!(refusal.is_retryable() && refusal.to_string().contains("will finish"), "{refusal}");
    freeze.cluster.silt("branch delete shop/run").await;
    assert!(!freeze.cluster.silt("branch list shop").await.contains("run"));
    freeze.cluster.silt(&freeze.assert_tied("branch undelete shop/run").await).await;
    freeze.cluster.silt("branch undelete shop/run").await;
    assert_eq!(freeze.read("shop/run").await, 7);
}

#[tokio::test]
async fn a_restore_that_waits_for_its_host_does_not_keep_the_tenant_from_being_purged() {
    let Freeze { cluster, .. } = Freeze::frozen_in_a_restore().await;
    cluster.silt("tenant delete shop --purge").await;
    until("its objects are gone", async || cluster.tenant_objects().is_empty()).await;
}
