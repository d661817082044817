//! Postgres's numbers for the types of record. Those of the rarer kinds of index matter only to
//! replay, and are in its modules.

pub mod xlog {
    pub const MASK: u8 = 0xF0;
    pub const SHUTDOWN_CHECKPOINT: u8 = 0x00;
    pub const ONLINE_CHECKPOINT: u8 = 0x10;
    pub const NOTHING: u8 = 0x20;
    pub const NEXT_OID: u8 = 0x30;
    pub const SWITCH: u8 = 0x40;
    pub const BACKUP_END: u8 = 0x50;
    pub const PARAMETERS: u8 = 0x60;
    pub const RESTORE_POINT: u8 = 0x70;
    pub const FULL_PAGE_WRITES: u8 = 0x80;
    pub const HINT_IMAGE: u8 = 0xA0;
    pub const IMAGE: u8 = 0xB0;
    /// Silt's own. Postgres does not use this number.
    pub const CLEAN_STOP: u8 = 0xC0;
    /// From 17 on.
    pub const CHECKPOINT_REDO: u8 = 0xE0;
}

pub mod transaction {
    pub const MASK: u8 = 0x70;
    pub const HAS_FLAGS: u8 = 0x80;
    pub const COMMIT: u8 = 0x00;
    pub const PREPARE: u8 = 0x10;
    pub const ABORT: u8 = 0x20;
    pub const COMMIT_PREPARED: u8 = 0x30;
    pub const ABORT_PREPARED: u8 = 0x40;
    pub const ASSIGNMENT: u8 = 0x50;
    pub const INVALIDATIONS: u8 = 0x60;
}

pub mod storage {
    pub const CREATE: u8 = 0x10;
    pub const TRUNCATE: u8 = 0x20;
}

/// Of transaction outcomes and of commit times alike.
pub mod status {
    pub const ZERO_PAGE: u8 = 0x00;
    pub const TRUNCATE: u8 = 0x10;
}

pub mod multi {
    pub const ZERO_OFFSETS: u8 = 0x00;
    pub const ZERO_MEMBERS: u8 = 0x10;
    pub const CREATE: u8 = 0x20;
    pub const TRUNCATE: u8 = 0x30;
}

pub mod database {
    pub const COPY: u8 = 0x00;
    pub const CREATE: u8 = 0x10;
    pub const DROP: u8 = 0x20;
}

pub mod tablespace {
    pub const CREATE: u8 = 0x00;
    pub const DROP: u8 = 0x10;
}

pub mod relation_map {
    pub const UPDATE: u8 = 0x00;
}

pub mod standby {
    pub const LOCK: u8 = 0x00;
    pub const RUNNING_TRANSACTIONS: u8 = 0x10;
}

pub mod heap {
    pub const MASK: u8 = 0x70;
    /// Set on top of the type, in both managers, when the record puts the first rows on a page.
    pub const INITIALIZES_PAGE: u8 = 0x80;
    pub const INSERT: u8 = 0x00;
    pub const DELETE: u8 = 0x10;
    pub const UPDATE: u8 = 0x20;
    pub const LOGICAL_TRUNCATE: u8 = 0x30;
    pub const HOT_UPDATE: u8 = 0x40;
    pub const CONFIRM: u8 = 0x50;
    pub const LOCK: u8 = 0x60;
    pub const OVERWRITE: u8 = 0x70;
}

pub mod heap2 {
    pub const LOGICAL_REWRITE: u8 = 0x00;
    /// These three are those of 15 and 16.
    pub const PRUNE: u8 = 0x10;
    pub const VACUUM: u8 = 0x20;
    pub const FREEZE: u8 = 0x30;
    /// From 17 on, their numbers only say who wrote an `xl_heap_prune`.
    pub const PRUNE_ON_ACCESS: u8 = 0x10;
    pub const PRUNE_VACUUM_SCAN: u8 = 0x20;
    pub const PRUNE_VACUUM_CLEANUP: u8 = 0x30;
    pub const MARK_VISIBLE: u8 = 0x40;
    pub const INSERT_MANY: u8 = 0x50;
    pub const LOCK_SUCCESSOR: u8 = 0x60;
    pub const LOGICAL_COMMAND_ID: u8 = 0x70;
}

pub mod btree {
    pub const INSERT_LEAF: u8 = 0x00;
    pub const INSERT_UPPER: u8 = 0x10;
    pub const INSERT_WITH_META: u8 = 0x20;
    pub const SPLIT_NEW_ON_LEFT: u8 = 0x30;
    pub const SPLIT_NEW_ON_RIGHT: u8 = 0x40;
    pub const INSERT_IN_POSTING: u8 = 0x50;
    pub const DEDUPLICATE: u8 = 0x60;
    pub const DELETE: u8 = 0x70;
    pub const UNLINK: u8 = 0x80;
    pub const UNLINK_WITH_META: u8 = 0x90;
    pub const NEW_ROOT: u8 = 0xA0;
    pub const MARK_HALF_DEAD: u8 = 0xB0;
    pub const VACUUM: u8 = 0xC0;
    pub const REUSE_PAGE: u8 = 0xD0;
    pub const UPDATE_META: u8 = 0xE0;
}

pub mod origin {
    pub const SET: u8 = 0x00;
    pub const DROP: u8 = 0x10;
}
