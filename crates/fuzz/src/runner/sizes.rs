//! A new compute must not find a relation longer than the last one left it.
//!
//! The pages that a vacuum truncates hold no rows, so no query's answer would show that they are
//! back. Sizes cannot be compared with the reference's, whose rows lie elsewhere. A relation may
//! come back shorter, since Postgres does not log a page that it added and never used.

use std::collections::BTreeMap;

use silt_base::{Error, Result};

use super::checks::{DATABASES, IS_UNLOCKED};
use super::pair::Pair;
use crate::schema::CONTROL_DATABASE;

/// A session that ends drops its temporary tables, and dropping a column's default updates
/// `pg_attribute`. So a clean stop may extend that after its size was read.
const MAY_GROW_AT_EXIT: &str = "c.oid = 'pg_attribute'::regclass and exists ( \
    select from pg_attrdef join pg_class t on t.oid = adrelid where t.relpersistence = 't')";

/// The bytes of each logged relation's main fork on Silt, by database and name.
pub struct Sizes(BTreeMap<String, u64>);

impl Sizes {
    pub async fn read(pair: &Pair) -> Result<Self> {
        let query = format!(
            "select relname, case when {IS_UNLOCKED} then pg_relation_size(c.oid) end \
            from pg_class c where relpersistence = 'p' and not ({MAY_GROW_AT_EXIT})"
        );
        let mut sizes = BTreeMap::new();
        for database in pair.connect_to_silt(CONTROL_DATABASE).await?.rows(DATABASES).await? {
            for row in pair.connect_to_silt(&database).await?.rows(&query).await? {
                let (name, bytes) = row.split_once('|').unwrap_or_default();
                sizes.extend(bytes.parse().map(|bytes| (format!("{database}/{name}"), bytes)));
            }
        }
        Ok(Self(sizes))
    }

    /// `pair` must show the state in which these sizes were read.
    pub async fn check(&self, pair: &Pair) -> Result<()> {
        for (name, found) in Self::read(pair).await?.0 {
            if let Some(written) = self.0.get(&name).filter(|&&written| written < found) {
                return Err(Error::damaged(format_args!(
                    "{name} has {found} bytes, but its writer left it with {written}"
                )));
            }
        }
        Ok(())
    }
}
