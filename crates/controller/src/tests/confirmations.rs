//! Whatever a client is told has happened, no copy of the catalog that lacks it passes for current.

use futures::TryStreamExt;
use futures::future::{join_all, select_all};
use silt_api::{Client, ClientOptions};
use silt_base::Membership;
use silt_catalog::Entry;
use silt_testkit::{Etcd, eventually, until};

use super::faulty_store::FaultyStore;
use super::*;
use crate::cluster::placement;
use crate::http;
use crate::rows::{Key, Unconfirmed};

/// A client of a new controller that serves the API and does nothing else.
async fn serve(fixture: &Fixture) -> Client {
    serve_on(Arc::new(fixture.another_controller())).await
}

pub(super) async fn serve_on(controller: Arc<Controller>) -> Client {
    controller.bootstrap.check_catalog().await.unwrap();
    let node = controller.node.clone();
    let (listener, address) = node.bind_public(([127, 0, 0, 1], 0).into()).unwrap();
    let token = node.secrets().sign(&Principal::Api { id: TokenId::FIRST, tenant: None }).unwrap();
    let tls = silt_wire::security::PublicTls::of_cluster(&node).unwrap();
    tokio::spawn(silt_wire::http::serve(node, listener, tls, http::router(controller)));
    let options = ClientOptions::new(&format!("http://{address}"));
    Client::new(ClientOptions { token: Some(token.reveal().into()), ..options }).unwrap()
}

pub(super) async fn assert_refused(fixture: &Fixture, backup: &[Entry]) {
    fixture.restore(backup).await;
    let verdict = kind(fixture.another_controller().bootstrap.check_catalog().await);
    assert_eq!(verdict, Some(ErrorKind::Damaged), "the old copy passes for current");
}

#[tokio::test]
async fn a_copy_that_lacks_only_the_last_change_is_refused() {
    let fixture = Fixture::new().await;
    let api = serve(&fixture).await;
    let backup = fixture.back_up().await;
    api.create_branch("shop", &CreateBranch::fork("new", "main")).await.unwrap();
    assert_refused(&fixture, &backup).await;

    let fixture = Fixture::new().await;
    let api = serve(&fixture).await;
    let token = api.create_token(&Default::default()).await.unwrap();
    let backup = fixture.back_up().await;
    api.revoke_token(&token.id).await.unwrap();
    assert_refused(&fixture, &backup).await;
}

#[tokio::test]
async fn a_refusal_that_tells_of_another_controllers_change_is_confirmed_too() {
    let fixture = Fixture::new().await;
    let api = serve(&fixture).await;
    let (backup, wanted) = (fixture.back_up().await, CreateBranch::fork("new", "main"));
    let waker = &fixture.controller.waker;
    waker.fork(&fixture.tenant, &wanted, RequestId::new(2), None).await.unwrap();
    assert_eq!(kind(api.create_branch("shop", &wanted).await), Some(ErrorKind::Conflict));
    assert_refused(&fixture, &backup).await;
}

#[tokio::test]
async fn a_branch_whose_creation_was_never_confirmed_takes_no_commit_that_a_copy_could_lack() {
    let fixture = Fixture::new().await;
    let (backup, wanted) = (fixture.back_up().await, CreateBranch::fork("new", "main"));
    let Fixture { controller, tenant, .. } = &fixture;
    controller.waker.fork(tenant, &wanted, RequestId::new(2), None).await.unwrap();
    let fork = controller.branches.timeline(BranchPath { tenant, name: "new" }).await.unwrap();
    let placed = Timeline { membership: Some(Membership::UNKNOWN), ..fork };
    controller.history.search.announce_writer(&placed, true).await.unwrap();
    assert_refused(&fixture, &backup).await;
}

#[tokio::test]
async fn a_copy_that_is_restored_under_a_running_controller_confirms_nothing_and_stops_it() {
    let fixture = Fixture::new().await;
    let (busy, idle) = (serve(&fixture).await, fixture.another_controller());
    idle.bootstrap.check_catalog().await.unwrap();
    let bystander = serve(&fixture).await;
    let backup = fixture.back_up().await;
    busy.create_branch("shop", &CreateBranch::fork("new", "main")).await.unwrap();
    fixture.restore(&backup).await;

    let outcome = bystander.create_branch("shop", &CreateBranch::fork("other", "main")).await;
    assert_eq!(kind(outcome), Some(ErrorKind::Damaged));
    assert_eq!(idle.bootstrap.rollback_guard.watch().await.kind(), ErrorKind::Damaged);
}

#[tokio::test]
async fn one_request_that_object_storage_loses_holds_up_no_change() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let api = serve(&fixture).await.retrying_for(Duration::from_secs(30));
    for loses in [&store.loses_a_put, &store.loses_a_listing] {
        loses.store(true, Ordering::SeqCst);
        api.create_token(&Default::default()).await.unwrap();
        assert!(!loses.load(Ordering::SeqCst));
    }
}

#[tokio::test]
async fn a_request_that_is_repeated_until_it_is_confirmed_takes_effect_once() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let api = serve(&fixture).await.retrying_for(Duration::from_secs(60));
    let make_room = async || {
        until("it is repeated", async || store.puts_refused.load(Ordering::SeqCst) >= 4).await;
        store.is_full.store(false, Ordering::SeqCst);
        store.puts_refused.store(0, Ordering::SeqCst);
    };
    let (wanted, note) = (CreateBranch::fork("new", "main"), Default::default());
    store.is_full.store(true, Ordering::SeqCst);
    tokio::join!(api.create_branch("shop", &wanted), make_room()).0.unwrap();

    let before = api.tokens().await.unwrap().len();
    store.is_full.store(true, Ordering::SeqCst);
    let token = tokio::join!(api.create_token(&note), make_room()).0.unwrap();
    api.with_token(token.secret.as_deref()).tenant("shop").await.unwrap();
    assert_eq!(api.tokens().await.unwrap().len(), before + 1);

    store.is_full.store(true, Ordering::SeqCst);
    tokio::join!(api.revoke_token(&token.id), make_room()).0.unwrap();
    store.is_full.store(true, Ordering::SeqCst);
    tokio::join!(api.remove_branch("shop", "new", true), make_room()).0.unwrap();
}

#[tokio::test]
async fn a_copy_that_lacks_a_change_which_a_read_has_shown_is_refused() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let api = serve(&fixture).await.retrying_for(Duration::ZERO);
    let backup = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    api.create_branch("shop", &CreateBranch::fork("new", "main")).await.unwrap_err();
    if api.all_branches("shop", "new").await.is_ok_and(|shown| !shown.is_empty()) {
        assert_refused(&fixture, &backup).await;
    }
}

/// A known issue: the token must stop working at once, and only a put tells the two catalogs apart.
#[tokio::test]
#[should_panic(expected = "the old copy passes for current")]
async fn a_copy_that_lacks_a_revocation_which_a_refusal_has_shown_is_refused() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let api = serve(&fixture).await.retrying_for(Duration::ZERO);
    let token = api.create_token(&Default::default()).await.unwrap();
    let backup = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    api.revoke_token(&token.id).await.unwrap_err();
    let revoked = api.with_token(token.secret.as_deref());
    if revoked.tenant("shop").await.unwrap_err().kind() == ErrorKind::Denied {
        store.is_full.store(false, Ordering::SeqCst);
        assert_refused(&fixture, &backup).await;
    }
}

/// A known issue: actions and sizes go by what is in effect, since they must work on a full store.
#[tokio::test]
#[should_panic(expected = "the old copy passes for current")]
async fn a_copy_that_lacks_a_fork_which_a_stop_has_shown_is_refused() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let api = serve(&fixture).await.retrying_for(Duration::ZERO);
    let backup = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    let stop = async || kind(api.stop_compute("shop", "new", Default::default()).await);
    assert_eq!(stop().await, Some(ErrorKind::NotFound));
    api.create_branch("shop", &CreateBranch::fork("new", "main")).await.unwrap_err();
    if stop().await.is_none() {
        store.is_full.store(false, Ordering::SeqCst);
        assert_refused(&fixture, &backup).await;
    }
}

#[tokio::test]
async fn only_reads_that_meet_an_unconfirmed_change_fail_and_none_that_asks_for_it() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let controller = Arc::new(fixture.another_controller());
    let (api, rows) = (serve_on(controller.clone()).await, &controller.rows);
    let api = api.retrying_for(Duration::ZERO);
    api.create_branch("shop", &CreateBranch::fork("old", "main")).await.unwrap();
    let token = api.create_token(&Default::default()).await.unwrap();
    controller.bootstrap.rollback_guard.confirm().await.unwrap();
    let confirmed = rows.all(Key::<Unconfirmed>::all()).await.unwrap();

    store.is_full.store(true, Ordering::SeqCst);
    api.remove_branch("shop", "old", true).await.unwrap_err();
    api.revoke_token(&token.id).await.unwrap_err();
    // Late, so it meets later changes to the same rows.
    rows.forget_confirmed(&confirmed).await.unwrap();
    let read = async |api: &Client| {
        [
            kind(api.branch("shop", "old").await),
            kind(api.all_branches("shop", "").await),
            kind(api.tokens().await),
            kind(api.audit(Some("shop"), &Default::default()).await),
        ]
    };
    let shown = [Some(ErrorKind::NotFound), None, None, None];
    assert_eq!(read(&api).await, [Some(ErrorKind::Unavailable); 4]);
    assert_eq!(read(&api.showing_unconfirmed()).await, shown);
    let change = api.showing_unconfirmed().revoke_token(&token.id).await;
    assert_eq!(kind(change), Some(ErrorKind::Unavailable));
    api.all_tenants("").await.unwrap();
    api.branch("shop", "main").await.unwrap();
    api.nodes().await.unwrap();

    store.is_full.store(false, Ordering::SeqCst);
    assert_eq!(read(&api).await, shown);
    store.is_full.store(true, Ordering::SeqCst);
    tokio::select! {
        error = controller.bootstrap.rollback_guard.watch() => panic!("{error}"),
        () = until("what is confirmed needs no put", async || read(&api).await == shown) => {}
    }
}

#[tokio::test]
async fn a_copy_that_lacks_a_fork_whose_position_was_given_is_refused() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let api = serve(&fixture).await.retrying_for(Duration::ZERO);
    let backup = fixture.back_up().await;
    store.is_full.store(true, Ordering::SeqCst);
    api.create_branch("shop", &CreateBranch::fork("new", "main")).await.unwrap_err();
    api.showing_unconfirmed().lsn("shop", "new").await.unwrap();
    if api.lsn("shop", "new").await.is_ok() {
        store.is_full.store(false, Ordering::SeqCst);
        assert_refused(&fixture, &backup).await;
    }
}

#[tokio::test]
async fn changes_that_a_dead_controller_had_confirmed_are_listed_in_a_later_outage() {
    let store = Arc::new(FaultyStore::default());
    let fixture = Fixture::with_objects(store.clone()).await;
    let survivor = Arc::new(fixture.another_controller());
    let api = serve_on(survivor.clone()).await.retrying_for(Duration::ZERO);
    let dying = serve(&fixture).await;
    dying.create_branch("shop", &CreateBranch::fork("new", "main")).await.unwrap();

    let is_listed = async || {
        let is_forgotten = survivor.rows.all(Key::<Unconfirmed>::all()).await.unwrap().is_empty();
        store.is_full.store(is_forgotten, Ordering::SeqCst);
        is_forgotten && api.all_branches("shop", "").await.is_ok()
    };
    tokio::select! {
        error = survivor.bootstrap.rollback_guard.watch() => panic!("{error}"),
        () = until("an idle controller takes over", is_listed) => {}
    }
}

#[tokio::test]
async fn a_drain_that_has_begun_is_not_refused_when_it_is_repeated() {
    let Fixture { controller, .. } = &Fixture::new().await;
    let check = || placement::check_can_drain(&controller.nodes.roster(), name("first"));
    assert!(check().is_err(), "no other page server could take over");
    controller.nodes.sync().await.unwrap();
    controller
        .nodes
        .set_draining(name("first"), true, Ok(()), crate::rows::RequestId::new(rand::random()))
        .await
        .unwrap();
    check().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn controllers_that_confirm_side_by_side_never_take_the_catalog_for_old() {
    const RAISES_EACH: usize = 40;
    let (etcd, objects) = (Etcd::start(), Arc::new(InMemory::new()) as Objects);
    etcd.until_it_listens().await;
    let fixture = Fixture::on(vec![etcd.url().to_owned()], objects.clone()).await;
    let controllers = [(); 3].map(|()| fixture.another_controller());
    let confirm = async |controller: &Controller| {
        for _ in 0..RAISES_EACH {
            let verdict = kind(controller.bootstrap.rollback_guard.confirm().await);
            assert_ne!(verdict, Some(ErrorKind::Damaged));
        }
    };
    let tidy = async {
        join_all(controllers.iter().map(confirm)).await;
        let prefix = "catalog-editions".into();
        let few = async || {
            let copies: Vec<_> = objects.list(Some(&prefix)).try_collect().await.unwrap();
            (copies.len() < RAISES_EACH).then_some(copies.len())
        };
        assert_ne!(eventually("old copies are deleted", few).await, 0);
    };
    let watches = controllers.iter().map(|it| Box::pin(it.bootstrap.rollback_guard.watch()));
    tokio::select! {
        (error, ..) = select_all(watches) => panic!("{error}"),
        () = tidy => {}
    }
}

/// Such a commit may land after the raise that seems to cover it.
#[tokio::test]
async fn the_mark_of_a_commit_with_no_answer_is_not_cleared_unseen() {
    let mut etcd = Etcd::start();
    etcd.until_it_listens().await;
    let fixture = Fixture::on(vec![etcd.url().into()], Arc::new(InMemory::new())).await;
    let rows = &fixture.controller.rows;
    assert_ne!(rows.take_own_marks(rows.commits()), []);

    etcd.kill();
    let before = rows.commits();
    assert_eq!(kind(rows.write(|it| it.put(&fixture.tenant)).await), Some(ErrorKind::Unavailable));
    assert_eq!(rows.commits(), before + 1);
    assert_eq!(rows.take_own_marks(rows.commits()), []);
}
