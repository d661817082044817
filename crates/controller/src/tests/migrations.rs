//! The catalogs of releases without a cluster version. `old_rows` has dumps of real ones.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_api::{FIRST_BRANCH, Timestamp};
use silt_base::{
    ClusterVersion, ErrorKind, Generation, Incarnation, Member, Membership, Result, Term,
};
use silt_catalog::{Catalog, batches};
use silt_objects::Objects;
use silt_testkit::until;
use silt_wire::protocol::control::{Heartbeat, serve};
use silt_wire::{NodeOptions, Role};
use tempfile::TempDir;

use super::fixture::{Fixture, heartbeat, kind, name};
use super::stored_names::{includes, rewrite, tree};
use crate::branches::BranchPath;
use crate::legacy::rows::{begin, convert, unconverted_cluster};
use crate::rows::{
    Compute, Edition, Key, Node, RequestId, Rows, Sanitized, Task, Timeline, Version, decode,
};
use crate::{Controller, migrations};

type Dump = BTreeMap<String, Vec<u8>>;

const FIRST_RELEASE: &str = include_str!("old_rows/e8872cd.txt");
const SECOND_RELEASE: &str = include_str!("old_rows/83129c8.txt");
const THIRD_RELEASE: &str = include_str!("old_rows/76ae5b6.txt");
const RELEASES: [&str; 3] = [FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE];

fn parse(dump: &str) -> Dump {
    let lines = dump.lines().map(|line| line.split_once(' ').unwrap());
    lines.map(|(value, key)| (key.into(), hex::decode(value).unwrap())).collect()
}

pub async fn dump(catalog: &Catalog) -> Dump {
    let entries = catalog.range("", "", usize::MAX).await.unwrap();
    entries.into_iter().map(|entry| (entry.key, entry.value)).collect()
}

pub async fn restore(catalog: &Catalog, backup: &Dump) {
    let deletions = dump(catalog).await.into_keys().map(|key| (key, None));
    let puts = backup.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
    let size =
        |(key, value): &(String, Option<Vec<u8>>)| key.len() + value.as_ref().map_or(0, Vec::len);
    for writes in batches(deletions.chain(puts), size) {
        let transaction = catalog.begin();
        for (key, value) in writes {
            match value {
                Some(value) => transaction.put(key, value),
                None => transaction.delete(key),
            }
        }
        assert!(transaction.commit().await.unwrap());
    }
}

async fn catalog_of(rows: &Dump) -> (Catalog, TempDir) {
    let dir = TempDir::new().unwrap();
    let catalog = Catalog::embedded(&dir.path().join("catalog")).unwrap();
    restore(&catalog, rows).await;
    (catalog, dir)
}

/// What a controller's start does to the rows.
async fn migrate(catalog: &Catalog) -> Result<()> {
    if unconverted_cluster(catalog).await?.is_some() {
        begin(catalog).await?;
    }
    migrations::before_opening(&Rows::new(catalog.clone()).unguarded()).await
}

/// Runs `work` until it has waited `waits` times. Returns whether it finished.
pub async fn kill_after(mut waits: usize, work: impl Future<Output = Result<()>>) -> bool {
    let mut work = pin!(work);
    let poll = poll_fn(|context| match work.as_mut().poll(context) {
        Poll::Ready(outcome) => Poll::Ready(outcome.map(|()| true)),
        Poll::Pending if waits == 0 => Poll::Ready(Ok(false)),
        Poll::Pending => {
            waits -= 1;
            Poll::Pending
        }
    });
    poll.await.unwrap()
}

/// More rows than one page of a scan, and more bytes than one transaction.
fn large_catalog() -> Dump {
    let mut rows = parse(THIRD_RELEASE);
    rows.remove("starts/");
    let receipt = |number: u128, made: String| {
        let row = (number, "2027-01-04T10:00:00Z", Some(made));
        (format!("receipt/{number:032x}"), postcard::to_extend(&row, vec![2]).unwrap())
    };
    rows.extend((0..1200).map(|number| receipt(number, "run".into())));
    rows.extend((1200..1240).map(|number| receipt(number, "x".repeat(25_000))));
    rows
}

/// A controller that has yet to start on what a release left, and object storage marked by that.
async fn upgraded_from(release: &str) -> Fixture {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    for object in objects.list(None).try_collect::<Vec<_>>().await.unwrap() {
        objects.delete(&object.location).await.unwrap();
    }
    let catalog = fixture.controller.rows.raw();
    restore(catalog, &parse(release)).await;
    let cluster = unconverted_cluster(catalog).await.unwrap().unwrap();
    silt_objects::claim(&objects, cluster.id.0).await.unwrap();
    fixture.with_another_controller()
}

#[test]
fn every_row_of_each_release_becomes_one_of_today_under_the_same_key() {
    for (key, old) in RELEASES.into_iter().flat_map(parse).filter(|(key, _)| key != "starts/") {
        let new = convert(&key, &old).unwrap().unwrap();
        let (own_key, rewritten) = rewrite(key.split('/').next().unwrap(), &new).unwrap();
        assert_eq!(own_key, key);
        assert!(includes(&tree(&rewritten), &tree(&new)), "{key} loses a field");
        assert_eq!(convert(&key, &new), Ok(None));
    }
}

#[test]
fn the_lease_of_a_read_only_compute_is_read_from_before_pins_had_a_term() {
    for release in RELEASES {
        let leases = parse(release).into_iter().filter(|(key, _)| key.starts_with("compute/"));
        let pin = |(key, old): (String, Vec<u8>)| {
            decode::<Compute>(&convert(&key, &old).unwrap().unwrap()).unwrap().pin
        };
        let terms = Vec::from_iter(leases.filter_map(pin).map(|pin| pin.author));
        assert!(terms.len() == 1 && (release == THIRD_RELEASE || terms[0] == Term(0)));
    }
}

#[tokio::test]
async fn a_migration_that_is_killed_at_any_step_completes_at_the_next_start() {
    let old = large_catalog();
    let (catalog, _dir) = catalog_of(&old).await;
    migrate(&catalog).await.unwrap();
    let expected = dump(&catalog).await;
    assert!(old.iter().all(|(key, old)| convert(key, old).unwrap().unwrap() == expected[key]));

    let mut were_partly_converted = 0;
    for waits in 0.. {
        let (catalog, _dir) = catalog_of(&old).await;
        let has_finished = kill_after(waits, migrate(&catalog)).await;
        let left = dump(&catalog).await;
        assert!(left == old || left["cluster/"] != old["cluster/"], "old programs are shut out");
        let unconverted = old.iter().filter(|(key, value)| left[*key] == **value).count();
        were_partly_converted += usize::from((1..old.len()).contains(&unconverted));
        migrate(&catalog).await.unwrap();
        assert!(dump(&catalog).await == expected, "after {waits} waits");
        if has_finished {
            break;
        }
    }
    assert!(were_partly_converted > 0);
}

#[tokio::test]
async fn a_slow_controller_undoes_nothing_that_is_done_after_another_has_migrated() {
    let old = large_catalog();
    for waits in 0.. {
        let (catalog, _dir) = catalog_of(&old).await;
        let mut slow = pin!(migrate(&catalog));
        if kill_after(waits, &mut slow).await {
            break;
        }
        migrate(&catalog).await.unwrap();
        let mut served = dump(&catalog).await;
        served.retain(|key, _| !key.starts_with("receipt/"));
        served.insert("edition/".into(), crate::rows::encode(&Edition(1000)));
        restore(&catalog, &served).await;
        slow.await.unwrap();
        assert!(dump(&catalog).await == served, "after {waits} waits");
    }
}

#[tokio::test]
async fn a_catalog_with_a_row_that_cannot_be_migrated_is_left_as_it_was() {
    let mut old = large_catalog();
    old.get_mut("tenant/shop").unwrap().extend([0, 0]);
    let (catalog, _dir) = catalog_of(&old).await;
    let error = migrate(&catalog).await.unwrap_err();
    assert!(error.kind() == ErrorKind::Damaged && error.to_string().contains("tenant/shop"));
    assert!(dump(&catalog).await == old);
}

/// It exits within half a second, but a write that depends on no read can still land, and much
/// later if the process was paused.
#[tokio::test]
async fn rows_that_an_old_controller_writes_after_the_migration_are_read() {
    for release in RELEASES {
        let (catalog, _dir) = catalog_of(&parse(release)).await;
        migrate(&catalog).await.unwrap();
        let rows = Rows::new(catalog.clone()).unguarded();
        let tasks = async || format!("{:?}", rows.all(Key::<Task>::all()).await.unwrap());
        let (expected, mut late) = (tasks().await, dump(&catalog).await);
        late.extend(parse(release).into_iter().filter(|(key, _)| key.starts_with("task/")));
        assert!(late != dump(&catalog).await);
        restore(&catalog, &late).await;
        assert_eq!(tasks().await, expected);
    }
}

/// Every earlier release reads all of that folder when it starts, and exits unless it finds numbers.
#[tokio::test]
async fn object_storage_shuts_out_an_old_controller_that_is_started_on_a_backup() {
    let fixture = upgraded_from(THIRD_RELEASE).await;
    let (controller, objects) = (&fixture.controller, &fixture.controller.uploader.objects);
    let names = async |folder: &str| silt_objects::list(objects, &folder.into()).await.unwrap();
    controller.bootstrap.check_catalog().await.unwrap();
    controller.nodes.hear(&heartbeat(Role::Controller, controller.node.name().as_str())).unwrap();
    controller.nodes.sync().await.unwrap();
    let is_shut = async || {
        let Some(path) = names("catalog-edition").await.pop() else { return false };
        let text = objects.get(&path).await.unwrap().bytes().await.unwrap();
        String::from_utf8_lossy(&text).parse::<u64>().is_err()
    };
    tokio::select! {
        biased;
        () = until("old controllers are shut out", is_shut) => {}
        () = migrations::in_background(controller) => assert!(is_shut().await),
    }
    // As if no edition could be recorded yet.
    silt_objects::delete_all(objects, names("catalog-editions").await).await.unwrap();
    fixture.another_controller().bootstrap.check_catalog().await.unwrap();
}

#[tokio::test]
async fn another_clusters_catalog_is_not_migrated() {
    let (fixture, old) = (Fixture::new().await, parse(THIRD_RELEASE));
    let catalog = fixture.controller.rows.raw();
    restore(catalog, &old).await;
    let checked = fixture.another_controller().bootstrap.check_catalog().await;
    assert_eq!(kind(checked), Some(ErrorKind::Conflict));
    assert!(dump(catalog).await == old);
}

#[tokio::test]
async fn a_tenant_of_the_first_release_has_a_protected_main_and_needs_sanitizing() {
    let Fixture { controller, .. } = &upgraded_from(FIRST_RELEASE).await;
    controller.bootstrap.check_catalog().await.unwrap();
    let tenant = &controller.tenants.get("shop").await.unwrap();
    assert_eq!(tenant.policy.sanitized, Sanitized::Never);
    let path = |name| BranchPath { tenant, name };
    let deleted = controller.branches.delete(path(FIRST_BRANCH), false, RequestId::new(2)).await;
    assert_eq!(kind(deleted), Some(ErrorKind::Conflict));
    assert!(!controller.branches.get(path("work")).await.unwrap().safeguards.was_protected);
}

#[tokio::test]
async fn a_backup_from_before_the_upgrade_is_refused_until_the_newest_catalog_is_given_up() {
    for release in RELEASES {
        let fixture = upgraded_from(release).await;
        let rows = &fixture.controller.rows;
        fixture.controller.bootstrap.check_catalog().await.unwrap();
        let Edition(lost) = rows.get(&Key::all()).await.unwrap().unwrap();
        restore(rows.raw(), &parse(release)).await;
        let exit = fixture.controller.bootstrap.rollback_guard.watch().await;
        assert!(exit.to_string().contains("old copy"), "{exit}");
        let refusal = fixture.another_controller().bootstrap.check_catalog().await.unwrap_err();
        assert!(refusal.to_string().contains("old copy"), "{refusal}");

        restore(rows.raw(), &parse(release)).await;
        let controller = fixture.controller_that_gives_up(lost);
        controller.bootstrap.check_catalog().await.unwrap();
        controller.tenants.get("shop").await.unwrap();
    }
}

#[tokio::test]
async fn a_catalog_of_version_1_is_raised_before_it_is_opened() {
    let fixture = Fixture::new().await;
    let old = ClusterVersion::TAGGED_ROWS;
    fixture.put(&Version { cluster: old, ..migrations::version_of_a_new_cluster() }).await;
    // A node that has yet to be started again must not hold this step up.
    let stopped = Heartbeat { cluster_versions: old..=old, ..heartbeat(Role::Acceptor, "stopped") };
    fixture.put(&Node::heard(None, &stopped, Timestamp::now())).await;

    let controller = fixture.another_controller();
    let stored = async || controller.rows.get(&Key::<Version>::all()).await;
    stored().await.unwrap_err();
    controller.bootstrap.check_catalog().await.unwrap();
    let raised = stored().await.unwrap().unwrap();
    assert_eq!(raised.cluster, ClusterVersion::RECORDED_ENDINGS);
    assert_eq!(raised.migrated, migrations::version_of_a_new_cluster().migrated);
}

#[tokio::test]
async fn a_cluster_that_is_too_new_is_refused_and_left_alone() {
    let fixture = Fixture::new().await;
    let next = ClusterVersion(ClusterVersion::SUPPORTED.end().0 + 1);
    fixture.put(&Version::new(next, [])).await;
    let before = fixture.back_up().await;
    let refusal = fixture.another_controller().bootstrap.check_catalog().await.unwrap_err();
    assert!(
        crate::bootstrap::is_refusal(&refusal) && refusal.to_string().contains("newer release")
    );
    assert_eq!(fixture.back_up().await, before);
}

#[tokio::test]
async fn the_version_rises_only_when_asked_once_every_node_supports_it_and_its_steps_are_finished()
{
    let fixture = Fixture::new().await;
    let Controller { nodes, rows, version, .. } = &fixture.controller;
    let present = *ClusterVersion::SUPPORTED.end();
    let [next, newest] = [1, 2].map(|more| ClusterVersion(present.0 + more));
    let upgrade = async |role, name| {
        let cluster_versions = present..=newest;
        nodes.hear(&Heartbeat { cluster_versions, ..heartbeat(role, name) }).unwrap();
        nodes.sync().await.unwrap();
    };
    let audit = crate::rows::AuditEntry::new(None, "upgrade.finish", next);
    let refusal = async |wanted| version.raise(wanted, &audit).await.unwrap_err().to_string();
    fixture.put(&Node::heard(None, &heartbeat(Role::Acceptor, "down"), Timestamp::now())).await;
    upgrade(Role::PageServer, "first").await;
    assert!(refusal(next).await.contains("upgrade or remove down"));

    upgrade(Role::Acceptor, "down").await;
    let finished = rows.get(&Key::<Version>::all()).await.unwrap().unwrap();
    fixture.put(&Version::new(present, [])).await;
    assert!(refusal(next).await.contains("migrations"));
    fixture.put(&finished).await;
    assert!(refusal(ClusterVersion(newest.0 + 1)).await.contains("upgrade or remove"));
    assert_eq!(version.read().await, Ok(present));
    for wanted in [newest, newest] {
        version.raise(wanted, &audit).await.unwrap();
        assert_eq!(rows.get(&Key::<Version>::all()).await.unwrap().unwrap().cluster, wanted);
    }
    assert!(refusal(next).await.contains("never falls"));
}

#[tokio::test]
async fn a_restored_catalog_neither_finishes_an_upgrade_nor_undoes_one() {
    let (oldest, newest) = ClusterVersion::SUPPORTED.into_inner();
    for expected in [oldest, newest] {
        let fixture = Fixture::new().await;
        let stored = fixture.controller.rows.get(&Key::<Version>::all()).await.unwrap().unwrap();
        fixture.put(&Version { cluster: oldest, ..stored }).await;
        let backup = fixture.back_up().await;
        if expected == newest {
            let audit = crate::rows::AuditEntry::new(None, "upgrade.finish", newest);
            fixture.controller.version.raise(newest, &audit).await.unwrap();
        }
        assert_eq!(fixture.accept(&backup).await.version.read().await, Ok(expected));
    }
}

#[tokio::test]
async fn a_node_learns_from_its_heartbeats_that_the_cluster_is_too_new_for_it() {
    let (fixture, dir) = (Fixture::new().await, TempDir::new().unwrap());
    let controller = Arc::new(fixture.another_controller());
    controller.bootstrap.check_catalog().await.unwrap();
    let (server, service) = (controller.node.clone(), controller.clone());
    tokio::spawn(async move { server.serve(move |call| serve(call, service.clone())).await });
    let mut options = NodeOptions::on_loopback(name("gateway"), dir.path().into());
    options.controllers = vec![controller.node.address().into()];
    let node = silt_wire::Node::start(Role::Gateway, options, fixture.secrets.of(Role::Gateway));
    let (node, present) = (node.unwrap(), *ClusterVersion::SUPPORTED.end());

    controller.version.read().await.unwrap();
    until("it is told", async || node.controllers().cluster_version() == Some(present)).await;
    let mut refusal = pin!(node.controllers().until_version_is_unsupported());
    assert!(futures::poll!(&mut refusal).is_pending());
    fixture.put(&Version::new(ClusterVersion(present.0 + 1), [])).await;
    controller.version.read().await.unwrap();
    assert!(refusal.await.to_string().contains("newer release"));
}

#[tokio::test]
async fn an_earlier_release_s_timeline_learns_where_its_stamps_begin() {
    let objects: Objects = Arc::new(InMemory::new());
    let fixture = Fixture::with_objects(objects.clone()).await;
    let members = vec![Member { node: name("a"), incarnation: Incarnation(1) }];
    let first = Membership { generation: Generation(1), members, successors: None };
    let old = Timeline { membership: Some(first), stamped_from: None, ..fixture.main.clone() };
    fixture.put(&old).await;
    let border = old.start + 100;
    let label = silt_objects::newest_first::name(&[border.0], format!("{0:X}-{0:X}-0-0", border.0));
    let path = silt_objects::timeline_prefix(old.tenant.id, old.id).join("dates").join(label);
    objects.put(&path, "".into()).await.unwrap();

    crate::legacy::stamps::record_all(&fixture.controller).await.unwrap();
    let row = fixture.controller.rows.get(&Timeline::at(old.reference())).await.unwrap().unwrap();
    assert_eq!(row.stamps_begin(), Some(border));
}
