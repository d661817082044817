//! Finds the tables of a fork whose statistics may quote values that the fork no longer has.

use silt_base::{Lsn, Result};
use silt_postgres::tally::name_tables;

use super::{Reports, gaps};
use crate::rows::{Branch, Timeline};

impl Reports {
    /// By the OIDs of database and table, those in which the fork has overwritten or removed rows up to
    /// `head`. `None` if the WAL does not tell.
    pub async fn overwritten_tables(
        &self,
        fork: &Branch,
        timeline: &Timeline,
        head: Lsn,
    ) -> Result<Option<Vec<(u32, u32)>>> {
        let start = fork.forked_at.min(timeline.start);
        if head <= start {
            return Ok(Some(Vec::new()));
        }
        let pages = self.history.pages(timeline).await?;
        let count = Box::pin(self.count(timeline, &pages, start..head)).await?;
        let named = Box::pin(name_tables(&pages, timeline.tenant.postgres, &count.tally)).await?;
        let is_complete = gaps(&count, &named).is_empty();
        Ok(is_complete.then(|| named.overwritten.into_iter().collect()))
    }
}
