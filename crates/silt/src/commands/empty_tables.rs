//! Tells which unlogged tables a fork has empty.

use std::io::Write;

use silt_api::Branch;

use super::logs::printable;

/// `--json` shows all of them.
const NAMES_MAX: usize = 10;

/// Writes to standard error, since scripts read a URL from standard output.
pub fn warn(fork: &Branch) {
    if !fork.lost_unlogged_rows {
        return;
    }
    let tables = &fork.empty_unlogged_tables;
    let shown = tables.iter().take(NAMES_MAX);
    let mut names =
        Vec::from_iter(shown.map(|it| format!("{}.{}.{}", it.database, it.schema, it.name)));
    if tables.len() > NAMES_MAX {
        names.push(format!("and {} more", tables.len() - NAMES_MAX));
    }
    let outcome = match names.is_empty() {
        true => "unlogged tables may arrive empty".to_owned(),
        false => format!("these unlogged tables arrive empty: {}", printable(&names.join(", "))),
    };
    let cause = "the source had changed an unlogged table or sequence since its last clean stop";
    let _ = writeln!(std::io::stderr(), "warning: {cause}, so {outcome}");
}
