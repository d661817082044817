//! The catalog of a cluster on one machine: a redb file, and a thread that commits in groups.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use rustix::fs::{Advice, fadvise};
use silt_base::{Context, Error, Result};
use tokio::sync::{mpsc, oneshot};

use crate::{Commit, Entry, Revision, SNAPSHOT_PAGE, abandoned};

const ENTRIES: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("entries");
const LAST_REVISION: TableDefinition<(), u64> = TableDefinition::new("last_revision");

const CACHE_BYTES: usize = 64 << 20;
const WAITING_MAX: usize = 4096;
const GROUP_MAX: usize = 512;
/// Opening walks the whole file, so a disk that stays full must not cause that for each commit.
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

type Waiting = (Commit, oneshot::Sender<Result<bool>>);

/// The database and its file. After an I/O error redb refuses all further work, until it is opened
/// again and has rolled back to its last durable commit.
struct Store {
    path: PathBuf,
    /// `Err` while it is closed because the last attempt to open it failed.
    database: RwLock<Result<Database>>,
    /// When it was last opened again, and the I/O error that has come since, if any.
    recovery: Mutex<(Option<Instant>, Option<Error>)>,
}

impl Store {
    fn with<T>(&self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> Result<T> {
        self.recover();
        let database = self.database.read();
        let outcome = work(database.as_ref().map_err(Error::clone)?).map_err(failed);
        drop(database);
        if let Some(error) = outcome.as_ref().err().filter(|error| error.is_retryable()) {
            self.recovery.lock().1.get_or_insert_with(|| error.clone());
        }
        outcome
    }

    fn recover(&self) {
        let (reopened_at, failure) = &mut *self.recovery.lock();
        let is_due = || reopened_at.is_none_or(|time| time.elapsed() >= REOPEN_INTERVAL);
        let Some(error) = failure.take_if(|_| is_due()) else { return };
        tracing::error!(%error, "opening the catalog again after an I/O error");
        let mut database = self.database.write();
        // The old handle holds the file's lock.
        *database = Err(error);
        *database = discard_unsynced(&self.path).and_then(|()| open_database(&self.path));
        (*reopened_at, *failure) = (Some(Instant::now()), database.as_ref().err().cloned());
    }
}

/// Walking the file at each start spares each commit the second flush of redb's quick repair, and
/// turns damage into a clear error.
fn open_database(path: &Path) -> Result<Database> {
    let mut builder = Database::builder();
    let database =
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path);
    database.map_err(failed).context(format_args!("open {}", path.display()))
}

/// After a failed flush, the kernel may cache pages that the disk never got. A commit that is only
/// there must not be seen.
fn discard_unsynced(path: &Path) -> Result<()> {
    let file = File::open(path).map_err(failed)?;
    file.sync_all().map_err(failed)?;
    fadvise(&file, 0, None, Advice::DontNeed).map_err(|error| failed(std::io::Error::from(error)))
}

pub struct Embedded {
    store: Arc<Store>,
    /// Taken only on drop.
    writer: Option<(mpsc::Sender<Waiting>, JoinHandle<()>)>,
}

impl Embedded {
    pub fn open(path: &Path) -> Result<Self> {
        // The last process to use the file may have ended with a failed flush.
        if path.try_exists()? {
            discard_unsynced(path)?;
        }
        let embedded = Self::start(open_database(path)?, path)?;
        if let Some(directory) = std::path::absolute(path)?.parent() {
            File::open(directory)?.sync_all()?;
        }
        Ok(embedded)
    }

    /// It meets no I/O error, so it needs no path to be opened again.
    pub fn in_memory() -> Result<Self> {
        let mut builder = Database::builder();
        let database =
            builder.set_cache_size(CACHE_BYTES).create_with_backend(InMemoryBackend::new());
        Self::start(database.map_err(failed)?, Path::new(""))
    }

    fn start(database: Database, path: &Path) -> Result<Self> {
        // Creates the tables, so that no read has to allow for their absence.
        write_group(&database, &[]).map_err(failed)?;
        let database = RwLock::new(Ok(database));
        let store = Arc::new(Store { path: path.into(), database, recovery: Mutex::default() });
        let (sender, receiver) = mpsc::channel(WAITING_MAX);
        let shared = store.clone();
        let thread = std::thread::Builder::new().name("catalog".into());
        let thread = thread.spawn(move || write_until_closed(&shared, receiver))?;
        Ok(Self { store, writer: Some((sender, thread)) })
    }

    pub fn get(&self, key: &str) -> Result<Option<Entry>> {
        self.store.with(|database| {
            let entries = database.begin_read()?.open_table(ENTRIES)?;
            Ok(entries.get(key)?.map(|stored| entry(key, stored.value())))
        })
    }

    pub fn range(&self, prefix: &str, start: &str, limit: usize) -> Result<Vec<Entry>> {
        self.store.with(|database| {
            let entries = database.begin_read()?.open_table(ENTRIES)?;
            let mut found = Vec::new();
            for pair in entries.range(start..)?.take(limit) {
                let (key, stored) = pair?;
                if !key.value().starts_with(prefix) {
                    break;
                }
                found.push(entry(key.value(), stored.value()));
            }
            Ok(found)
        })
    }

    pub async fn snapshot(&self, pages: mpsc::Sender<Vec<Entry>>) -> Result<()> {
        let store = self.store.clone();
        let send_all = move |database: &Database| {
            let entries = database.begin_read()?.open_table(ENTRIES)?;
            let mut page = Vec::new();
            for pair in entries.iter()? {
                let (key, stored) = pair?;
                page.push(entry(key.value(), stored.value()));
                if page.len() == SNAPSHOT_PAGE
                    && let Err(unread) = pages.blocking_send(std::mem::take(&mut page))
                {
                    return Ok(Err(unread));
                }
            }
            Ok(pages.blocking_send(page))
        };
        let sent = tokio::task::spawn_blocking(move || store.with(send_all));
        sent.await.map_err(Error::internal)??.map_err(abandoned)
    }

    pub async fn commit(&self, commit: Commit) -> Result<bool> {
        let (sender, _) = self.writer.as_ref().expect("it is taken only on drop");
        let (reply, outcome) = oneshot::channel();
        sender
            .try_send((commit, reply))
            .map_err(|_| Error::busy("too many changes wait for the catalog; retry later"))?;
        outcome.await.map_err(|_| Error::unavailable("the catalog has stopped"))?
    }
}

/// Waits for the writer, so that the file can be opened again at once.
impl Drop for Embedded {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            thread.join().ok();
        }
    }
}

/// All that arrives during one flush shares the next.
fn write_until_closed(store: &Store, mut receiver: mpsc::Receiver<Waiting>) {
    let mut group = Vec::new();
    while receiver.blocking_recv_many(&mut group, GROUP_MAX) > 0 {
        let outcomes = store.with(|database| write_group(database, &group));
        if let Err(error) = &outcomes {
            tracing::error!(%error, "a catalog write failed");
        }
        for (index, (_, reply)) in group.drain(..).enumerate() {
            reply.send(outcomes.as_ref().map(|all| all[index]).map_err(Error::clone)).ok();
        }
    }
}

/// Applies each commit whose checks hold after those before it, and says which did.
fn write_group(database: &Database, group: &[Waiting]) -> Result<Vec<bool>, redb::Error> {
    let transaction = database.begin_write()?;
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut last_revision = transaction.open_table(LAST_REVISION)?;
    let mut revision = last_revision.get(())?.map_or(0, |stored| stored.value());
    let mut outcomes = Vec::with_capacity(group.len());
    for (commit, _) in group {
        let holds = checks_hold(&entries, commit)?;
        outcomes.push(holds);
        if !holds {
            continue;
        }
        revision += 1;
        for (key, value) in &commit.writes {
            match value {
                Some(value) => entries.insert(key.as_str(), (revision, value.as_slice()))?,
                None => entries.remove(key.as_str())?,
            };
        }
    }
    last_revision.insert((), revision)?;
    drop((entries, last_revision));
    if group.is_empty() || outcomes.contains(&true) {
        transaction.commit()?;
    }
    Ok(outcomes)
}

fn checks_hold(
    entries: &impl ReadableTable<&'static str, (u64, &'static [u8])>,
    commit: &Commit,
) -> Result<bool, redb::Error> {
    for (key, expected) in &commit.checks {
        let revision = entries.get(key.as_str())?.map(|stored| Revision(stored.value().0));
        if revision != expected.as_ref().map(|entry| entry.revision) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn entry(key: &str, (revision, value): (u64, &[u8])) -> Entry {
    Entry { key: key.to_owned(), value: value.to_vec(), revision: Revision(revision) }
}

fn failed(error: impl Into<redb::Error>) -> Error {
    match error.into() {
        redb::Error::Corrupted(detail) => Error::damaged(format_args!("the catalog: {detail}")),
        error @ (redb::Error::Io(_) | redb::Error::PreviousIo) => {
            Error::unavailable(format_args!("the catalog's disk: {error}"))
        }
        redb::Error::DatabaseAlreadyOpen => {
            Error::conflict("another process has the catalog open: a controller, or a restore")
        }
        error => Error::internal(format_args!("the catalog: {error}")),
    }
}
