//! What `silt branch` and `silt tenant` both print about deletions.

use std::fmt::Display;

use silt_api::{Deleted, Deletion};
use silt_base::Result;

use crate::output::{Output, table, time};

/// `kind` is the group of commands: `branch` or `tenant`.
pub fn show_deletion(
    output: Output,
    kind: &str,
    name: &impl Display,
    outcome: Deletion,
) -> Result<()> {
    let way_back =
        |end| format!(" `silt {kind} undelete {name}` brings it back until {}.", time(end));
    let way_back = outcome.purge_at.map(way_back).unwrap_or_default();
    let loss = loss_note(outcome.lost_unlogged_rows);
    output.show(&outcome, format_args!("Deleted {name}.{way_back}{loss}"))
}

/// What a command adds if the state that it keeps is that of a crash.
pub fn loss_note(has_lost_unlogged_rows: bool) -> &'static str {
    match has_lost_unlogged_rows {
        true => " A compute could not stop cleanly, so any unlogged tables there are empty.",
        false => "",
    }
}

pub fn deleted_table(deleted: &[Deleted]) -> String {
    let row =
        |it: &Deleted| [it.name.clone(), it.id.clone(), time(it.deleted_at), time(it.purge_at)];
    table(["NAME", "ID", "DELETED", "KEPT UNTIL"], deleted.iter().map(row))
}
