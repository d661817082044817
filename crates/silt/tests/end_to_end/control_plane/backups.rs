//! A catalog that comes back from a backup is refused, and costs no log even when it is accepted.

use std::path::PathBuf;
use std::time::Duration;

use silt_api::{At, Client, CreateBranch, CreateTenant, RestoreBranch, UpdateTenant};
use silt_base::ErrorKind::{Denied, NotFound, Unavailable};
use silt_testkit::{Builder, Cluster, Session, repository_file, run, until};
use tokio::process::Command;

use super::{Shop, assert_fails};

const CONTROLLER: &str = "controller-1";

impl Shop {
    /// Stops the controller, and copies one file of its directory over another.
    pub(super) async fn copy_catalog(&self, from: &str, to: &str) {
        self.cluster.kill_node(CONTROLLER).await;
        let dir = self.cluster.dir_of(CONTROLLER);
        std::fs::copy(dir.join(from), dir.join(to)).unwrap();
    }

    /// Returns the edition that the controller names as lost.
    pub(super) async fn expect_refusal(&self) -> String {
        let refusal = self.cluster.try_silt("node start controller-1").await;
        assert!(refusal.code != Some(0) && refusal.stderr.contains("is an old copy"));
        refusal.stderr.split_whitespace().last().unwrap().to_owned()
    }

    async fn log_bytes(&self) -> u64 {
        self.cluster.figure("acceptor-1", "upload_lag_bytes").await
    }
}

/// A shop with the backup `old`, which has `main` but not the branch `late`.
async fn shop_with_backup(upload_age: &str) -> Shop {
    let builder = Cluster::builder().embedded().setting("SILT_LOG_UPLOAD_AGE", upload_age);
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    shop.fork("late", "main", None).await.unwrap();
    shop.write("main", 2).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop
}

#[tokio::test]
async fn an_old_catalog_is_refused_and_the_newest_finds_everything_as_it_was() {
    let shop = shop_with_backup("1s").await;
    shop.write("late", 3).await;
    shop.cool(&["main", "late"]).await;
    shop.copy_catalog("catalog.redb", "newest").await;
    shop.copy_catalog("old", "catalog.redb").await;
    assert_eq!(shop.expect_refusal().await, shop.expect_refusal().await);

    shop.copy_catalog("newest", "catalog.redb").await;
    shop.cluster.start_node(CONTROLLER).await;
    assert_eq!((shop.steps("main").await, shop.steps("late").await), ("1,2".into(), "1,3".into()));
}

#[tokio::test]
async fn an_old_catalog_that_is_accepted_keeps_later_commits_and_discards_no_log() {
    const LATE_BYTES: u64 = 1 << 20;
    let shop = shop_with_backup("1h").await;
    let fill = format!("select pg_logical_emit_message(true, '', repeat('x', {LATE_BYTES}))");
    shop.connect("late").await.execute(&fill).await;
    shop.cool(&["main", "late"]).await;
    shop.copy_catalog("old", "catalog.redb").await;
    let lost = shop.expect_refusal().await;
    let mut start = shop.cluster.command("node start controller-1");
    silt_testkit::run(start.env("SILT_LOST_CATALOG_EDITION", lost)).await.success();

    shop.write("main", 4).await;
    shop.api.upload("shop", "main").await.unwrap();
    shop.cool(&["main"]).await;
    assert_eq!(shop.steps("main").await, "1,2,4");
    assert_eq!(shop.api.scrub("shop").await.unwrap().problems, [""; 0]);

    // A log that begins now is reported, and so trimmed, only after the unknown one has been.
    shop.fork("last", "main", None).await.unwrap();
    shop.connect("last").await.execute(&format!("{fill}; {fill}")).await;
    until("the log is counted", async || shop.log_bytes().await >= 3 * LATE_BYTES).await;
    shop.api.upload("shop", "last").await.unwrap();
    until("it is trimmed", async || shop.log_bytes().await < 2 * LATE_BYTES).await;
    assert!(shop.log_bytes().await >= LATE_BYTES);
}

#[tokio::test]
async fn a_fork_that_was_first_written_after_the_backup_keeps_its_wal() {
    const FORKS: [&str; 3] = ["one", "two", "three"];
    let builder = Cluster::builder().embedded().arguments("--acceptors 6");
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    for fork in FORKS.into_iter().chain(["unwritten"]) {
        shop.fork(fork, "main", None).await.unwrap();
    }
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    let mut heads = Vec::new();
    for fork in FORKS {
        heads.push(shop.write(fork, 2).await);
    }
    shop.api.upload("shop", "main").await.unwrap();
    shop.cool(&FORKS).await;
    shop.copy_catalog("old", "catalog.redb").await;
    let lost = shop.expect_refusal().await;
    let mut start = shop.cluster.command("node start controller-1");
    silt_testkit::run(start.env("SILT_LOST_CATALOG_EDITION", lost)).await.success();

    for (fork, head) in FORKS.into_iter().zip(heads).rev() {
        assert!(shop.api.lsn("shop", fork).await.unwrap() >= head, "{fork} has gone back");
        shop.write(fork, 3).await;
        shop.cool(&[fork]).await;
        assert_eq!(shop.steps(fork).await, "1,2,3");
    }
    shop.api.lsn("shop", "unwritten").await.unwrap();
    shop.write("unwritten", 4).await;
    assert_eq!(shop.steps("unwritten").await, "1,4");
}

/// Object storage then confirms every change, as it does while most acceptors are down.
pub(super) fn without_witnesses() -> Builder {
    Cluster::builder().embedded().setting("SILT_PLANTED_BUG", "no-witnesses")
}

/// Returns the file that is in their way. The rest of object storage stays within reach, since page
/// servers that lack a layer could serve no wake.
pub(super) fn block_editions(cluster: &Cluster) -> PathBuf {
    block_folder(cluster, "catalog-editions")
}

pub(super) fn block_folder(cluster: &Cluster, name: &str) -> PathBuf {
    let folder = cluster.dir().join("objects").join(name);
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::rename(&folder, cluster.dir().join(name)).unwrap();
    // A put may have made the folder again.
    while std::fs::write(&folder, "not a directory").is_err() {
        std::fs::remove_dir_all(&folder).ok();
    }
    folder
}

#[tokio::test]
async fn with_object_storage_down_branches_wake_and_commit_and_no_change_is_confirmed() {
    let builder = without_witnesses();
    let shop = Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    let token = shop.api.create_token(&Default::default()).await.unwrap();

    let editions = block_editions(&shop.cluster);
    let impatient = shop.api.retrying_for(Duration::ZERO);
    for _ in 0..2 {
        assert_fails(impatient.revoke_token(&token.id).await, Unavailable, "cannot be confirmed");
    }
    let revoked = shop.api.with_token(token.secret.as_deref());
    assert_fails(revoked.tenant("shop").await, Denied, "revoked");
    shop.api.stop_compute("shop", "main", Default::default()).await.unwrap();
    shop.cluster.kill_node("acceptor-1").await;
    shop.api.start_compute("shop", "main", Default::default()).await.unwrap();
    let lsn = shop.write("main", 2).await;
    assert_eq!(shop.steps_at("main", lsn).await, "1,2");

    std::fs::remove_file(&editions).unwrap();
    assert_fails(shop.api.revoke_token(&token.id).await, NotFound, "no token");
    shop.fork("late", "main", None).await.unwrap();
}

#[tokio::test]
async fn a_list_that_cannot_be_confirmed_names_the_way_to_see_it_and_branches_stay_in_reach() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let lsn = shop.write("main", 1).await;
    shop.api.stop_compute("shop", "main", Default::default()).await.unwrap();
    let editions = block_editions(&shop.cluster);
    let impatient = shop.api.retrying_for(Duration::ZERO);
    let update = UpdateTenant { history_seconds: Some(9999), ..Default::default() };
    impatient.update_tenant("shop", &update).await.unwrap_err();
    impatient.set_protected("shop", "main", false).await.unwrap_err();

    assert_fails(impatient.all_tenants("").await, Unavailable, "--unconfirmed");
    assert_fails(impatient.branch("shop", "main").await, Unavailable, "--unconfirmed");
    for list in ["tenant list", "tenant show shop", "branch list shop", "audit shop"] {
        shop.cluster.silt(&format!("{list} --unconfirmed")).await;
    }
    for command in ["status", "rescue", "url shop/main", "lsn shop/main"] {
        shop.cluster.silt(command).await;
    }
    assert_eq!(shop.steps_at("main", lsn).await, "1");
    shop.write("main", 2).await;

    std::fs::remove_file(&editions).unwrap();
    assert_eq!(shop.api.tenant("shop").await.unwrap().history_seconds, 9999);
}

#[tokio::test]
async fn no_url_position_or_export_shows_a_fork_a_restore_or_a_password_that_is_unconfirmed() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let lsn = shop.write("main", 1).await;
    for name in ["restored", "rotated", "deleted"] {
        shop.fork(name, "main", None).await.unwrap();
    }
    let editions = block_editions(&shop.cluster);
    let api = shop.api.retrying_for(Duration::ZERO);
    until("the list needs no put", async || api.all_branches("shop", "").await.is_ok()).await;
    let restore = RestoreBranch { at: At::Position(lsn), keep_as: Some("kept".into()) };
    for outcome in [
        api.create_branch("shop", &CreateBranch::fork("new", "main")).await.map(drop),
        api.restore_branch("shop", "restored", &restore).await.map(drop),
        api.rotate_password("shop", "rotated").await.map(drop),
        api.remove_branch("shop", "deleted", true).await.map(drop),
        // A change of settings must not hide the one before it.
        api.set_protected("shop", "new", true).await.map(drop),
    ] {
        assert_fails(outcome, Unavailable, "cannot be confirmed");
    }

    let read = async |api: &Client, name| {
        [
            api.url("shop", name, Default::default()).await.map(drop),
            api.lsn("shop", name).await.map(drop),
            api.page("shop", name, "1664/0/1262/main/0", None).await.map(drop),
            api.export("shop", name, None).await.map(drop),
        ]
    };
    for name in ["new", "restored", "kept", "rotated", "deleted"] {
        for outcome in read(&api, name).await {
            assert_fails(outcome, Unavailable, "--unconfirmed");
        }
        assert_fails(api.compute("shop", name).await, Unavailable, "--unconfirmed");
    }
    read(&shop.api, "main").await.into_iter().for_each(Result::unwrap);
    read(&shop.api.showing_unconfirmed(), "new").await.into_iter().for_each(Result::unwrap);
    shop.write("main", 2).await;

    std::fs::remove_file(&editions).unwrap();
    assert_eq!(shop.steps("new").await, "1");
}

#[tokio::test]
async fn a_tenant_whose_undelete_is_unconfirmed_takes_no_commit() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    let url = shop.url("main", None).await.unwrap();
    shop.api.remove_tenant("shop", false).await.unwrap();
    let editions = block_editions(&shop.cluster);
    let api = shop.api.retrying_for(Duration::ZERO);
    let undelete = api.undelete_tenant("shop", &Default::default()).await;
    assert_fails(undelete, Unavailable, "cannot be confirmed");

    assert!(Session::try_connect(&url).await.is_err(), "an old catalog would purge its commits");
    let start = api.start_compute("shop", "main", Default::default()).await;
    assert_fails(start, Unavailable, "undelete cannot be confirmed");

    std::fs::remove_file(&editions).unwrap();
    shop.write("main", 2).await;
    assert_eq!(shop.steps("main").await, "1,2");
}

/// Returns its URL once its compute runs, whether or not the fork is confirmed.
pub(super) async fn fork_and_start(shop: &Shop, fork: CreateBranch) -> String {
    let api = shop.api.retrying_for(Duration::ZERO).showing_unconfirmed();
    let wanted = CreateBranch { start: true, ..fork };
    let name = &wanted.name;
    api.create_branch("shop", &wanted).await.ok();
    until("its compute runs", async || api.compute("shop", name).await.is_ok()).await;
    api.url("shop", name, Default::default()).await.unwrap().url
}

#[tokio::test]
async fn a_forks_compute_starts_before_the_fork_is_confirmed_and_answers_nobody_until_then() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let editions = block_editions(&shop.cluster);
    let url = fork_and_start(&shop, CreateBranch::fork("new", "main")).await;
    assert!(Session::try_connect(&url).await.is_err(), "an old catalog would lack its commits");

    std::fs::remove_file(&editions).unwrap();
    shop.write("new", 1).await;
    assert_eq!(shop.steps("new").await, "1");
}

#[tokio::test]
async fn nor_until_its_first_members_are_stored_which_the_next_controller_sees_to() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let folder = shop.cluster.dir().join("objects/first-members");
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::write(&folder, "not a directory").unwrap();
    let url = fork_and_start(&shop, CreateBranch::fork("new", "main")).await;
    shop.cluster.kill_node(CONTROLLER).await;
    shop.cluster.start_node(CONTROLLER).await;
    assert!(Session::try_connect(&url).await.is_err(), "an old catalog would sweep its objects");

    std::fs::remove_file(&folder).unwrap();
    shop.write("new", 1).await;
    assert_eq!(silt_testkit::files_under(&folder).len(), 1);

    // From then on it needs no object storage, whichever controller is asked.
    shop.api.stop_compute("shop", "new", Default::default()).await.unwrap();
    shop.cluster.kill_node(CONTROLLER).await;
    shop.cluster.start_node(CONTROLLER).await;
    block_editions(&shop.cluster);
    shop.write("new", 2).await;
    assert_eq!(shop.steps("new").await, "1,2");
}

#[tokio::test]
async fn a_look_at_the_past_is_no_change_that_lists_wait_for() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let lsn = shop.write("main", 1).await;
    block_editions(&shop.cluster);
    let impatient = shop.api.retrying_for(Duration::ZERO);
    until("the list needs no put", async || impatient.all_branches("shop", "").await.is_ok()).await;

    assert_eq!(shop.steps_at("main", lsn).await, "1");
    impatient.all_branches("shop", "").await.unwrap();
}

#[tokio::test]
async fn the_console_shows_the_nodes_while_the_tenants_cannot_be_confirmed() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    let (cluster, impatient) = (&shop.cluster, shop.api.retrying_for(Duration::ZERO));
    block_editions(cluster);
    impatient.remove_tenant("shop", true).await.unwrap_err();

    let mut browser = Command::new("/usr/bin/python3");
    browser
        .arg(repository_file("crates/silt/tests/end_to_end/tools/console.py"))
        .env("SILT_URL", cluster.api_url().await)
        .env("SILT_TOKEN", cluster.secret("operator.token"));
    run(browser.env("TENANTS_ARE_UNCONFIRMED", "yes")).await.success();
}

/// As when object storage is full: only a purge can then make room for a confirmation.
#[tokio::test]
async fn while_nothing_is_confirmed_a_run_leaves_no_fork_and_a_purge_frees_its_space() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    shop.api.upload("shop", "main").await.unwrap();
    assert!(!shop.cluster.tenant_objects().is_empty());
    block_editions(&shop.cluster);

    let complaint = shop.cluster.try_silt("run shop/main -- true").await.failure();
    assert!(complaint.contains("object storage"), "{complaint}");
    let operator = shop.api.showing_unconfirmed();
    let has_no_fork = async || operator.all_branches("shop", "run-").await.unwrap().is_empty();
    until("the fork is gone", has_no_fork).await;
    let impatient = shop.api.retrying_for(Duration::ZERO);
    assert_fails(impatient.remove_tenant("shop", true).await, Unavailable, "cannot be confirmed");
    until("the space is free", async || shop.cluster.tenant_objects().is_empty()).await;
}
