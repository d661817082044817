//! The client against servers that misbehave in scripted ways, over real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use silt_base::PostgresVersion;
use silt_base::*;
use silt_page_client::{Moment, Page, PageClient, Servers};
use silt_wire::protocol::pages::{self, Pages, ScrubReport, Subject};
use silt_wire::security::ClusterSecrets;
use silt_wire::{Node, NodeEntry, NodeOptions, Principal, Role};
use tokio::sync::watch;

const TIMELINE: TimelineId = TimelineId(1);
const AT: Lsn = Lsn(1 << 40);
const BLOCKS: u32 = 3 * Shard::STRIPE_BLOCKS;

#[derive(Clone, Copy, PartialEq)]
enum Mood {
    Healthy,
    /// Answers nothing.
    Frozen,
    /// Answers only probes, always with the same position.
    Stuck,
    /// Answers only probes, each with a later position.
    Ingesting,
    Failing(ErrorKind),
    /// Answers for another position.
    Confused,
}

struct Scripted {
    mood: watch::Sender<Mood>,
    shard_count: u8,
    reads: AtomicU64,
    probes: AtomicU64,
}

impl Scripted {
    async fn answer(&self, subject: Subject, at: Lsn, keys: Vec<Key>) -> Result<Pages> {
        self.reads.fetch_add(1, SeqCst);
        assert!(keys.iter().all(|&key| Shard::of(key, self.shard_count).number == subject.shard));
        let is_ready = |mood: &Mood| !matches!(mood, Mood::Frozen | Mood::Stuck | Mood::Ingesting);
        let at = match *self.mood.subscribe().wait_for(is_ready).await.unwrap() {
            Mood::Failing(kind) => return Err(Error::new(kind, "scripted")),
            Mood::Confused => Lsn(at.0 - 1),
            _ => at,
        };
        let page = |key: Key| Page {
            key,
            value: Some(format!("{key} at {at}").into()),
            version: at,
            records_replayed: 0,
            layers_visited: 0,
        };
        Ok(Pages { timeline: TIMELINE, at, pages: keys.into_iter().map(page).collect() })
    }
}

impl pages::Service for Scripted {
    async fn read(
        &self,
        _: &Principal,
        of: Subject,
        at: Lsn,
        keys: Vec<Key>,
        _: bool,
    ) -> Result<Pages> {
        self.answer(of, at, keys).await
    }

    async fn digests(
        &self,
        caller: &Principal,
        subject: Subject,
        at: Lsn,
        keys: Vec<Key>,
    ) -> Result<Pages> {
        self.read(caller, subject, at, keys, true).await
    }

    async fn scan(
        &self,
        _: &Principal,
        of: Subject,
        at: Lsn,
        range: KeyRange,
        limit: u32,
    ) -> Result<pages::Scanned> {
        // As if no more fitted in a reply.
        const KEYS_MAX: usize = 700;
        let shard = Shard { number: of.shard, count: self.shard_count };
        let mut keys =
            (0..BLOCKS).map(block).filter(|key| range.contains(key) && shard.holds(*key));
        let first = keys.by_ref().take(KEYS_MAX.min(limit as usize)).collect();
        Ok(pages::Scanned {
            found: self.answer(of, at, first).await?,
            is_last: keys.next().is_none(),
        })
    }

    /// The first block that the shard holds has changed.
    async fn changes(
        &self,
        _: &Principal,
        of: Subject,
        after: Lsn,
        upto: Lsn,
    ) -> Result<pages::Changes> {
        let shard = Shard { number: of.shard, count: self.shard_count };
        let first = (0..BLOCKS).map(block).find(|key| shard.holds(*key));
        let keys = Vec::from_iter(first.map(|key| key..=key)).into();
        let (fingerprint_after, fingerprint_upto) = (None, None);
        Ok(pages::Changes {
            timeline: TIMELINE,
            after,
            upto,
            keys,
            fingerprint_after,
            fingerprint_upto,
        })
    }

    async fn has_wal(
        &self,
        _: &Principal,
        _: Subject,
        _: TimelineId,
        _: Lsn,
        _: pages::WalFingerprint,
        _: Duration,
    ) -> Result<bool> {
        Ok(false)
    }

    async fn ingest(&self, caller: &Principal, _: Subject, _: Lsn, _: Duration) -> Result<Lsn> {
        self.ping(caller).await?;
        let probes = self.probes.fetch_add(1, SeqCst) + 1;
        Ok(Lsn(if *self.mood.borrow() == Mood::Ingesting { probes } else { 1 }))
    }

    async fn ping(&self, _: &Principal) -> Result<()> {
        self.mood.subscribe().wait_for(|mood| *mood != Mood::Frozen).await.unwrap();
        Ok(())
    }

    async fn ingested(&self, _: &Principal, _: Subject) -> Result<Option<Lsn>> {
        Ok(None)
    }

    async fn resolve(&self, _: &Principal, _: Subject, _: Moment, head: Lsn) -> Result<Lsn> {
        Ok(head)
    }

    async fn upload(&self, _: &Principal, _: Subject, through: Lsn) -> Result<Lsn> {
        Ok(through)
    }

    async fn clean(
        &self,
        _: &Principal,
        _: Subject,
        _: Retention,
        _: bool,
    ) -> Result<Option<pages::CleanupProgress>> {
        Ok(None)
    }

    async fn give_up_after(&self, _: &Principal, _: Subject, _: Lsn) -> Result<()> {
        Ok(())
    }

    async fn cleanup_progress(&self, _: &Principal, _: Subject) -> Result<pages::CleanupProgress> {
        Ok(pages::CleanupProgress::default())
    }

    async fn scrub(&self, _: &Principal, _: Subject) -> Result<ScrubReport> {
        Ok(ScrubReport::default())
    }

    async fn warm(&self, _: &Principal, _: Subject, _: Lsn) -> Result<pages::ShardResidency> {
        Ok(pages::ShardResidency::default())
    }

    async fn mirror(
        &self,
        _: &Principal,
        _: TenantId,
        _: Shard,
        _: Vec<TimelineId>,
        _: Option<ImageId>,
    ) -> Result<pages::ShardResidency> {
        Ok(pages::ShardResidency::default())
    }

    async fn residency(
        &self,
        _: &Principal,
        _: TenantId,
        _: Shard,
    ) -> Result<pages::ShardResidency> {
        Ok(pages::ShardResidency::default())
    }

    async fn save_last_copies(&self, _: &Principal) -> Result<pages::LastCopies> {
        Ok(pages::LastCopies::Unknown)
    }

    async fn end_residency(&self, _: &Principal, _: TenantId, _: Shard) -> Result<()> {
        Ok(())
    }

    async fn load_profile(
        &self,
        _: &Principal,
        _: Subject,
        _: TimelineId,
    ) -> Result<Option<bytes::Bytes>> {
        Ok(None)
    }

    async fn store_profile(
        &self,
        _: &Principal,
        _: Subject,
        _: TimelineId,
        _: bytes::Bytes,
    ) -> Result<()> {
        Ok(())
    }

    async fn forget(&self, _: &Principal, _: TenantId, _: Option<TimelineId>) -> Result<()> {
        Ok(())
    }
}

struct Rig {
    client: PageClient,
    servers: Vec<Arc<Scripted>>,
    names: Vec<NodeName>,
    _directory: tempfile::TempDir,
}

fn rig(moods: &[Mood], shard_count: u8) -> Rig {
    let directory = tempfile::tempdir().unwrap();
    let secrets = ClusterSecrets::generate(&[]).unwrap();
    let start = |role, name: &str| {
        let options = NodeOptions::on_loopback(name.parse().unwrap(), directory.path().join(name));
        Node::start(role, options, secrets.of(role)).unwrap()
    };
    let dialer = start(Role::Controller, "caller").dialer().clone();
    let (mut servers, mut names) = (Vec::new(), Vec::new());
    for (number, &mood) in moods.iter().enumerate() {
        let node = start(Role::PageServer, &format!("server-{number}"));
        let entry = NodeEntry { role: Role::PageServer, address: node.address().to_owned() };
        dialer.directory().learn([(node.name(), entry)]);
        let mood = watch::Sender::new(mood);
        let server = Arc::new(Scripted { mood, shard_count, reads: 0.into(), probes: 0.into() });
        names.push(node.name());
        servers.push(server.clone());
        tokio::spawn(
            async move { node.serve(move |peer| pages::serve(peer, server.clone())).await },
        );
    }
    let lineage = Arc::new(Lineage {
        tenant: TenantId(1),
        shard_count,
        timeline: TimelineSpec { id: TIMELINE, start: Lsn::ZERO, membership: None },
        ancestors: Vec::new(),
        image: ImageId(1),
        postgres: PostgresVersion::V15,
    });
    let routes = vec![names.clone(); shard_count.into()];
    let client = PageClient::for_node(Servers::new(dialer), lineage, routes);
    Rig { client, servers, names, _directory: directory }
}

fn block(block: u32) -> Key {
    Key { block, ..Key::MIN }
}

async fn read_one(client: PageClient) -> Result<()> {
    let page = client.get(block(7), AT).await?;
    assert_eq!(page.value.unwrap(), format!("{} at {AT}", block(7)));
    Ok(())
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let waited = tokio::time::timeout(Duration::from_secs(60), async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    waited.await.expect("the condition never held");
}

#[tokio::test]
async fn reads_and_scans_span_shards_and_batches() {
    let rig = rig(&[Mood::Healthy], 4);
    let scattered: Vec<Key> = (0..2000).map(|index| block(index * 7919 % BLOCKS)).collect();
    let pages = rig.client.read(&scattered, AT).await.unwrap();
    assert!(pages.iter().map(|page| &page.key).eq(&scattered));

    assert_eq!(rig.client.changes(Lsn(1), AT).await.unwrap().keys.ranges().len(), 3);

    for limit in [1, 1024, 1025, 5000, usize::MAX] {
        let found = rig.client.scan(block(5)..=Key::MAX, AT, limit).await.unwrap();
        assert!(
            found.iter().map(|(key, _)| *key).eq((5..BLOCKS).map(block).take(limit)),
            "{limit}"
        );
    }
}

#[tokio::test]
async fn a_failing_owner_is_left_and_later_returned_to() {
    let failing = [ErrorKind::Unavailable, ErrorKind::Busy, ErrorKind::Damaged].map(Mood::Failing);
    let moods = [Mood::Frozen, Mood::Stuck, Mood::Confused].into_iter().chain(failing);
    futures::future::join_all(moods.map(async |mood| {
        let rig = rig(&[mood, Mood::Healthy], 1);
        read_one(rig.client.clone()).await.unwrap();

        rig.servers[0].mood.send_replace(Mood::Healthy);
        eventually(async || {
            let before = rig.servers[1].reads.load(SeqCst);
            read_one(rig.client.clone()).await.unwrap();
            rig.servers[1].reads.load(SeqCst) == before
        })
        .await;
    }))
    .await;
}

#[tokio::test]
async fn a_stand_in_spares_the_owner_until_it_fails() {
    let rig = rig(&[Mood::Healthy, Mood::Healthy], 1);
    rig.client.begin_with(&[Some(rig.names[1])]);
    rig.client.set_routes(vec![rig.names.clone()]);
    read_one(rig.client.clone()).await.unwrap();
    assert_eq!(rig.servers[1].reads.load(SeqCst), 1);
    rig.servers[1].mood.send_replace(Mood::Failing(ErrorKind::Unavailable));
    read_one(rig.client.clone()).await.unwrap();
}

#[tokio::test]
async fn a_stand_in_need_not_be_in_the_route() {
    let rig = rig(&[Mood::Healthy, Mood::Healthy], 1);
    let client = rig.client.beside(&rig.names[1..]);
    client.set_routes(vec![vec![rig.names[0]]]);
    client.begin_with(&[Some(rig.names[1])]);
    read_one(client.clone()).await.unwrap();
    assert!(rig.servers[1].reads.load(SeqCst) == 1 && client.is_near());
    rig.servers[1].mood.send_replace(Mood::Failing(ErrorKind::Unavailable));
    read_one(client.clone()).await.unwrap();
    assert!(!client.is_near());
}

#[tokio::test]
async fn an_owner_that_is_ingesting_is_waited_for() {
    let rig = rig(&[Mood::Ingesting, Mood::Healthy], 1);
    let read = tokio::spawn(read_one(rig.client.clone()));
    eventually(async || read.is_finished() || rig.servers[0].probes.load(SeqCst) > 12).await;
    rig.servers[0].mood.send_replace(Mood::Healthy);
    read.await.unwrap().unwrap();
    assert_eq!(rig.servers[1].reads.load(SeqCst), 0);
}

#[tokio::test]
async fn a_waiting_read_follows_new_routes() {
    let rig = rig(&[Mood::Frozen, Mood::Healthy], 1);
    rig.client.set_routes(vec![vec![rig.names[0]]]);
    let read = tokio::spawn(read_one(rig.client.clone()));
    eventually(async || rig.servers[0].reads.load(SeqCst) > 0).await;
    rig.client.set_routes(vec![vec![rig.names[1]]]);
    read.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_read_outlasts_an_outage_of_every_server() {
    let rig = rig(&[Mood::Failing(ErrorKind::Unavailable), Mood::Frozen], 1);
    let hasty = read_one(rig.client.with_deadline(Duration::from_millis(100))).await;
    assert_eq!(hasty.unwrap_err().kind(), ErrorKind::Unavailable);

    let before = rig.servers[0].reads.load(SeqCst);
    let read = tokio::spawn(read_one(rig.client.clone()));
    eventually(async || rig.servers[0].reads.load(SeqCst) > before + 3).await;
    rig.servers[0].mood.send_replace(Mood::Healthy);
    read.await.unwrap().unwrap();
}

#[tokio::test]
async fn errors_that_no_server_can_mend_reach_the_caller() {
    let [not_kept, damaged, down] =
        [ErrorKind::NotKept, ErrorKind::Damaged, ErrorKind::Unavailable].map(Mood::Failing);
    for (moods, kind) in [
        ([not_kept, Mood::Frozen], ErrorKind::NotKept),
        ([damaged, down], ErrorKind::Damaged),
        ([Mood::Confused; 2], ErrorKind::Internal),
    ] {
        assert_eq!(read_one(rig(&moods, 1).client).await.unwrap_err().kind(), kind);
    }
}

#[tokio::test]
async fn no_error_of_one_server_is_final_while_another_can_answer() {
    use ErrorKind::{Denied, Invalid, NotFound, NotKept};
    for kind in [Denied, Invalid, NotFound, NotKept] {
        read_one(rig(&[Mood::Failing(kind), Mood::Healthy], 1).client).await.unwrap();
        let refusal = read_one(rig(&[Mood::Failing(kind); 3], 1).client).await.unwrap_err();
        assert_eq!(refusal.kind(), kind);
    }
    let rig = rig(&[Denied, ErrorKind::Unavailable].map(Mood::Failing), 1);
    let read = tokio::spawn(read_one(rig.client.clone()));
    eventually(async || read.is_finished() || rig.servers[1].reads.load(SeqCst) > 3).await;
    rig.servers[1].mood.send_replace(Mood::Healthy);
    read.await.unwrap().unwrap();
}

#[tokio::test]
async fn no_error_of_one_server_is_final_while_another_is_only_busy() {
    use ErrorKind::{Busy, Damaged, Invalid, NotFound, NotKept};
    for kind in [Damaged, Invalid, NotFound, NotKept] {
        let rig = rig(&[kind, Busy].map(Mood::Failing), 1);
        let read = tokio::spawn(read_one(rig.client.clone()));
        eventually(async || read.is_finished() || rig.servers[1].reads.load(SeqCst) > 3).await;
        rig.servers[1].mood.send_replace(Mood::Healthy);
        read.await.unwrap().unwrap();
    }
    let seconded = rig(&[NotKept, Busy, NotKept].map(Mood::Failing), 1);
    assert_eq!(read_one(seconded.client).await.unwrap_err().kind(), NotKept);
}

#[tokio::test]
async fn no_refusal_of_one_server_is_final_while_another_is_unavailable() {
    use ErrorKind::{Invalid, NotFound, NotKept, Unavailable};
    for kind in [Invalid, NotFound, NotKept] {
        let rig = rig(&[kind, Unavailable].map(Mood::Failing), 1);
        let read = tokio::spawn(read_one(rig.client.clone()));
        eventually(async || read.is_finished() || rig.servers[1].reads.load(SeqCst) > 3).await;
        rig.servers[1].mood.send_replace(Mood::Healthy);
        read.await.unwrap().unwrap();
    }
}
