//! Puts what a scrub has found in an operator's words.

#[cfg(test)]
mod tests;

use silt_layers::{PrematureImages, Scrub};
use silt_postgres::key;
use silt_wire::protocol::pages::ScrubReport;

pub(crate) fn report_of(found: Scrub) -> ScrubReport {
    let Scrub { layers, bytes, mut problems, premature, reaches } = found;
    problems.extend(premature.into_iter().map(describe));
    ScrubReport { objects: layers, bytes, problems, reaches }
}

fn describe(PrematureImages { first, count, were_misread }: PrematureImages) -> String {
    let effect = match were_misread {
        true => "it gave wrong pages for them, so rebuild that index, or check that table's rows",
        false => "it gave no wrong page for them, and they are read rightly now",
    };
    let first = key::describe(first);
    format!("an earlier release stored premature pages ({count}, from {first} on): {effect}")
}
