//! Reads the table of contents of `pg_dump`'s custom format, which has each object's SQL by itself.
//!
//! The SQL is then sent as it is, so no program here ever interprets it, as `psql` would.

use silt_base::{Error, Result};

const MAGIC: &[u8] = b"PGDMP\x01";
const CUSTOM_FORMAT: u8 = 1;
const SECTION_PRE_DATA: i64 = 2;
const SECTION_POST_DATA: i64 = 4;
/// The minor versions of the format: that of Postgres 15, and the two changes since.
const OLDEST: u8 = 14;
const WITH_COMPRESSION_METHOD: u8 = 15;
const WITH_RELKIND: u8 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Section {
    PreData,
    PostData,
    /// Comments and privileges, which follow their object.
    Neither,
}

/// `pg_dump`'s `TocEntry`.
pub struct Entry {
    pub id: i64,
    pub oid: u32,
    pub name: String,
    /// Such as `TABLE` or `FK CONSTRAINT`.
    pub kind: String,
    pub section: Section,
    pub create: String,
    pub drop: String,
    pub schema: String,
    pub tablespace: String,
    pub access_method: String,
    pub owner: String,
    pub needs: Vec<i64>,
}

impl Entry {
    pub fn description(&self) -> String {
        let place = if self.schema.is_empty() { "" } else { " in " };
        format!("{} {}{place}{}", self.kind.to_lowercase(), self.name, self.schema)
    }
}

pub fn entries(archive: &[u8]) -> Result<Vec<Entry>> {
    let unknown =
        || Error::invalid("pg_dump wrote an unknown format, or a schema that is not UTF-8");
    Reader(archive).entries().ok_or_else(unknown)
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn entries(&mut self) -> Option<Vec<Entry>> {
        self.0 = self.0.strip_prefix(MAGIC)?;
        let &[version @ OLDEST..=WITH_RELKIND, _, 4, offset_bytes, CUSTOM_FORMAT] =
            self.0.split_off(..5)?
        else {
            return None;
        };
        // The compression, and seven numbers for the time.
        self.0.split_off(..if version < WITH_COMPRESSION_METHOD { 5 } else { 1 } + 7 * 5)?;
        let _database_and_versions = [self.text()?, self.text()?, self.text()?];
        let count = self.number()?;
        let entry = |_| {
            let entry = self.entry(version)?;
            self.0.split_off(..1 + usize::from(offset_bytes)).and(Some(entry))
        };
        (0..count).map(entry).collect()
    }

    fn entry(&mut self, version: u8) -> Option<Entry> {
        let (id, _has_data, _catalog) = (self.number()?, self.number()?, self.text()?);
        let (oid, name, kind) = (self.text()?.parse().ok()?, self.text()?, self.text()?);
        let section = match self.number()? {
            SECTION_PRE_DATA => Section::PreData,
            SECTION_POST_DATA => Section::PostData,
            _ => Section::Neither,
        };
        let (create, drop, _copy) = (self.text()?, self.text()?, self.text()?);
        let (schema, tablespace, access_method) = (self.text()?, self.text()?, self.text()?);
        if version >= WITH_RELKIND {
            self.number()?;
        }
        let (owner, _has_oids, mut needs) = (self.text()?, self.text()?, Vec::new());
        while let need = self.text()?
            && !need.is_empty()
        {
            needs.push(need.parse().ok()?);
        }
        Some(Entry {
            id,
            oid,
            name,
            kind,
            section,
            create,
            drop,
            schema,
            tablespace,
            access_method,
            owner,
            needs,
        })
    }

    fn number(&mut self) -> Option<i64> {
        let (is_negative, magnitude) = self.0.split_off(..5)?.split_first()?;
        let magnitude = i64::from(u32::from_le_bytes(magnitude.try_into().ok()?));
        Some(if *is_negative == 0 { magnitude } else { -magnitude })
    }

    /// An absent string, whose length is -1, reads as an empty one.
    fn text(&mut self) -> Option<String> {
        let length = usize::try_from(self.number()?).unwrap_or(0);
        String::from_utf8(self.0.split_off(..length)?.to_vec()).ok()
    }
}
