//! Makes up the init fork of an unlogged `bloom` index.
//!
//! From 16 on, `blbuildempty` writes its metapage through generic WAL, which logs nothing for an
//! unlogged relation. So storage, like a standby, has an empty init fork, and after a restart the
//! index could be neither read nor written. Such a fork shows a metapage that every image holds.
//! That has the default signature length, whatever the index's options are: a scan may recheck more
//! rows for it, and finds the same.

use std::collections::BTreeSet;

use bytes::Bytes;
use silt_base::{Key, Lsn, Result};

use crate::catalog::{Catalog, OID, PG_CLASS, RELFILENODE, mapped_file};
use crate::key::Database;
use crate::page::{Field, HEADER_BYTES, PAGE_BYTES, Page, header};
use crate::{Fork, PageId, RelationFile, Store};

/// Where an image keeps the metapage. No tablespace has the OID zero.
pub const METAPAGE: PageId = PageId {
    relation: RelationFile { tablespace: 0, database: 0, number: 0 },
    fork: Fork::Init,
    block: 0,
};

const PG_AM: u32 = 2601;
const AMNAME_AT: usize = 4;
const RELAM: Field<u32> = Field::at(84);
const RELTABLESPACE: Field<u32> = Field::at(92);

/// The keys and values that an image needs for [`METAPAGE`].
pub fn image_entries() -> [(Key, Bytes); 2] {
    // `BloomMetaPageData`, with its `BloomOptions`; and `BloomPageOpaqueData`.
    const MAGICK_NUMBER: Field<u32> = Field::at(HEADER_BYTES);
    const VL_LEN: Field<u32> = Field::at(HEADER_BYTES + 8);
    const BLOOM_LENGTH: Field<u32> = Field::at(HEADER_BYTES + 12);
    const BIT_SIZE_AT: usize = HEADER_BYTES + 16;
    const INDEX_MAX_KEYS: usize = 32;
    const SPECIAL_BYTES: u8 = 8;
    const FLAGS: Field<u16> = Field::at(PAGE_BYTES - 6);
    const BLOOM_PAGE_ID: Field<u16> = Field::at(PAGE_BYTES - 2);
    const BLOOM_META: u16 = 1;
    const OPTIONS_BYTES: u32 = 136;
    const DEFAULT_LENGTH_WORDS: u32 = 5;
    const DEFAULT_BITS: u32 = 2;

    let mut page = Page::empty(SPECIAL_BYTES);
    page.set(header::LOWER, page.get(header::UPPER));
    page.set(MAGICK_NUMBER, 0xDBAC_0DED);
    page.set(VL_LEN, OPTIONS_BYTES << 2);
    page.set(BLOOM_LENGTH, DEFAULT_LENGTH_WORDS);
    for column in 0..INDEX_MAX_KEYS {
        page.set(Field::at(BIT_SIZE_AT + column * size_of::<u32>()), DEFAULT_BITS);
    }
    page.set(FLAGS, BLOOM_META);
    page.set(BLOOM_PAGE_ID, 0xFF83);
    let size = (METAPAGE.relation.size_key(Fork::Init), Bytes::from_static(&[1, 0, 0, 0]));
    [(METAPAGE.key(), Bytes::copy_from_slice(page.bytes())), size]
}

/// The files of the `bloom` indexes of the database whose catalogs are in `home`.
///
/// A database without the extension costs one page of `pg_am`.
pub async fn index_files(
    store: &impl Store,
    at: Lsn,
    home: Database,
) -> Result<BTreeSet<RelationFile>> {
    let mut catalog = Catalog::new(store, at, home);
    let is_bloom = |row: &[u8]| Some(row.get(AMNAME_AT..)?.starts_with(b"bloom\0"));
    // It has its first file, and then some rows, unless it has been rewritten.
    let methods = catalog.scan(PG_AM, is_bloom).await?;
    if !methods.is_empty() && !methods.iter().any(|method| method.value) {
        return Ok(BTreeSet::new());
    }
    let relation_map = store.get(home.key(), at).await?.unwrap_or_default();
    let Some(class_file) = mapped_file(&relation_map, PG_CLASS) else { return Ok(BTreeSet::new()) };
    let describe = |row: &[u8]| {
        let (relam, number) = (RELAM.read(row).ok()?, RELFILENODE.read(row).ok()?);
        let tablespace = Some(RELTABLESPACE.read(row).ok()?).filter(|oid| *oid != 0);
        let directory = Database { tablespace: tablespace.unwrap_or(home.tablespace), ..home };
        let is_wanted = relam >= RelationFile::FIRST_USER_NUMBER || OID.read(row).ok()? == PG_AM;
        is_wanted.then_some((relam, directory.relation(number)))
    };
    let classes = catalog.scan(class_file, describe).await?;
    let own = classes.iter().find(|class| class.oid == PG_AM && class.pending.is_none());
    let Some(own) = own else { return Ok(BTreeSet::new()) };
    let methods = catalog.scan(own.value.1.number, is_bloom).await?;
    let is_wanted = |relam| methods.iter().any(|method| method.value && method.oid == relam);
    let indexes = classes.iter().map(|class| class.value).filter(|(relam, _)| is_wanted(*relam));
    Ok(indexes.map(|(_, file)| file).collect())
}
