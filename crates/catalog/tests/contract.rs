//! What the controller relies on, checked on both stores.

use futures::future::join_all;
use silt_base::ErrorKind;
use silt_catalog::{Catalog, EtcdOptions, TRANSACTION_KEYS_MAX};
use silt_testkit::{Etcd, until};
use tempfile::TempDir;

/// A store that a test can stop and open again.
struct Store {
    directory: TempDir,
    etcd: Option<Etcd>,
}

impl Store {
    fn embedded() -> Self {
        Self { directory: TempDir::new().unwrap(), etcd: None }
    }

    fn etcd() -> Self {
        Self { etcd: Some(Etcd::stopped()), ..Self::embedded() }
    }

    async fn open(&mut self) -> Catalog {
        let path = self.directory.path().join("catalog");
        let Some(etcd) = &mut self.etcd else { return Catalog::embedded(&path).unwrap() };
        etcd.restart();
        // Nothing listens at the first endpoint, so every test also shows a failover.
        let endpoints = vec![Etcd::stopped().url().to_owned(), etcd.url().to_owned()];
        let options = EtcdOptions { endpoints, namespace: "test/".into(), tls: None };
        let catalog = Catalog::etcd(options).await.unwrap();
        until("etcd serves", async || catalog.get("ready").await.is_ok()).await;
        catalog
    }
}

#[tokio::test]
async fn a_first_write_gets_past_a_member_that_cannot_be_reached() {
    let etcd = Etcd::start();
    let connect =
        |endpoints| Catalog::etcd(EtcdOptions { endpoints, namespace: "".into(), tls: None });
    let direct = connect(vec![etcd.url().to_owned()]).await.unwrap();
    until("etcd serves", async || direct.get("ready").await.is_ok()).await;
    let endpoints = vec![Etcd::stopped().url().to_owned(), etcd.url().to_owned()];
    put(&connect(endpoints).await.unwrap(), "key", "value").await;
}

#[tokio::test]
async fn catalogs_in_nested_namespaces_see_only_their_own_rows() {
    let etcd = Etcd::start();
    let mut catalogs = Vec::new();
    for namespace in ["prod", "prod2", "prodb/"] {
        let endpoints = vec![etcd.url().to_owned()];
        let options = EtcdOptions { endpoints, namespace: namespace.into(), tls: None };
        let catalog = Catalog::etcd(options).await.unwrap();
        until("etcd serves", async || catalog.get("ready").await.is_ok()).await;
        join_all(["a", "b/z", "c"].map(|key| put(&catalog, key, namespace))).await;
        catalogs.push(catalog);
    }
    for catalog in catalogs {
        assert_eq!(keys(&catalog, "", "", 2).await, ["a", "b/z"]);
        assert_eq!(keys(&catalog, "b/", "", 1).await, ["b/z"]);
        let (sender, mut pages) = tokio::sync::mpsc::channel(10);
        catalog.snapshot(sender).await.unwrap();
        assert!(pages.recv().await.unwrap().iter().map(|it| &it.key).eq(["a", "b/z", "c"]));
    }
}

async fn put(catalog: &Catalog, key: &str, value: &str) {
    let transaction = catalog.begin();
    transaction.put(key.into(), value.into());
    assert!(transaction.commit().await.unwrap());
}

async fn keys(catalog: &Catalog, prefix: &str, after: &str, limit: usize) -> Vec<String> {
    catalog.range(prefix, after, limit).await.unwrap().into_iter().map(|entry| entry.key).collect()
}

async fn ranges_are_ordered_paged_and_bounded(mut store: Store) {
    let catalog = store.open().await;
    for key in ["a", "b/2", "b/1", "b/é", "b/10", "b0", "c"] {
        put(&catalog, key, "").await;
    }
    assert_eq!(keys(&catalog, "b/", "", 9).await, ["b/1", "b/10", "b/2", "b/é"]);
    assert_eq!(keys(&catalog, "b/", "b/1", 2).await, ["b/10", "b/2"]);
    assert_eq!(keys(&catalog, "b/1", "", 9).await, ["b/1", "b/10"]);
    assert_eq!(keys(&catalog, "b/1", "b/1", 9).await, ["b/10"]);
    assert!(keys(&catalog, "b/", "b0", 9).await.is_empty());
    assert!(keys(&catalog, "b/", "", 0).await.is_empty());
}

async fn reads_from_two_moments_are_not_confirmed(mut store: Store) {
    let catalog = store.open().await;
    let transaction = catalog.begin();
    assert_eq!(transaction.get("effect").await.unwrap(), None);
    for key in ["effect", "receipt"] {
        put(&catalog, key, "").await;
    }
    assert!(transaction.get("receipt").await.unwrap().is_some());
    assert!(!transaction.is_confirmed().await.unwrap());
}

async fn a_changed_read_refuses_every_write(mut store: Store) {
    let catalog = store.open().await;
    put(&catalog, "present", "1").await;
    for key in ["present", "absent"] {
        let transaction = catalog.begin();
        let first = transaction.get(key).await.unwrap();
        put(&catalog, key, "1").await;
        assert_eq!(transaction.get(key).await.unwrap(), first);
        transaction.put("effect".into(), Vec::new());
        assert!(!transaction.commit().await.unwrap(), "{key}");
        assert_eq!(catalog.get("effect").await.unwrap(), None);
    }
}

async fn transactions_that_share_only_reads_all_commit(mut store: Store) {
    let catalog = store.open().await;
    put(&catalog, "parent", "").await;
    let fork = async |number| {
        let transaction = catalog.begin();
        transaction.get("parent").await.unwrap();
        transaction.put(format!("child/{number}"), Vec::new());
        transaction.commit().await.unwrap()
    };
    assert_eq!(join_all((0..100).map(fork)).await, [true; 100]);
}

async fn racing_increments_lose_nothing(mut store: Store) {
    let catalog = store.open().await;
    let increment = async |_| loop {
        let transaction = catalog.begin();
        let count = transaction.get("count").await.unwrap().map_or(0, |value| value[0]);
        transaction.put("count".into(), vec![count + 1]);
        if transaction.commit().await.unwrap() {
            break;
        }
    };
    join_all((0..20).map(increment)).await;
    assert_eq!(catalog.get("count").await.unwrap().unwrap().value, [20]);
}

async fn commits_and_revisions_outlive_a_restart(mut store: Store) {
    let catalog = store.open().await;
    put(&catalog, "kept", "value").await;
    put(&catalog, "dropped", "").await;
    let old = catalog.get("dropped").await.unwrap().unwrap().revision;
    let transaction = catalog.begin();
    transaction.delete("dropped".into());
    assert!(transaction.commit().await.unwrap());
    drop((transaction, catalog));

    let catalog = store.open().await;
    assert_eq!(catalog.get("kept").await.unwrap().unwrap().value, b"value");
    assert_eq!(catalog.get("dropped").await.unwrap(), None);
    put(&catalog, "dropped", "").await;
    assert_ne!(catalog.get("dropped").await.unwrap().unwrap().revision, old);
}

async fn the_limit_on_keys_is_exact(mut store: Store) {
    let catalog = store.open().await;
    let write = async |count| {
        let transaction = catalog.begin();
        for number in 0..count {
            transaction.get(&format!("{number}")).await.unwrap();
            transaction.put(format!("{number}"), Vec::new());
        }
        transaction.commit().await.map_err(|error| error.kind())
    };
    assert_eq!(write(TRANSACTION_KEYS_MAX).await, Ok(true));
    assert_eq!(write(TRANSACTION_KEYS_MAX + 1).await, Err(ErrorKind::Invalid));
}

async fn a_snapshot_shows_one_moment_and_holds_up_no_commit(mut store: Store) {
    let catalog = store.open().await;
    let keys = Vec::from_iter((0..16_000).map(|number| format!("{number:05}")));
    for batch in keys.chunks(TRANSACTION_KEYS_MAX) {
        let transaction = catalog.begin();
        batch.iter().for_each(|key| transaction.put(key.clone(), "old".into()));
        assert!(transaction.commit().await.unwrap());
    }
    let (sender, mut pages) = tokio::sync::mpsc::channel(1);
    let read = async {
        let mut entries = Vec::new();
        while let Some(page) = pages.recv().await {
            entries.extend(page);
            put(&catalog, "15999", "new").await;
            put(&catalog, "later", "new").await;
        }
        entries
    };
    let (sent, entries) = tokio::join!(catalog.snapshot(sender), read);
    sent.unwrap();
    assert!(entries.iter().all(|entry| entry.value == b"old"));
    assert!(entries.into_iter().map(|entry| entry.key).eq(keys));
}

macro_rules! on_both_stores {
    ($($test:ident),*) => {$(
        mod $test {
            #[tokio::test]
            async fn embedded() {
                super::$test(super::Store::embedded()).await;
            }

            #[tokio::test]
            async fn etcd() {
                super::$test(super::Store::etcd()).await;
            }
        }
    )*};
}

on_both_stores!(
    ranges_are_ordered_paged_and_bounded,
    a_changed_read_refuses_every_write,
    reads_from_two_moments_are_not_confirmed,
    transactions_that_share_only_reads_all_commit,
    racing_increments_lose_nothing,
    commits_and_revisions_outlive_a_restart,
    the_limit_on_keys_is_exact,
    a_snapshot_shows_one_moment_and_holds_up_no_commit
);

#[tokio::test]
async fn without_etcd_every_call_fails_retryably() {
    let mut store = Store::etcd();
    let catalog = store.open().await;
    store.etcd.as_mut().unwrap().kill();
    assert!(catalog.get("key").await.unwrap_err().is_retryable());
    let transaction = catalog.begin();
    transaction.put("key".into(), Vec::new());
    assert!(transaction.commit().await.unwrap_err().is_retryable());
}

/// Two servers stand in for two members of one etcd, of which the first has a row changed.
#[tokio::test]
async fn a_damaged_row_is_never_served_and_the_next_member_is_asked() {
    let (damaged, intact) = (Etcd::start(), Etcd::start());
    let open = async |members: &[&Etcd]| {
        let endpoints = members.iter().map(|member| member.url().to_owned()).collect();
        Catalog::etcd(EtcdOptions { endpoints, namespace: String::new(), tls: None }).await.unwrap()
    };
    for member in [&damaged, &intact] {
        let catalog = open(&[member]).await;
        until("etcd serves", async || catalog.get("ready").await.is_ok()).await;
        put(&catalog, "row", "right").await;
    }
    put(&open(&[&intact]).await, "other", "keeps their revisions level").await;
    let mut raw = etcd_client::Client::connect([damaged.url()], None).await.unwrap();
    let mut stored = raw.get("row", None).await.unwrap().kvs()[0].value().to_vec();
    stored[0] ^= 1;
    raw.put("row", stored, None).await.unwrap();

    open(&[&damaged]).await.get("row").await.unwrap_err();
    assert_eq!(open(&[&damaged, &intact]).await.get("row").await.unwrap().unwrap().value, b"right");
}

/// After a failed flush the cache has commits that the disk lacks, also for the next process.
#[test]
fn the_embedded_catalog_is_opened_from_the_disk_and_not_from_the_kernels_cache() {
    let read_from_disk = || {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        counts.lines().find(|line| line.starts_with("read_bytes")).map(str::to_owned)
    };
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("catalog");
    // The second time, the code that opens a catalog is in memory too.
    (0..2).for_each(|_| drop(Catalog::embedded(&path).unwrap()));

    // A file system in memory has no disk to read from.
    let (file, before) = (std::fs::File::open(&path).unwrap(), read_from_disk());
    file.sync_all().unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    std::fs::read(&path).unwrap();
    let cached = read_from_disk();
    drop(Catalog::embedded(&path).unwrap());
    assert!(read_from_disk() != cached || cached == before, "it was read from the cache");
}

#[tokio::test]
async fn an_etcd_that_is_filling_drops_its_old_revisions_and_no_row() {
    let mut store = Store::etcd();
    let (catalog, etcd) = (store.open().await, store.etcd.as_ref().unwrap());
    let overwrite = async || {
        for round in 0..20 {
            let transaction = catalog.begin();
            transaction.put("row".into(), vec![round; 100_000]);
            assert!(transaction.commit().await.unwrap());
        }
    };
    let (mut upkeep, began) = (silt_catalog::Upkeep::default(), std::time::Instant::now());
    let mut has_first_revision_after = async |minutes, quota_bytes| {
        overwrite().await;
        // etcd counts a write only once it has moved that from its log to its file.
        let is_counted = async || {
            let space = catalog.tend(&mut Default::default(), quota_bytes, began).await;
            space.unwrap().unwrap().used_bytes > 1_500_000
        };
        until("etcd counts the writes", is_counted).await;
        let now = began + std::time::Duration::from_mins(minutes);
        let space = catalog.tend(&mut upkeep, quota_bytes, now).await.unwrap().unwrap();
        assert_eq!(space.quota_bytes, quota_bytes);
        etcd.control(&["get", "test/row", "--keys-only", "--rev", "2"]).contains("test/row")
    };
    assert!(has_first_revision_after(0, 4 << 20).await);
    assert!(has_first_revision_after(4, 4 << 20).await, "a snapshot may still read at it");
    assert!(has_first_revision_after(6, 1 << 30).await, "there is room");
    assert!(!has_first_revision_after(10, 4 << 20).await);
    etcd.control(&["compact", "80"]);
    assert!(!has_first_revision_after(20, 4 << 20).await, "another's compaction is no failure");
    assert_eq!(catalog.get("row").await.unwrap().unwrap().value, [19; 100_000]);
}
