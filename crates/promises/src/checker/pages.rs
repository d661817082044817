//! Checks single pages, and that no position is refused while it is in its history window.

use std::collections::HashMap;
use std::time::Duration;

use super::chains::Chains;
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], chains: &Chains, verdict: &mut Verdict) {
    let mut checksums = HashMap::new();
    for &Event { span, ref operation } in events {
        match *operation {
            Operation::Page(ref page) => {
                let positions = chains.get(page.write).and_then(|write| write.positions());
                let is_written = positions.map(|positions| page.at >= positions.changed);
                let first = *checksums.entry((page.write, page.at)).or_insert(page.checksum);
                let holds = Some(page.holds_write) == is_written
                    && page.stamp <= page.at
                    && page.checksum == first;
                let complaint = format_args!("{page:?} of {positions:?}, first read as {first}");
                verdict.expect(Promise::ExactReads, holds, span, complaint);
            }
            Operation::NotKept { write } => {
                let Some(write) = chains.get(write) else { continue };
                let window =
                    Duration::from_secs(chains.tenant(write.commit.branch).history_seconds);
                let age = Duration::from_micros(span.end - write.span.start);
                // One clock may have stamped the commit early, and another judged it late.
                let holds = age + 2 * SKEW_MAX >= window;
                let complaint = format_args!("refused after {age:?}: {:?}", write.commit);
                verdict.expect(Promise::HistoryIsKept, holds, span, complaint);
            }
            _ => {}
        }
    }
}
