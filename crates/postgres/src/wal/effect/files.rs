//! Records that create, shorten and remove files and directories.

use silt_base::{Error, Result};

use super::unknown;
use crate::format::Format;
use crate::key::Database;
use crate::reader::Reader;
use crate::wal::operation::{database, relation_map, storage, tablespace};
use crate::wal::record::{Manager, Record};
use crate::{Fork, RelationFile};

#[derive(Debug)]
pub enum FileEffect<'a> {
    CreateFork(RelationFile, Fork),
    Truncate(Truncation),
    /// An empty directory, which later records fill page by page.
    CreateDatabase(Database),
    /// A copy of a whole directory, of which the log holds nothing more.
    CopyDatabase {
        from: Database,
        to: Database,
    },
    DropDatabase {
        id: u32,
        tablespaces: &'a [[u8; 4]],
    },
    CreateTablespace(u32),
    DropTablespace(u32),
    RelationMap(Database, &'a [u8]),
}

#[derive(Clone, Copy, Debug)]
pub struct Truncation {
    pub relation: RelationFile,
    /// The new length of the main fork.
    pub blocks: u32,
    flags: u32,
}

impl Truncation {
    pub fn includes(self, fork: Fork) -> bool {
        let flag = match fork {
            Fork::Main => 1,
            Fork::Visibility => 2,
            Fork::FreeSpace => 4,
            Fork::Init => 0,
        };
        self.flags & flag != 0
    }
}

impl<'a> FileEffect<'a> {
    pub fn decode(record: &Record<'a>) -> Result<Self> {
        let main = &mut Reader::new(record.main);
        Ok(match (record.manager, record.operation) {
            (Manager::Storage, storage::CREATE) => {
                Self::CreateFork(main.relation_file()?, Fork::from_number(main.u32()?)?)
            }
            (Manager::Storage, storage::TRUNCATE) => Self::Truncate(Truncation {
                blocks: main.u32()?,
                relation: main.relation_file()?,
                flags: main.u32()?,
            }),
            (Manager::Database, database::CREATE) => Self::CreateDatabase(read_database(main)?),
            (Manager::Database, database::COPY) => {
                let (to, from) = (read_database(main)?, read_database(main)?);
                if to == from {
                    return Err(Error::damaged("a database is copied onto itself"));
                }
                Self::CopyDatabase { from, to }
            }
            (Manager::Database, database::DROP) => {
                Self::DropDatabase { id: main.u32()?, tablespaces: main.counted()? }
            }
            // Wherever it asks to be, a tablespace is kept inside the data directory.
            (Manager::Tablespace, tablespace::CREATE) => Self::CreateTablespace(main.u32()?),
            (Manager::Tablespace, tablespace::DROP) => Self::DropTablespace(main.u32()?),
            (Manager::RelationMap, relation_map::UPDATE) => {
                let database = read_database(main)?;
                let map = main.counted::<1>()?.as_flattened();
                if map.len() != Format::of(record.version).relation_map_bytes {
                    return Err(Error::damaged("a relation map has the wrong length"));
                }
                Self::RelationMap(database, map)
            }
            _ => return Err(unknown(record)),
        })
    }
}

fn read_database(reader: &mut Reader) -> Result<Database> {
    Ok(Database { id: reader.u32()?, tablespace: reader.u32()? })
}
