//! Moves a stored sequence past the values that its writer could hand out without writing WAL.
//!
//! A sequence's `log_cnt` says how many more `nextval` calls need no WAL record. `nextval` and
//! `setval` log it as zero, with `last_value` already moved ahead. But `CREATE DATABASE`,
//! `ALTER SEQUENCE` and `SET LOGGED` log a copy of the tuple as it is in memory. The writer then
//! uses up `log_cnt`, and the page that replay gives is behind values that were committed.
//!
//! Replay cannot move it ahead, since the increment is in `pg_sequence`, which may be on another
//! shard. So whoever hands stored pages to a Postgres passes them through [`Sequences`].

mod catalog;

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use silt_base::{Key, Lsn, Result, planted};

use self::catalog::Increments;
use crate::key::Database;
use crate::page::{Field, Page, header};
use crate::redo::{heap::tuple, sequence};
use crate::{Fork, PageId, Store};

/// `FormData_pg_sequence_data`.
const LAST_VALUE: Field<u64> = Field::at(0);
const LOG_CNT: Field<u64> = Field::at(8);

/// Corrects the sequence pages of one timeline. See the module's description.
pub struct Sequences {
    /// A page that is no newer comes from the tenant's image, where a clean shutdown left it exact.
    image_lsn: Lsn,
    /// Of the database that was asked about last. They hold at any LSN, because Postgres gives a
    /// sequence a new file whenever its increment changes.
    cached: Mutex<Option<(Database, Arc<Increments>)>>,
}

impl Sequences {
    /// `image_lsn` is where the tenant's first timeline begins.
    pub fn new(image_lsn: Lsn) -> Self {
        Self { image_lsn, cached: Mutex::new(None) }
    }

    /// Corrects `pages`, which are the stored values of `keys`. It reads `store` only if one is a
    /// sequence that has had no `nextval` record since it was copied.
    pub async fn skip_unlogged_values(
        &self,
        store: &impl Store,
        at: Lsn,
        keys: &[Key],
        pages: &mut [Option<Bytes>],
    ) -> Result<()> {
        for (key, stored) in keys.iter().zip(pages) {
            let Some(mut page) = stored.as_ref().and_then(|page| self.if_behind(*key, page)) else {
                continue;
            };
            // A file that the catalog does not name is left over from a transaction that failed.
            if let Some(increment) = Box::pin(self.increment(store, at, *key)).await? {
                advance(&mut page, increment)?;
                *stored = Some(Bytes::copy_from_slice(page.bytes()));
            }
        }
        Ok(())
    }

    /// Whether [`Self::skip_unlogged_values`] may change this stored page.
    pub fn is_behind(&self, key: Key, page: &[u8]) -> bool {
        self.if_behind(key, page).is_some()
    }

    fn if_behind(&self, key: Key, bytes: &[u8]) -> Option<Box<Page>> {
        if !is_sequence(key, bytes) || planted::is_on("sequence-log-count") {
            return None;
        }
        let mut page = Box::new(Page::from_bytes(bytes).ok()?);
        let unlogged = LOG_CNT.read(columns(&mut page).ok()?).ok()? as i64;
        (unlogged > 0 && page.get(header::LSN) > self.image_lsn).then_some(page)
    }

    async fn increment(&self, store: &impl Store, at: Lsn, key: Key) -> Result<Option<i64>> {
        let database = Database::of_key(key);
        let cached = self.cached.lock().unwrap().clone().filter(|(of, _)| *of == database);
        if let Some(increment) = cached.and_then(|(_, known)| known.get(&key.object).copied()) {
            return Ok(Some(increment));
        }
        let increments = Arc::new(catalog::read_increments(store, at, database).await?);
        let increment = increments.get(&key.object).copied();
        *self.cached.lock().unwrap() = Some((database, increments));
        Ok(increment)
    }
}

/// Prepares a page that Postgres has written at its shutdown for storage, and returns whether it is
/// a sequence's. Its value is exact. With no `log_cnt` left, the next `nextval` writes WAL, as it does
/// after any restart.
pub fn make_exact(id: PageId, page: &mut Page) -> bool {
    is_sequence(id.key(), page.bytes())
        && columns(page).and_then(|columns| LOG_CNT.write(columns, 0)).is_ok()
}

fn is_sequence(key: Key, page: &[u8]) -> bool {
    (key.kind, key.part, key.block) == (Key::STRIPED, Fork::Main as u8, 0)
        && sequence::is_sequence(page)
}

/// Gives the page what `nextval` would have logged. Postgres never lets `log_cnt` reach past a
/// sequence's bounds, and resets it when they change, so they need no look.
fn advance(page: &mut Page, increment: i64) -> Result<()> {
    let columns = columns(page)?;
    let distance = i128::from(LOG_CNT.read(columns)? as i64) * i128::from(increment);
    LAST_VALUE.update(columns, |last| {
        (i128::from(last as i64) + distance).clamp(i64::MIN.into(), i64::MAX.into()) as u64
    })?;
    LOG_CNT.write(columns, 0)
}

fn columns(page: &mut Page) -> Result<&mut [u8]> {
    tuple::columns(tuple::live(page, 1)?)
}
