//! Checks single pages.

use std::collections::HashMap;

use super::chains::Chains;
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], chains: &Chains, verdict: &mut Verdict) {
    let mut checksums = HashMap::new();
    for &Event { span, ref operation } in events {
        let Operation::Page(page) = operation else { continue };
        let positions = chains.get(page.write).and_then(|write| write.positions());
        let is_written = positions.map(|positions| page.at >= positions.changed);
        let first = *checksums.entry((page.write, page.at)).or_insert(page.checksum);
        let holds =
            Some(page.holds_write) == is_written && page.stamp <= page.at && page.checksum == first;
        let complaint = format_args!("{page:?} of {positions:?}, first read as {first}");
        verdict.expect(Promise::ExactReads, holds, span, complaint);
    }
}
