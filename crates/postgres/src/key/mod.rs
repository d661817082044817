//! Where each part of a data directory is kept in storage.
//!
//! | Kind | Space | Object | Part | Block | Value |
//! |---|---|---|---|---|---|
//! | striped | database | relation | fork | block | a page |
//! | striped | database | relation | 4 | a stripe's first | the shape of a copied BRIN index's range map |
//! | free space | database | relation | fork | block | a page of a free-space map |
//! | size | database | relation | fork | | the fork's length in blocks |
//! | size | database | relation | 4 | | the epoch in which an unlogged relation was last saved |
//! | status | | area | | page | a page of transaction status |
//! | state | | item | | | counters, settings, the last record, commit times, running transactions, the last clean stop |
//! | tablespace | | tablespace | | | nothing |
//! | database | database | | | | the relation map, if the directory has one |
//! | prepared | | transaction | | | its two-phase file |
//!
//! Only the first kind is spread over shards, and its shard does not depend on the database, so
//! each shard can copy a database by itself. No value lists others: a listing is a range scan.

mod text;

use silt_base::{Key, KeyRange, Result, Shard};

pub use self::text::{describe, parse};
use crate::{Fork, PageId, RelationFile};

pub(crate) const FREE_SPACE: u8 = 1;
pub(crate) const SIZE: u8 = 2;
pub(crate) const STATUS: u8 = 3;
pub(crate) const STATE: u8 = 4;
pub(crate) const TABLESPACE: u8 = 5;
pub(crate) const DATABASE: u8 = 6;
pub(crate) const PREPARED: u8 = 7;

/// The kinds that hold a relation.
pub(crate) const RELATION_KINDS: [u8; 3] = [Key::STRIPED, FREE_SPACE, SIZE];
/// Every tablespace and database.
pub(crate) const DIRECTORIES: KeyRange =
    Key { kind: TABLESPACE, ..Key::MIN }..=Key { kind: DATABASE, ..Key::MAX };

/// One database's directory in one tablespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Database {
    pub tablespace: u32,
    pub id: u32,
}

impl Database {
    pub fn of_key(key: Key) -> Self {
        Self { tablespace: (key.space >> 32) as u32, id: key.space as u32 }
    }

    pub fn space(self) -> u64 {
        u64::from(self.tablespace) << 32 | u64::from(self.id)
    }

    pub fn key(self) -> Key {
        Key { kind: DATABASE, space: self.space(), ..Key::MIN }
    }

    /// This directory's keys of one kind.
    pub fn range(self, kind: u8) -> KeyRange {
        let space = self.space();
        Key { kind, space, ..Key::MIN }..=Key { kind, space, ..Key::MAX }
    }

    pub fn relation(self, number: u32) -> RelationFile {
        RelationFile { tablespace: self.tablespace, database: self.id, number }
    }
}

impl RelationFile {
    pub(crate) fn directory(self) -> Database {
        Database { tablespace: self.tablespace, id: self.database }
    }

    pub(crate) fn page(self, fork: Fork, block: u32) -> PageId {
        PageId { relation: self, fork, block }
    }

    pub(crate) fn size_key(self, fork: Fork) -> Key {
        Key { kind: SIZE, ..self.page(fork, 0).key() }
    }

    /// It follows the sizes, so that a listing finds it. Its part is that of no fork.
    pub(crate) fn epoch_key(self) -> Key {
        Key { part: Fork::ALL.len() as u8, ..self.size_key(Fork::Main) }
    }

    /// A key on the shard that holds `stripe` of this relation. Its part is that of no fork.
    pub(crate) fn brin_shape_key(self, stripe: u32) -> Key {
        let page = self.page(Fork::Main, stripe * Shard::STRIPE_BLOCKS);
        Key { part: Fork::ALL.len() as u8, ..page.key() }
    }

    /// This relation's keys of one kind.
    pub(crate) fn range(self, kind: u8) -> KeyRange {
        let first = Key { kind, ..self.page(Fork::Main, 0).key() };
        first..=Key { part: u8::MAX, block: u32::MAX, ..first }
    }
}

impl PageId {
    /// A free-space map stays on shard zero, where ingest can keep its levels in step.
    pub fn key(self) -> Key {
        Key {
            kind: if self.fork == Fork::FreeSpace { FREE_SPACE } else { Key::STRIPED },
            space: self.relation.directory().space(),
            object: self.relation.number,
            part: self.fork as u8,
            block: self.block,
        }
    }

    /// The page that `key` names. For a size, the fork's first page.
    pub(crate) fn of_key(key: Key) -> Result<Self> {
        let fork = Fork::from_number(key.part.into())?;
        Ok(Database::of_key(key).relation(key.object).page(fork, key.block))
    }

    /// This page and the rest of its fork.
    pub(crate) fn onwards(self) -> KeyRange {
        self.key()..=Key { block: u32::MAX, ..self.key() }
    }
}

pub(crate) fn tablespace(id: u32) -> Key {
    Key { kind: TABLESPACE, object: id, ..Key::MIN }
}

/// A tablespace's keys of one kind, in all databases.
pub(crate) fn tablespace_range(tablespace: u32, kind: u8) -> KeyRange {
    let (first, last) = (Database { tablespace, id: 0 }, Database { tablespace, id: u32::MAX });
    *first.range(kind).start()..=*last.range(kind).end()
}

pub(crate) fn prepared(xid: u32) -> Key {
    Key { kind: PREPARED, object: xid, ..Key::MIN }
}
