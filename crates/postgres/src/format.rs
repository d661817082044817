//! The numbers in which the formats of Postgres's major versions differ.
//!
//! Where a record has another shape, the module that translates it branches on the record's version.

use silt_base::PostgresVersion;

use crate::page::Field;

#[derive(Clone, Copy)]
pub struct Format {
    /// `XLOG_PAGE_MAGIC`.
    pub wal_magic: u16,
    /// `PG_CONTROL_VERSION` and `CATALOG_VERSION_NO`.
    pub control_version: u32,
    pub catalog_version: u32,
    /// Whether `pg_control` has `default_char_signedness`, just before its nonce.
    pub records_char_signedness: bool,
    /// The size of `RelMapFile`.
    pub relation_map_bytes: usize,
    /// What `isCatalogRel` and its padding add to a record that removes index tuples.
    pub catalog_flag_bytes: usize,
    /// The size of an SLRU's page number in a record.
    pub slru_page_number_bytes: usize,
    /// Whether a file in `pg_twophase` has the epoch of its transaction in its name.
    pub names_prepared_with_epoch: bool,
    /// The size of `xl_xact_stats_item`.
    pub dropped_statistic_bytes: usize,
    /// In a row of `pg_class`.
    pub relkind: Field<u8>,
}

const V15: Format = Format {
    wal_magic: 0xD110,
    control_version: 1300,
    catalog_version: 202_209_061,
    records_char_signedness: false,
    relation_map_bytes: 512,
    catalog_flag_bytes: 0,
    slru_page_number_bytes: 4,
    names_prepared_with_epoch: false,
    dropped_statistic_bytes: 12,
    relkind: Field::at(115),
};

const V16: Format = Format {
    wal_magic: 0xD113,
    catalog_version: 202_307_071,
    relation_map_bytes: 524,
    catalog_flag_bytes: 2,
    ..V15
};

const V17: Format = Format {
    wal_magic: 0xD116,
    control_version: 1700,
    catalog_version: 202_406_281,
    slru_page_number_bytes: 8,
    names_prepared_with_epoch: true,
    ..V16
};

const V18: Format = Format {
    wal_magic: 0xD118,
    control_version: 1800,
    catalog_version: 202_506_291,
    records_char_signedness: true,
    dropped_statistic_bytes: 16,
    relkind: Field::at(119),
    ..V17
};

impl Format {
    pub fn of(version: PostgresVersion) -> &'static Self {
        match version {
            PostgresVersion::V15 => &V15,
            PostgresVersion::V16 => &V16,
            PostgresVersion::V17 => &V17,
            PostgresVersion::V18 => &V18,
        }
    }
}
