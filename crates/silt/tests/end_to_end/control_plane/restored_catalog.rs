//! A restored catalog deletes nothing, and takes no branch for unwritten, before it has proof.

use std::fs;
use std::time::Duration;

use silt_api::{
    At, CreateBranch, CreateEmptyBranch, CreateTenant, CreateToken, ReplaceBranch, Timestamp,
    UpdateTenant,
};
use silt_base::ErrorKind::{Conflict, Unavailable};
use silt_testkit::{Cluster, Session, until};

use super::{Shop, assert_fails};

const CONTROLLER: &str = "controller-1";
const FIRST: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const LATER: [&str; 3] = ["acceptor-4", "acceptor-5", "acceptor-6"];

impl Shop {
    async fn with_witnessed_snapshots() -> Self {
        let builder =
            Cluster::builder().embedded().setting("SILT_CATALOG_SNAPSHOT_INTERVAL", "500ms");
        let shop = Self::start_with(builder, CreateTenant::named("shop")).await;
        shop.write("main", 1).await;
        shop.until_witnessed_by(&FIRST).await;
        shop
    }

    async fn stop_with_changes_that_only_witnesses_know(&self) {
        self.cluster.kill_node(CONTROLLER).await;
        self.cluster.silt("down").await;
        for folder in ["objects/catalog-editions", "objects/first-members"] {
            fs::remove_dir_all(self.cluster.dir().join(folder)).unwrap();
        }
    }

    /// Does `later` after a snapshot, and restores that as if object storage had missed the rest.
    /// Only the controller runs afterwards.
    async fn restore_without(&self, later: impl AsyncFnOnce()) {
        let (cluster, objects) = (&self.cluster, self.cluster.dir().join("objects"));
        let newest = async || cluster.json("catalog snapshots").await[0].clone();
        // The snapshot under way may have begun too early.
        for _ in 0..2 {
            let edition = newest().await["edition"].as_u64();
            self.api.create_token(&Default::default()).await.unwrap();
            until("one is taken", async || newest().await["edition"].as_u64() > edition).await;
        }
        let name = newest().await["name"].as_str().unwrap().to_owned();
        let mut stored = silt_testkit::files_under(&objects.join("catalog-snapshots")).into_iter();
        let path = stored.find(|it| it.to_string_lossy().ends_with(&name)).unwrap();
        let snapshot = fs::read(&path).unwrap();
        later().await;

        self.stop_with_changes_that_only_witnesses_know().await;
        fs::remove_file(cluster.dir_of(CONTROLLER).join("catalog.redb")).unwrap();
        fs::write(path, snapshot).unwrap();
        cluster.silt(&format!("catalog restore --snapshot {name}")).await;
        cluster.start_node(CONTROLLER).await;
    }

    /// Starts the witnesses, and accepts the loss that they reveal.
    async fn accept_what_the_witnesses_reveal(&self) {
        let cluster = &self.cluster;
        for acceptor in FIRST {
            cluster.try_silt(&format!("node start {acceptor}")).await;
        }
        until("it is accepted", async || {
            let log = cluster.log_of(CONTROLLER);
            let Some((_, named)) = log.rsplit_once("--lost-catalog-edition ") else { return false };
            let mut start = cluster.command("node start controller-1");
            start.env("SILT_LOST_CATALOG_EDITION", named.split_whitespace().next().unwrap());
            silt_testkit::run(&mut start).await;
            cluster.log_of(CONTROLLER).contains("going on with an old catalog")
        })
        .await;
        cluster.silt("up --detach").await;
    }
}

#[tokio::test]
async fn a_branch_gets_no_head_seal_or_acceptors_before_the_witnesses_have_answered() {
    let shop = Shop::with_witnessed_snapshots().await;
    for fork in ["read", "deleted"] {
        shop.fork(fork, "main", None).await.unwrap();
    }
    for verb in ["protect", "unprotect"] {
        shop.cluster.silt(&format!("branch {verb} shop/deleted")).await;
    }
    // After `silt catalog restore`, no token would get as far as these checks.
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    let written = shop.write("read", 2).await;
    shop.write("deleted", 2).await;
    shop.stop_with_changes_that_only_witnesses_know().await;
    let dir = shop.cluster.dir_of(CONTROLLER);
    fs::copy(dir.join("old"), dir.join("catalog.redb")).unwrap();
    shop.cluster.start_node(CONTROLLER).await;

    let (api, silent) = (shop.api.retrying_for(Duration::ZERO), "may be an old copy");
    assert_fails(api.lsn("shop", "read").await, Unavailable, silent);
    assert_fails(api.start_compute("shop", "read", Default::default()).await, Unavailable, silent);
    for at in [None, Some(At::Time(Timestamp::now())), Some(At::Position(written))] {
        let fork = CreateBranch { at, ..CreateBranch::fork("child", "read") };
        assert_fails(api.create_branch("shop", &fork).await, Unavailable, silent);
    }
    assert_fails(api.remove_branch("shop", "deleted", false).await, Unavailable, silent);

    shop.accept_what_the_witnesses_reveal().await;
    shop.api.undelete_branch("shop", "deleted", &Default::default()).await.unwrap();
    for branch in ["read", "deleted"] {
        assert_eq!(shop.steps(branch).await, "1,2");
    }
}

#[tokio::test]
async fn no_revoked_token_gets_a_url_before_the_witnesses_have_answered() {
    let shop = Shop::with_witnessed_snapshots().await;
    let mut tokens = Vec::new();
    for tenant in [Some("shop".into()), None] {
        let wanted = CreateToken { tenant, ..Default::default() };
        tokens.push(shop.api.create_token(&wanted).await.unwrap());
    }
    shop.restore_without(async || {
        for token in &tokens {
            shop.cluster.silt(&format!("token revoke {}", token.id)).await;
        }
    })
    .await;

    for token in tokens {
        let mut options = silt_api::ClientOptions::new(&shop.cluster.api_url().await);
        options.token = token.secret;
        options.ca_file = Some(shop.cluster.dir().join("secrets/authority.pem"));
        let api = silt_api::Client::new(options).unwrap().retrying_for(Duration::ZERO);
        let url = api.url("shop", "main", Default::default()).await;
        assert_fails(url, Unavailable, "may be an old copy");
    }
    shop.api.nodes().await.expect("an operator sees whom to start");
}

#[tokio::test]
async fn nor_does_a_replaced_password_log_in() {
    let shop = Shop::with_witnessed_snapshots().await;
    let lsn = shop.write("main", 2).await;
    shop.api.upload("shop", "main").await.unwrap();
    let old = shop.url("main", Some(lsn)).await.unwrap();
    let rotate = async || drop(shop.cluster.silt("branch rotate-password shop/main").await);
    shop.restore_without(rotate).await;
    for node in ["pageserver-1", "pageserver-2", "compute-1", "gateway-1"] {
        shop.cluster.start_node(node).await;
    }
    let login = tokio::time::timeout(Duration::from_secs(8), Session::try_connect(&old)).await;
    assert!(!matches!(login, Ok(Ok(_))), "the replaced password works");
}

/// An open bug: see the known issues in README.md.
#[tokio::test]
#[should_panic(expected = "a revoked token works")]
async fn nor_does_a_copy_that_was_put_in_place_by_hand_take_a_revoked_token() {
    let shop = Shop::with_witnessed_snapshots().await;
    let token = shop.api.create_token(&Default::default()).await.unwrap();
    shop.copy_catalog("catalog.redb", "old").await;
    shop.cluster.start_node(CONTROLLER).await;
    shop.api.revoke_token(&token.id).await.unwrap();
    shop.stop_with_changes_that_only_witnesses_know().await;
    let dir = shop.cluster.dir_of(CONTROLLER);
    fs::copy(dir.join("old"), dir.join("catalog.redb")).unwrap();
    shop.cluster.start_node(CONTROLLER).await;
    let revoked = shop.api.with_token(token.secret.as_deref()).retrying_for(Duration::ZERO);
    revoked.showing_unconfirmed().branch("shop", "main").await.expect_err("a revoked token works");
}

#[tokio::test]
async fn a_rescue_needs_consent_for_each_acceptor_that_only_the_lost_catalog_knew() {
    let shop = Shop::with_backup().await;
    let (cluster, objects) = (&shop.cluster, shop.cluster.dir().join("objects"));
    cluster.silt("up --detach --acceptors 6").await;
    for acceptor in FIRST {
        cluster.silt(&format!("node drain {acceptor}")).await;
    }
    shop.write("fork", 2).await;
    let is_named = |node| objects.join("acceptor-names").join(node).exists();
    until("their names are stored", async || LATER.into_iter().all(is_named)).await;
    cluster.kill_node(CONTROLLER).await;
    fs::remove_dir_all(objects.join("first-members")).unwrap();
    shop.restore_catalog(true, &FIRST).await;

    let listed = cluster.silt("rescue shop/fork").await;
    assert!(LATER.iter().all(|it| listed.contains(&format!("{it} has not joined"))), "{listed}");
    let rescue = "rescue shop/fork --accept-loss --switched-off acceptor-4,acceptor-5";
    let refusal = cluster.try_silt(rescue).await.failure();
    assert!(refusal.contains("acceptor-6"), "{refusal}");
    cluster.silt(&format!("{rescue},acceptor-6")).await;
    assert_eq!(shop.steps("fork").await, "1");
}

#[tokio::test]
async fn an_accepted_catalog_keeps_what_a_newer_one_needs_until_it_is_released() {
    let shop = Shop::with_backup().await;
    let (cluster, api) = (&shop.cluster, &shop.api);
    let no_history = UpdateTenant { history_seconds: Some(0), ..Default::default() };
    api.update_tenant("shop", &no_history).await.unwrap();
    shop.copy_catalog("catalog.redb", "old").await;
    cluster.start_node(CONTROLLER).await;
    shop.write("main", 2).await;
    shop.fork("later", "main", None).await.unwrap();
    shop.write("main", 3).await;
    shop.cool(&["main"]).await;
    shop.copy_catalog("catalog.redb", "newer").await;
    let accept = async |backup| {
        shop.copy_catalog(backup, "catalog.redb").await;
        let (lost, mut start) =
            (shop.expect_refusal().await, cluster.command("node start controller-1"));
        silt_testkit::run(start.env("SILT_LOST_CATALOG_EDITION", &lost)).await.success();
        format!("catalog release {lost}")
    };

    let outdated = accept("old").await;
    let held = api.cleanup("shop", "main").await;
    let release = accept("newer").await;
    assert_eq!(shop.steps("later").await, "1,2");
    assert_fails(held, Conflict, &outdated);

    until("the status tells", async || cluster.silt("status").await.contains(&release)).await;
    assert!(cluster.try_silt(&outdated).await.failure().contains("another loss"));
    cluster.silt(&release).await;
    api.cleanup("shop", "main").await.unwrap();
    until("it is over", async || !cluster.silt("status").await.contains(&release)).await;
}

#[tokio::test]
async fn branches_and_tenants_that_were_made_after_the_backup_keep_their_commits() {
    let shop = Shop::with_backup().await;
    let (cluster, api) = (&shop.cluster, &shop.api);
    let early = shop.write("main", 2).await;
    for (fork, from, step) in [("child", "main", 3), ("grandchild", "child", 4)] {
        shop.fork(fork, from, None).await.unwrap();
        shop.write(fork, step).await;
    }
    api.upload("shop", "child").await.unwrap();
    let grandchild = shop.url("grandchild", None).await.unwrap();
    cluster.silt(&format!("branch restore shop/main --at {early}")).await;
    shop.write("main", 5).await;
    api.create_tenant(&CreateTenant::named("later")).await.unwrap();
    api.create_branch("later", &CreateBranch::fork("work", "main")).await.unwrap();
    let work = cluster.url("later/work").await;
    Session::connect(&work).await.execute("create table steps as select 6 as step").await;
    let announced = || silt_testkit::files_under(&cluster.dir().join("objects/first-members"));
    until("each writer is announced", async || announced().len() == 5).await;

    shop.restore_catalog(true, &FIRST).await;
    let names =
        Vec::from_iter(api.all_branches("shop", "").await.unwrap().into_iter().map(|it| it.name));
    assert_eq!(names[..names.len() - 1], ["child", "fork", "grandchild", "main"]);
    assert!(names[4].starts_with("main-recovered-"), "{names:?}");
    for (branch, expected) in [("child", "1,2,3,7"), (&names[4], "1,2,5,7")] {
        api.lsn("shop", branch).await.unwrap();
        shop.write(branch, 7).await;
        assert_eq!(shop.steps(branch).await, expected);
    }
    for (tenant, branch, url, expected) in
        [("shop", "grandchild", grandchild, "1,2,3,4"), ("later", "work", work, "6")]
    {
        api.lsn(tenant, branch).await.unwrap();
        assert_eq!(super::steps(&Session::connect(&url).await).await, expected);
        api.upload(tenant, branch).await.unwrap();
        assert_eq!(api.scrub(tenant).await.unwrap().problems, [""; 0]);
    }
}

#[tokio::test]
async fn so_does_a_copy_that_was_never_opened() {
    let shop = Shop::with_backup().await;
    let (cluster, source) = (&shop.cluster, shop.url("main", None).await.unwrap());
    cluster.silt(&format!("tenant import copy --logical --from {source}")).await;
    let url = cluster.url("copy/main").await;

    shop.restore_catalog(true, &FIRST).await;
    shop.api.lsn("copy", "main").await.unwrap();
    assert_eq!(super::steps(&Session::connect(&url).await).await, "1");
}

#[tokio::test]
async fn so_does_a_copy_that_was_being_loaded_at_the_backup() {
    let shop = Shop::with_backup().await;
    let (cluster, api) = (&shop.cluster, &shop.api);
    api.create_tenant(&CreateTenant::named("copy")).await.unwrap();
    api.create_empty_branch("copy", "load", &CreateEmptyBranch { ttl_seconds: None })
        .await
        .unwrap();
    shop.back_up().await;
    let load = Session::connect(&cluster.url("copy/load").await).await;
    load.execute("create table steps as select 1 as step").await;
    let loaded = ReplaceBranch { with: "load".into(), masked: false };
    api.replace_branch("copy", "main", &loaded, Default::default()).await.unwrap();
    let url = cluster.url("copy/main").await;

    shop.restore_catalog(true, &FIRST).await;
    api.lsn("copy", "main").await.unwrap();
    assert_eq!(super::steps(&Session::connect(&url).await).await, "1");
}

#[tokio::test]
async fn what_was_deleted_since_the_backup_takes_no_name_from_what_was_undeleted() {
    let shop = Shop::with_backup().await;
    let (cluster, api) = (&shop.cluster, &shop.api);
    let mut first = None;
    for step in [2, 3] {
        api.create_tenant(&CreateTenant::named("later")).await.unwrap();
        let session = Session::connect(&cluster.url("later/main").await).await;
        session.execute(&format!("create table steps as select {step} as step")).await;
        cluster.silt("tenant delete later").await;
        shop.fork("work", "main", None).await.unwrap();
        shop.write("work", step).await;
        for verb in ["protect", "unprotect", "delete"] {
            cluster.silt(&format!("branch {verb} shop/work")).await;
        }
        let ids = [api.deleted_tenants("").await, api.deleted_branches("shop").await];
        first.get_or_insert(ids.map(|deleted| deleted.unwrap()[0].id.clone()));
    }
    let until_noted = async |count| {
        let notes = cluster.dir().join("objects/later-members");
        let is_so = async || silt_testkit::files_under(&notes).len() == count;
        until("object storage knows what is deleted", is_so).await;
    };
    until_noted(4).await;
    let [tenant, branch] = first.unwrap();
    cluster.silt(&format!("tenant undelete later --id {tenant}")).await;
    cluster.silt(&format!("branch undelete shop/work --id {branch}")).await;
    until_noted(2).await;

    shop.restore_catalog(true, &FIRST).await;
    api.lsn("later", "main").await.unwrap();
    assert_eq!(super::steps(&Session::connect(&cluster.url("later/main").await).await).await, "2");
    shop.fork("check", "work", None).await.unwrap();
    assert_eq!(shop.steps("check").await, "1,2");

    let deleted = api.deleted_tenants("").await.unwrap();
    cluster.silt("tenant delete later").await;
    cluster.silt(&format!("tenant undelete later --id {}", deleted[0].id)).await;
    api.lsn("later", "main").await.unwrap();
    assert_eq!(super::steps(&Session::connect(&cluster.url("later/main").await).await).await, "3");
}

#[tokio::test]
async fn branches_that_were_first_written_in_an_outage_of_object_storage_keep_their_commits() {
    let shop = Shop::with_backup().await;
    let (cluster, api) = (&shop.cluster, &shop.api);
    shop.until_witnessed_by(&FIRST).await;
    let blocked = super::backups::block_folder(cluster, "first-members");
    shop.fork("later", "main", None).await.unwrap();
    shop.write("later", 2).await;
    cluster.create_tenant("other").await.execute("create table steps as select 4 as step").await;
    let held = |node| silt_testkit::files_under(&cluster.dir_of(node).join("held-records")).len();
    until("acceptors hold the records", async || FIRST.map(held) == [2; 3]).await;
    cluster.silt("down").await;
    fs::remove_file(&blocked).unwrap();
    fs::rename(cluster.dir().join("first-members"), blocked).unwrap();

    shop.restore_catalog(true, &FIRST).await;
    until("they are released", async || FIRST.map(held) == [0; 3]).await;
    for (tenant, branch, expected) in [("shop", "later", "1,2,5"), ("other", "main", "4,5")] {
        api.lsn(tenant, branch).await.unwrap();
        let session = cluster.connect(&format!("{tenant}/{branch}")).await;
        session.execute("insert into steps values (5)").await;
        assert_eq!(super::steps(&session).await, expected);
        api.upload(tenant, branch).await.unwrap();
        assert_eq!(api.scrub(tenant).await.unwrap().problems, [""; 0]);
    }
}

/// An open bug: see the known issues in README.md.
#[tokio::test]
#[should_panic(expected = "its commits are out of reach")]
async fn so_does_a_branch_whose_controller_died_as_it_was_first_written() {
    let shop = Shop::with_backup().await;
    shop.fork("later", "main", None).await.unwrap();
    shop.write("later", 2).await;
    shop.cluster.kill_node(CONTROLLER).await;
    fs::remove_dir_all(shop.cluster.dir().join("objects/first-members")).unwrap();
    for acceptor in FIRST {
        fs::remove_dir_all(shop.cluster.dir_of(acceptor).join("held-records")).ok();
    }
    shop.restore_catalog(true, &FIRST).await;
    shop.api.branch("shop", "later").await.expect("its commits are out of reach");
}
