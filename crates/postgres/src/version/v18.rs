//! What PostgreSQL 18 changed.

use silt_base::MajorVersion;

use super::{Formats, Package, v17};

pub const FORMATS: Formats = Formats {
    major: MajorVersion(18),
    control_version: 1800,
    catalog_version: 202_506_291,
    control_has_char_signedness: true,
    // `relallfrozen` comes before it.
    pg_class_relkind_at: 119,
    wal_magic: 0xD118,
    stats_item_bytes: 16,
    btree_vacuum_clears_cycle_id: true,
    // The host fetches pages beside the query already, on the hints that only `sync` gives. Workers
    // would add three processes and a hand-off, and `io_uring` would pass the library by.
    pinned_settings: &[("summarize_wal", "off"), ("io_method", "sync")],
    initdb_without_checksums: &["--no-data-checksums"],
    package: Package {
        release: "18.6.0",
        sha256: [
            "e25217097466f049d4b577b4e980f2ef5fbc6fb0a71f7260a2ef5ca247af0477",
            "3ebed8ab6f48450e1af1c991273dd438d559f692a38fad765f75ce52ca44c398",
        ],
        pgvector_in: Some("pginstall18"),
    },
    ..v17::FORMATS
};
