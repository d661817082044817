//! Every type of record that names a page, as `pg_waldump` calls it before and from 17.

use silt_postgres::wal::record::Manager::{self, *};
use silt_postgres::wal::record::Record;

/// A manager, and its operation with all flags.
pub type Kind = (Manager, u8);

pub fn kind_of(record: &Record) -> Kind {
    (record.manager, record.operation)
}

pub fn name_of(kind: Kind) -> Option<&'static str> {
    REPLAYED.iter().chain(IMAGES_ONLY).find(|(known, _)| *known == kind).map(|(_, name)| *name)
}

/// The types that say how to change a page.
pub const REPLAYED: &[(Kind, &str)] = &[
    ((Heap2, 0x10), "PRUNE/PRUNE_ON_ACCESS"),
    ((Heap2, 0x20), "VACUUM/PRUNE_VACUUM_SCAN"),
    ((Heap2, 0x30), "FREEZE_PAGE/PRUNE_VACUUM_CLEANUP"),
    ((Heap2, 0x40), "VISIBLE"),
    ((Heap2, 0x50), "MULTI_INSERT"),
    ((Heap2, 0x60), "LOCK_UPDATED"),
    ((Heap2, 0xD0), "MULTI_INSERT+INIT"),
    ((Heap, 0x00), "INSERT"),
    ((Heap, 0x10), "DELETE"),
    ((Heap, 0x20), "UPDATE"),
    ((Heap, 0x40), "HOT_UPDATE"),
    ((Heap, 0x50), "HEAP_CONFIRM"),
    ((Heap, 0x60), "LOCK"),
    ((Heap, 0x70), "INPLACE"),
    ((Heap, 0x80), "INSERT+INIT"),
    ((Heap, 0xA0), "UPDATE+INIT"),
    ((Btree, 0x00), "INSERT_LEAF"),
    ((Btree, 0x10), "INSERT_UPPER"),
    ((Btree, 0x20), "INSERT_META"),
    ((Btree, 0x30), "SPLIT_L"),
    ((Btree, 0x40), "SPLIT_R"),
    ((Btree, 0x50), "INSERT_POST"),
    ((Btree, 0x60), "DEDUP"),
    ((Btree, 0x70), "DELETE"),
    ((Btree, 0x80), "UNLINK_PAGE"),
    ((Btree, 0x90), "UNLINK_PAGE_META"),
    ((Btree, 0xA0), "NEWROOT"),
    ((Btree, 0xB0), "MARK_PAGE_HALFDEAD"),
    ((Btree, 0xC0), "VACUUM"),
    ((Btree, 0xE0), "META_CLEANUP"),
    ((Hash, 0x00), "INIT_META_PAGE"),
    ((Hash, 0x10), "INIT_BITMAP_PAGE"),
    ((Hash, 0x20), "INSERT"),
    ((Hash, 0x30), "ADD_OVFL_PAGE"),
    ((Hash, 0x40), "SPLIT_ALLOCATE_PAGE"),
    ((Hash, 0x60), "SPLIT_COMPLETE"),
    ((Hash, 0x70), "MOVE_PAGE_CONTENTS"),
    ((Hash, 0x80), "SQUEEZE_PAGE"),
    ((Hash, 0x90), "DELETE"),
    ((Hash, 0xA0), "SPLIT_CLEANUP"),
    ((Hash, 0xB0), "UPDATE_META_PAGE"),
    ((Hash, 0xC0), "VACUUM_ONE_PAGE"),
    ((Gin, 0x10), "CREATE_PTREE"),
    ((Gin, 0x20), "INSERT"),
    ((Gin, 0x30), "SPLIT"),
    ((Gin, 0x50), "DELETE_PAGE"),
    ((Gin, 0x60), "UPDATE_META_PAGE"),
    ((Gin, 0x70), "INSERT_LISTPAGE"),
    ((Gin, 0x80), "DELETE_LISTPAGE"),
    ((Gin, 0x90), "VACUUM_DATA_LEAF_PAGE"),
    ((Gist, 0x00), "PAGE_UPDATE"),
    ((Gist, 0x10), "DELETE"),
    ((Gist, 0x30), "PAGE_SPLIT"),
    ((Gist, 0x60), "PAGE_DELETE"),
    ((Sequence, 0x00), "LOG"),
    ((SpGist, 0x10), "ADD_LEAF"),
    ((SpGist, 0x20), "MOVE_LEAFS"),
    ((SpGist, 0x30), "ADD_NODE"),
    ((SpGist, 0x40), "SPLIT_TUPLE"),
    ((SpGist, 0x50), "PICKSPLIT"),
    ((SpGist, 0x60), "VACUUM_LEAF"),
    ((SpGist, 0x70), "VACUUM_ROOT"),
    ((SpGist, 0x80), "VACUUM_REDIRECT"),
    ((Brin, 0x00), "CREATE_INDEX"),
    ((Brin, 0x10), "INSERT"),
    ((Brin, 0x20), "UPDATE"),
    ((Brin, 0x30), "SAMEPAGE_UPDATE"),
    ((Brin, 0x40), "REVMAP_EXTEND"),
    ((Brin, 0x50), "DESUMMARIZE"),
    ((Brin, 0x90), "INSERT+INIT"),
    ((Brin, 0xA0), "UPDATE+INIT"),
    ((Generic, 0x00), "Generic"),
];

/// The types that only ever carry the page itself.
const IMAGES_ONLY: &[(Kind, &str)] = &[
    ((Xlog, 0xA0), "FPI_FOR_HINT"),
    ((Xlog, 0xB0), "FPI"),
    ((Hash, 0x50), "SPLIT_PAGE"),
    ((Gin, 0x40), "VACUUM_PAGE"),
];
