//! Postgres's numbers for the kinds of record that matter outside the replay of pages.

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
}

pub mod heap {
    pub const MASK: u8 = 0x70;
    pub const INSERT: u8 = 0x00;
    pub const UPDATE: u8 = 0x20;
    pub const TRUNCATE: u8 = 0x30;
    pub const IN_PLACE: u8 = 0x70;
}

pub mod heap2 {
    pub const REWRITE: u8 = 0x00;
    pub const VACUUM: u8 = 0x20;
    pub const MULTI_INSERT: u8 = 0x50;
}

pub mod btree {
    pub const UNLINK: u8 = 0x80;
    pub const UNLINK_WITH_META: u8 = 0x90;
    pub const REUSE: u8 = 0xD0;
}
