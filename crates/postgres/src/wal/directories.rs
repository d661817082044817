//! Counts a branch's directories, as ingest will, so that no WAL makes more than a start can load.

use std::collections::BTreeSet;

use silt_base::{Error, Key, Result};

use super::effect::FileEffect;
use crate::key::{self, Database};

/// Only a Postgres that has been broken into gets here: the library refuses a directory long before.
pub const DIRECTORIES_MAX: usize = 1 << 16;

/// The keys of tablespaces, and of each database's directory in each. Never more than
/// [`DIRECTORIES_MAX`], or than the compute began with.
#[derive(Default)]
pub struct Directories(BTreeSet<Key>);

impl Directories {
    pub fn inherit(keys: impl Iterator<Item = Key>) -> Self {
        Self(keys.collect())
    }

    pub fn follow(&mut self, effect: &FileEffect) -> Result<()> {
        match *effect {
            FileEffect::CreateFork(relation, _) => self.add(relation.directory().key())?,
            FileEffect::CreateDatabase(database)
            | FileEffect::CopyDatabase { to: database, .. }
            | FileEffect::RelationMap(database, _) => self.add(database.key())?,
            FileEffect::CreateTablespace(id) => self.add(key::tablespace(id))?,
            FileEffect::DropDatabase { id, tablespaces } => {
                for tablespace in tablespaces.iter().copied().map(u32::from_le_bytes) {
                    self.0.remove(&Database { tablespace, id }.key());
                }
            }
            FileEffect::DropTablespace(id) => {
                self.0
                    .extract_if(key::tablespace_range(id, key::DATABASE), |_| true)
                    .for_each(drop);
                self.0.remove(&key::tablespace(id));
            }
            FileEffect::Truncate(_) => {}
        }
        Ok(())
    }

    fn add(&mut self, key: Key) -> Result<()> {
        let is_full = self.0.len() >= DIRECTORIES_MAX;
        if is_full && !self.0.contains(&key) {
            return Err(Error::invalid(format_args!(
                "a branch has at most {DIRECTORIES_MAX} databases and tablespaces"
            )));
        }
        self.0.insert(key);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Fork;

    fn database(id: u32) -> Database {
        Database { tablespace: 1663, id }
    }

    #[test]
    fn no_record_adds_a_directory_to_a_full_branch_until_one_is_dropped() {
        let all = (0..DIRECTORIES_MAX as u32).map(|id| database(id).key());
        let (mut directories, new) = (Directories::inherit(all), database(u32::MAX));
        for effect in [
            FileEffect::CreateDatabase(new),
            FileEffect::CopyDatabase { from: database(1), to: new },
            FileEffect::RelationMap(new, &[]),
            FileEffect::CreateFork(new.relation(9), Fork::Main),
            FileEffect::CreateTablespace(7),
        ] {
            directories.follow(&effect).unwrap_err();
        }
        directories.follow(&FileEffect::CreateFork(database(1).relation(9), Fork::Main)).unwrap();
        let tablespaces = &[1663_u32.to_le_bytes()];
        directories.follow(&FileEffect::DropDatabase { id: 1, tablespaces }).unwrap();
        directories.follow(&FileEffect::CreateDatabase(new)).unwrap();
        directories.follow(&FileEffect::DropTablespace(1663)).unwrap();
        assert!(directories.0.is_empty());
    }
}
