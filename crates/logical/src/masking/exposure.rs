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

type Columns = BTreeMap<String, Exposure>;

#[derive(Serialize, Deserialize)]
enum Record {
    Unmasked,
    /// By table and column.
    Masked(BTreeMap<String, Columns>),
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
    fn exposures(&self, table: u32) -> Columns {
        let decisions = self.tables.get(&table).into_iter().flat_map(|it| it.values());
        decisions.map(|it| (it.quoted.clone(), it.treatment.exposure())).collect()
    }
}

impl Plan {
    /// `None` if nothing is masked.
    fn exposures(&self) -> Option<BTreeMap<String, Columns>> {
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
        Ok(Some(record.beyond(&tables)))
    }
}

impl Record {
    /// The columns of which it has more than `tables` let through.
    fn beyond(&self, tables: &BTreeMap<String, Columns>) -> Vec<String> {
        let kept = |(table, now): (&String, &Columns)| {
            let names = now.keys().cloned().chain(now.is_empty().then(|| "*".into()));
            (table.clone(), names.map(|it| (it, Exposure::Kept)).collect())
        };
        let earlier: &BTreeMap<String, Columns> = match self {
            Self::Unmasked => &tables.iter().map(kept).collect(),
            Self::Masked(earlier) => earlier,
        };
        let mut stricter = Vec::new();
        for (table, before) in earlier {
            // A table that has gone may have been renamed, to the new one that is most like it.
            let renamed = || {
                let new = tables.iter().filter(|it| !earlier.contains_key(it.0)).map(|it| it.1);
                let shared =
                    |now: &Columns| now.keys().filter(|it| before.contains_key(*it)).count();
                new.max_by_key(|now| (shared(now), *now == before))
            };
            let Some(now) = tables.get(table).or_else(renamed) else { continue };
            for column in before.keys().filter(|it| is_stricter(it, before, now)) {
                let is_there =
                    tables.contains_key(table) && (now.is_empty() || now.contains_key(column));
                let doubt = if is_there { "" } else { " (if it has a new name)" };
                stricter.push(printable(&format!("{table}.{column}{doubt}")));
            }
        }
        stricter
    }
}

fn is_stricter(column: &str, before: &Columns, now: &Columns) -> bool {
    let exposure = before[column];
    match now.get(column) {
        Some(now) => *now < exposure,
        None if now.is_empty() => exposure > Exposure::Hidden,
        // It was dropped, or is among the new columns.
        None => {
            let only = |one: &Columns, other: &Columns| {
                Vec::from_iter(one.iter().filter(|it| !other.contains_key(it.0)).map(|it| *it.1))
            };
            let as_open = |all: &[Exposure]| all.iter().filter(|it| **it >= exposure).count();
            let (gone, new) = (only(before, now), only(now, before));
            as_open(&new) < as_open(&gone).min(new.len())
        }
    }
}
