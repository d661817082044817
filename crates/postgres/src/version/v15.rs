//! PostgreSQL 15, the oldest. It states every format.

use silt_base::MajorVersion;

use super::{Formats, Package, Pruning};

pub const FORMATS: Formats = Formats {
    major: MajorVersion(15),

    control_version: 1300,
    catalog_version: 202_209_061,
    control_has_char_signedness: false,
    relation_map_bytes: 512,
    two_phase_name_has_epoch: false,
    pg_class_relkind_at: 115,
    directories: &[],

    wal_magic: 0xD110,
    checkpoints_log_wal_level: false,
    slru_pageno_bytes: 4,
    stats_item_bytes: 12,

    pruning: Pruning::FreezeByTuple,
    has_is_catalog_rel: false,
    hash_squeeze_skips_idle_page: false,
    btree_vacuum_clears_cycle_id: false,
    logs_bloom_init_fork: true,

    pinned_settings: &[],
    app_privileges: "",
    initdb_without_checksums: &[],
    package: Package {
        release: "15.19.0",
        sha256: [
            "5da4fb3c7b21e5d922d92a894b3b17838caf66b825e76e06bbcddd2ca985e658",
            "d2e4dd91135c2242e69dc4e47b24d003a5c9c88e58a444f2da40207b42dc91a8",
        ],
        pgvector_in: None,
    },
};
