//! The catalog of a cluster on one machine: a redb file, and a thread that commits in groups.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use silt_base::{Context, Error, Result};
use tokio::sync::{mpsc, oneshot};

use crate::{Commit, Entry, Revision};

const ENTRIES: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("entries");
const LAST_REVISION: TableDefinition<(), u64> = TableDefinition::new("last_revision");

const CACHE_BYTES: usize = 64 << 20;
const WAITING_MAX: usize = 4096;
const GROUP_MAX: usize = 512;

type Waiting = (Commit, oneshot::Sender<Result<bool>>);

pub struct Embedded {
    database: Arc<Database>,
    /// Taken only on drop.
    writer: Option<(mpsc::Sender<Waiting>, JoinHandle<()>)>,
}

impl Embedded {
    pub fn open(path: &Path) -> Result<Self> {
        // Walking the file at each start spares each commit the second flush of redb's quick
        // repair, and turns damage into a clear error.
        let mut builder = Database::builder();
        let database =
            builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path);
        let database = database.map_err(failed).context(format_args!("open {}", path.display()))?;
        // Creates the tables, so that no read has to allow for their absence.
        write_group(&database, &[]).map_err(failed)?;
        if let Some(directory) = std::path::absolute(path)?.parent() {
            File::open(directory)?.sync_all()?;
        }
        let database = Arc::new(database);
        let (sender, receiver) = mpsc::channel(WAITING_MAX);
        let shared = database.clone();
        let thread = std::thread::Builder::new().name("catalog".into());
        let thread = thread.spawn(move || write_until_closed(&shared, receiver))?;
        Ok(Self { database, writer: Some((sender, thread)) })
    }

    pub fn get(&self, key: &str) -> Result<Option<Entry>> {
        let read = || -> Result<_, redb::Error> {
            let entries = self.database.begin_read()?.open_table(ENTRIES)?;
            Ok(entries.get(key)?.map(|stored| entry(key, stored.value())))
        };
        read().map_err(failed)
    }

    pub fn range(&self, prefix: &str, start: &str, limit: usize) -> Result<Vec<Entry>> {
        let read = || -> Result<_, redb::Error> {
            let entries = self.database.begin_read()?.open_table(ENTRIES)?;
            let mut found = Vec::new();
            for pair in entries.range(start..)?.take(limit) {
                let (key, stored) = pair?;
                if !key.value().starts_with(prefix) {
                    break;
                }
                found.push(entry(key.value(), stored.value()));
            }
            Ok(found)
        };
        read().map_err(failed)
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
fn write_until_closed(database: &Database, mut receiver: mpsc::Receiver<Waiting>) {
    let mut group = Vec::new();
    while receiver.blocking_recv_many(&mut group, GROUP_MAX) > 0 {
        let outcomes = write_group(database, &group).map_err(failed);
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
        error => Error::internal(format_args!("the catalog: {error}")),
    }
}
