//! Stores what a compute's host has saved at a clean stop, and whether it still counts.

use bytes::Bytes;
use silt_base::{Lsn, Value};

use super::Output;
use super::files::Files;
use crate::state::{CleanStop, SinceStop};
use crate::wal::effect::{StopRecord, UNLOGGED_FORKS};

/// Applies the record that ends at `end`.
pub fn apply(record: &StopRecord, end: Lsn, files: &mut Files, output: &mut Output) {
    let item = |epoch, since| CleanStop { epoch, end, since };
    match *record {
        StopRecord::Page { relation, fork, block, ref image } => {
            let key = relation.page(fork, block).key();
            output.write(key, Value::Image(Bytes::copy_from_slice(&image.0[..])));
            files.map_pages.remove(&key);
        }
        StopRecord::Relation { relation, blocks, epoch } => {
            for (fork, blocks) in UNLOGGED_FORKS.into_iter().zip(blocks) {
                files.resize(relation, fork, blocks, output);
            }
            output.image(relation.epoch_key(), &epoch.0.to_le_bytes());
        }
        StopRecord::Marker { epoch } => output.item(&item(epoch, None)),
        StopRecord::Resumed { epoch } => output.item(&item(epoch, Some(SinceStop::Unchanged))),
        StopRecord::Emptied => output.item(&item(Lsn::ZERO, Some(SinceStop::Emptied))),
        StopRecord::Changed => output.item(&item(Lsn::ZERO, Some(SinceStop::Changed))),
    }
}
