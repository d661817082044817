//! Follows changes to `pg_class`, to know which table each new file belongs to.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use silt_base::{Lsn, PostgresVersion, Result};

use super::{Oid, Relation};
use crate::RelationFile;
use crate::catalog::{OID, PG_CLASS, RELFILENODE, RELNAMESPACE, mapped_file, name_in};
use crate::format::Format;
use crate::page::Field;
use crate::reader::Reader;
use crate::wal::effect::FileEffect;
use crate::wal::record::Record;

/// What is needed of a row of `pg_class`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    pub oid: u32,
    pub name: String,
    pub namespace: u32,
    /// Zero if it has none, or if the relation map names it.
    pub file: u32,
    /// A table or a view of a user's that is not temporary.
    pub is_reported: bool,
    /// The table into whose new file this one is a copy, or zero.
    pub rewritten: u32,
}

impl Class {
    pub fn read(columns: &[u8], version: PostgresVersion) -> Option<Self> {
        /// How far `relrewrite` is behind `relkind`. `relpersistence` comes just before that.
        const RELREWRITE_AFTER: usize = 13;
        let kind_at = usize::from(Format::of(version).relkind.offset());
        let (oid, persistence) = (OID.read(columns).ok()?, *columns.get(kind_at - 1)?);
        Some(Self {
            oid,
            name: name_in(columns)?,
            namespace: RELNAMESPACE.read(columns).ok()?,
            file: RELFILENODE.read(columns).ok()?,
            is_reported: oid >= RelationFile::FIRST_USER_NUMBER
                && persistence != b't'
                && b"rpmvf".contains(columns.get(kind_at)?),
            rewritten: Field::<u32>::at(kind_at + RELREWRITE_AFTER).read(columns).ok()?,
        })
    }

    /// The row that an insert adds, with its slot.
    fn inserted_by(record: &Record) -> Result<(u16, Option<Self>)> {
        /// The record leaves out this much of a tuple's header, but for two masks and the length.
        const FIXED_HEADER_BYTES: usize = 23;
        let mut data = Reader::new(record.block(0).map_or(&[], |it| it.data));
        let header_bytes = usize::from(data.skip(4)?.u8()?);
        let columns = data.skip(header_bytes.saturating_sub(FIXED_HEADER_BYTES))?.rest();
        Ok((Reader::new(record.main).u16()?, Self::read(columns, record.version)))
    }
}

/// A file by its database and its number. Postgres gives out no number twice in a short time.
pub type FileNumber = (u32, u32);
/// A place in `pg_class`: the file, a block and a slot.
type Place = (RelationFile, u32, u16);

/// What a change to `pg_class` means.
pub enum ClassChange {
    Created(Oid, Class),
    /// The table is getting a new file, with a copy of its rows.
    Rewrite(Relation),
    /// The relation has a new, empty file.
    Truncation(Relation),
}

/// In these maps, `None` is a relation that is not reported, such as an index.
pub struct Classes {
    start: Lsn,
    /// For each database in which that is not the first one.
    pg_class_files: HashMap<u32, u32>,
    new_files: HashMap<FileNumber, Option<Relation>>,
    /// What was last put in each place, if its relation is known.
    rows: HashMap<Place, Option<Relation>>,
    /// By transaction, the file that it has just made, and whether it has copied pages into that.
    unclaimed: HashMap<u32, (FileNumber, bool)>,
    /// The files that a transaction made before it had an id. Only a row that names one can claim it, and
    /// the library sees to it that a table's next file is never among them.
    anonymous: HashSet<FileNumber>,
    /// By transaction, the file into which it is rewriting a table.
    rewrites: HashMap<u32, FileNumber>,
}

pub fn number_of(file: RelationFile) -> FileNumber {
    (file.database, file.number)
}

impl Classes {
    /// `relation_maps` has each database's, as of `start`.
    pub fn new<'a>(start: Lsn, relation_maps: impl Iterator<Item = (u32, &'a [u8])>) -> Self {
        let (pg_class_files, new_files, rows, unclaimed, anonymous, rewrites) = Default::default();
        let mut classes =
            Self { start, pg_class_files, new_files, rows, unclaimed, anonymous, rewrites };
        relation_maps.for_each(|(database, map)| classes.note_map(database, map));
        classes
    }

    pub fn entries(&self) -> usize {
        let files = self.new_files.len() + self.unclaimed.len() + self.anonymous.len();
        files + self.rows.len() + self.rewrites.len()
    }

    fn note_map(&mut self, database: u32, map: &[u8]) {
        match mapped_file(map, PG_CLASS) {
            Some(PG_CLASS) | None => self.pg_class_files.remove(&database),
            Some(number) => self.pg_class_files.insert(database, number),
        };
    }

    pub fn is_pg_class(&self, file: RelationFile) -> bool {
        file.number == self.pg_class_files.get(&file.database).copied().unwrap_or(PG_CLASS)
    }

    /// Whose rows `xid` changes in `file`. `None` if they are not reported, or are a rewrite's copies.
    pub fn owner(&self, file: RelationFile, xid: u32) -> Option<Relation> {
        let (database, number) = number_of(file);
        match self.new_files.get(&(database, number)) {
            None => Some(Relation::File { database, number, at: self.start }),
            Some(_) if self.rewrites.get(&xid) == Some(&(database, number)) => None,
            Some(owner) => *owner,
        }
    }

    pub fn note_file_effect(&mut self, xid: u32, effect: &FileEffect) {
        match *effect {
            FileEffect::CreateFork(file, crate::Fork::Main) if xid == 0 => {
                self.anonymous.insert(number_of(file));
            }
            FileEffect::CreateFork(file, crate::Fork::Main) => {
                self.unclaimed.insert(xid, (number_of(file), false));
            }
            FileEffect::RelationMap(database, map) => self.note_map(database.id, map),
            FileEffect::CopyDatabase { from, to } => {
                let file = self.pg_class_files.get(&from.id).copied();
                self.pg_class_files.extend(file.map(|file| (to.id, file)));
            }
            _ => {}
        }
    }

    /// A move to another tablespace logs whole pages before it updates the table's row.
    pub fn note_image(&mut self, xid: u32, file: RelationFile) {
        self.unclaimed.entry(xid).and_modify(|it| it.1 |= it.0 == number_of(file));
    }

    pub fn note_insert(
        &mut self,
        record: &Record,
        file: RelationFile,
        block: u32,
    ) -> Option<ClassChange> {
        let (slot, class) = Class::inserted_by(record).ok()?;
        let (class, database) = (class?, file.database);
        let relation = if class.rewritten == 0 { class.oid } else { class.rewritten };
        let oid = Oid { database, relation };
        let owner = class.is_reported.then_some(Relation::Oid(oid));
        let number = (database, class.file);
        self.rows.insert((file, block, slot), owner);
        if self.claim(record.xid, |it| it == number).is_some() || self.anonymous.remove(&number) {
            self.new_files.insert(number, owner);
        }
        if class.rewritten == 0 {
            return owner.map(|_| ClassChange::Created(oid, class));
        }
        self.rewrites.extend(owner.map(|_| (record.xid, number)));
        owner.map(ClassChange::Rewrite)
    }

    /// The record ends at `end`, and puts the new version in `block`.
    pub fn note_update(
        &mut self,
        record: &Record,
        file: RelationFile,
        block: u32,
        end: Lsn,
    ) -> Option<ClassChange> {
        let mut main = Reader::new(record.main);
        let (old_slot, slot) = (main.skip(4).ok()?.u16().ok()?, main.skip(6).ok()?.u16().ok()?);
        let old_block = record.block(1).map_or(block, |it| it.page.block);
        let known = self.rows.get(&(file, old_block, old_slot)).copied();
        let claimed = self.claim(record.xid, |(database, _)| database == file.database);
        let row = Relation::Row { pg_class: file, block, slot, at: end };
        let Some(owner) = known.or(claimed.map(|_| Some(row))) else {
            self.rows.remove(&(file, block, slot));
            return None;
        };
        self.rows.insert((file, block, slot), owner);
        let (number, is_copy) = claimed?;
        self.new_files.insert(number, owner);
        owner.map(if is_copy { ClassChange::Rewrite } else { ClassChange::Truncation })
    }

    /// A rewrite ends by deleting the row of its copy, which by then has the old file.
    pub fn note_delete(&mut self, xid: u32) {
        self.rewrites.remove(&xid);
    }

    fn claim(&mut self, xid: u32, fits: impl Fn(FileNumber) -> bool) -> Option<(FileNumber, bool)> {
        self.unclaimed.get(&xid).filter(|it| fits(it.0))?;
        self.unclaimed.remove(&xid)
    }

    pub fn forget_transaction(&mut self, xid: u32) {
        self.unclaimed.remove(&xid);
        self.rewrites.remove(&xid);
    }

    pub fn forget_file(&mut self, file: RelationFile) {
        self.new_files.remove(&number_of(file));
        self.anonymous.remove(&number_of(file));
    }
}
