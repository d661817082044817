//! What records tell of free space. Postgres does not log its free-space maps.

use silt_base::{PostgresVersion, Result};

use crate::reader::Reader;
use crate::redo::heap::Pruning;
use crate::wal::operation::{btree, heap, heap2};
use crate::wal::record::{Block, Manager, Record};
use crate::{Fork, PageId};

/// The block of an update's old version, when that is not where the new version goes.
const OLD_VERSION_BLOCK: u8 = 1;

#[derive(Clone, Copy, Debug)]
pub enum FreeSpaceChange {
    /// A vacuum removed rows from a table's page.
    Freed { page: PageId, rows: u16 },
    /// Rows were put on a page that Postgres had looked for.
    Taken { page: PageId, rows: u16 },
    /// A whole page of a B-tree fell out of use, or came back into it.
    Recyclable { page: PageId, is_free: bool },
}

impl FreeSpaceChange {
    pub fn decode(record: &Record) -> Result<Option<Self>> {
        let main = &mut Reader::new(record.main);
        let operation = match record.manager {
            Manager::Btree => record.operation,
            _ => record.operation & heap::MASK,
        };
        if (record.manager, operation) == (Manager::Btree, btree::REUSE_PAGE) {
            let page = main.relation_file()?.page(Fork::Main, main.u32()?);
            return Ok(record
                .blocks
                .is_empty()
                .then_some(Self::Recyclable { page, is_free: false }));
        }
        // A record that wrote the map itself as well would write one key twice.
        let is_usual = record.blocks.iter().all(|block| block.page.fork != Fork::FreeSpace);
        let first = record.block(0).filter(|block| is_usual && block.page.fork == Fork::Main);
        let Some(&Block { page, data, .. }) = first else {
            return Ok(None);
        };
        Ok(Some(match (record.manager, operation) {
            (Manager::Heap, heap::INSERT) => Self::Taken { page, rows: 1 },
            (Manager::Heap, heap::UPDATE) if record.block(OLD_VERSION_BLOCK).is_some() => {
                Self::Taken { page, rows: 1 }
            }
            (Manager::Heap2, heap2::INSERT_MANY) => {
                Self::Taken { page, rows: main.skip(2)?.u16()? }
            }
            (Manager::Heap2, heap2::VACUUM) if record.version < PostgresVersion::V17 => {
                Self::Freed { page, rows: main.u16()? }
            }
            // An image of the page leaves no data. A table without indexes has only the first pass.
            (Manager::Heap2, heap2::PRUNE_VACUUM_SCAN | heap2::PRUNE_VACUUM_CLEANUP)
                if record.version >= PostgresVersion::V17 && !data.is_empty() =>
            {
                let rows = Pruning::read(main, Reader::new(data))?.unused_count();
                return Ok((rows > 0).then_some(Self::Freed { page, rows }));
            }
            (Manager::Btree, btree::UNLINK | btree::UNLINK_WITH_META) => {
                Self::Recyclable { page, is_free: true }
            }
            _ => return Ok(None),
        }))
    }
}
