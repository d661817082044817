//! What PostgreSQL 17 changed.
//!
//! From 17.11 on, a heap record also names the visibility map's page whose bits it clears, under
//! the same magic. `redo/visibility.rs` takes both forms, whatever the version.

use silt_base::MajorVersion;

use super::{Formats, Package, Pruning, v16};

pub const FORMATS: Formats = Formats {
    major: MajorVersion(17),
    control_version: 1700,
    catalog_version: 202_406_281,
    two_phase_name_has_epoch: true,
    directories: &["pg_wal/summaries"],
    wal_magic: 0xD116,
    checkpoints_log_wal_level: true,
    slru_pageno_bytes: 8,
    pruning: Pruning::Combined,
    hash_squeeze_skips_idle_page: true,
    // The summarizer would read back WAL, which a compute does not keep.
    pinned_settings: &[("summarize_wal", "off")],
    package: Package {
        release: "17.11.0",
        sha256: [
            "a222525752d64f8788693f559f736d6de130cc973f28c99badffff69e2cf2224",
            "f3885e7489405eb1c583c5da8d818e9ef69a418c64b58d71a4478202365b248f",
        ],
        pgvector_in: None,
    },
    ..v16::FORMATS
};
