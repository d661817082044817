//! How much of each column a copy has let through, so that a refresh can tell that it is stricter.
//!
//! It is kept in the copy itself, and so follows `main` through restores and undeletes. As a large
//! object of the database `postgres` it is in no dump of a schema.

use std::collections::BTreeMap;

use postgres_protocol::escape::escape_literal;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use super::{Masking, Treatment};
use crate::connection::Server;
use crate::plan::Plan;
use crate::printable;

/// Postgres gives out no OID this low.
const RECORD: u32 = 16_383;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Exposure {
    Hidden,
    Hashed,
    Kept,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Unmasked,
    /// By table and column.
    Masked(BTreeMap<String, BTreeMap<String, Exposure>>),
}

impl Treatment {
    fn exposure(&self) -> Exposure {
        match self {
            Self::Keep => Exposure::Kept,
            Self::Hash(_) => Exposure::Hashed,
            Self::Null | Self::Value(_) => Exposure::Hidden,
        }
    }
}

impl Masking {
    /// Empty if the table is left out.
    fn exposures(&self, table: u32) -> BTreeMap<String, Exposure> {
        let decisions = self.tables.get(&table).into_iter().flat_map(|it| it.values());
        decisions.map(|it| (it.quoted.clone(), it.treatment.exposure())).collect()
    }
}

impl Plan {
    /// `None` if nothing is masked.
    fn exposures(&self) -> Option<BTreeMap<String, BTreeMap<String, Exposure>>> {
        let masking = self.masking.as_ref()?;
        let roots = self.snapshot.relations.iter().filter(|it| it.is_table() && it.root == it.oid);
        Some(roots.map(|it| (it.name.clone(), masking.exposures(it.oid))).collect())
    }

    pub(crate) async fn record_exposure(&self, branch: &Server) -> Result<()> {
        let record = self.exposures().map_or(Record::Unmasked, Record::Masked);
        let record = escape_literal(&serde_json::to_string(&record).map_err(Error::internal)?);
        let store = format!("SELECT lo_from_bytea({RECORD}, convert_to({record}, 'UTF8'))");
        branch.with("dbname", "postgres").connect(&store).await.map(drop)
    }

    /// The columns and tables of which `earlier` has more than this plan lets through. `None` if that
    /// branch has tables, and does not say how they were masked.
    pub async fn stricter_than(&self, earlier: &Server) -> Result<Option<Vec<String>>> {
        #[derive(Deserialize)]
        struct Stored {
            record: Record,
        }
        let Some(tables) = self.exposures() else { return Ok(Some(Vec::new())) };
        let read = format!(
            "SELECT convert_from(lo_get(oid), 'UTF8')::json AS record
            FROM pg_largeobject_metadata WHERE oid = {RECORD}"
        );
        let session = earlier.with("dbname", "postgres").connect("SET ROLE NONE").await?;
        let Some(Stored { record }) = session.rows(&read).await?.pop() else {
            let any = "SELECT FROM pg_class WHERE oid >= 16384 LIMIT 1";
            let tables: Vec<serde::de::IgnoredAny> = earlier.connect("").await?.rows(any).await?;
            return Ok(tables.is_empty().then(Vec::new));
        };
        let mut stricter = Vec::new();
        for (table, now) in &tables {
            let before = match &record {
                Record::Unmasked if now.is_empty() => &[("*".into(), Exposure::Kept)].into(),
                Record::Unmasked => &now.keys().map(|it| (it.clone(), Exposure::Kept)).collect(),
                Record::Masked(before) => &before.get(table).cloned().unwrap_or_default(),
            };
            let is_stricter = |(column, before): &(&String, &Exposure)| match now.get(*column) {
                Some(now) => now < *before,
                // Otherwise the source has dropped the column.
                None => now.is_empty() && **before > Exposure::Hidden,
            };
            let columns = BTreeMap::iter(before).filter(is_stricter);
            stricter.extend(columns.map(|(column, _)| printable(&format!("{table}.{column}"))));
        }
        Ok(Some(stricter))
    }
}
