//! Tells which of many timelines are awake.

use std::collections::HashSet;

use futures::future::try_join_all;
use silt_base::{Result, TimelineId};

use super::Computes;
use crate::rows::{Compute, Key, Slot};

/// For more timelines it is cheaper to read all slots, of which only running computes have any.
const SINGLE_READS_MAX: usize = 100;

impl Computes {
    /// Those of `timelines` that have a writer, and perhaps others that have one.
    pub async fn with_writers(&self, timelines: &[TimelineId]) -> Result<HashSet<TimelineId>> {
        let computes = if timelines.len() <= SINGLE_READS_MAX {
            try_join_all(timelines.iter().map(|timeline| self.writer(*timeline))).await?
        } else {
            self.rows.all(Key::<Slot>::all()).await?.into_iter().map(|slot| slot.current).collect()
        };
        let writers = computes.into_iter().flatten().filter(Compute::is_writer);
        Ok(writers.map(|writer| writer.timeline.id).collect())
    }
}
