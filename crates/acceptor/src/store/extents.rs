//! Where in the journal one timeline's log lies.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_base::Lsn;

use crate::journal::Span;

/// Appends that lie this close together share an extent. A reader then passes over other
/// timelines' entries, but the list grows with the bytes held and not with the commits.
const SHARED_SPAN_BYTES_MAX: u32 = 64 << 10;

/// A stretch of log, all of which is in the timeline's entries within `span`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub log: Range<Lsn>,
    pub span: Span,
}

impl Extent {
    pub fn log_bytes(&self) -> u64 {
        self.log.end.since(self.log.start)
    }
}

/// Extents that are not empty, ascend and leave no gap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extents {
    list: VecDeque<Extent>,
    /// Cleared by a cut or a rewrite, so that no span holds two versions of one position.
    #[serde(skip)]
    last_may_grow: bool,
}

impl Extents {
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// From the first extent's start to the last one's end.
    pub fn covered(&self) -> Option<Range<Lsn>> {
        Some(self.list.front()?.log.start..self.list.back()?.log.end)
    }

    /// The extents that hold log at or after `position`.
    pub fn from(&self, position: Lsn) -> impl Iterator<Item = &Extent> {
        self.list.range(self.list.partition_point(|extent| extent.log.end <= position)..)
    }

    pub fn append(&mut self, new: Extent) {
        assert!(!new.log.is_empty(), "an extent holds some WAL");
        let may_grow = std::mem::replace(&mut self.last_may_grow, true);
        if let Some(last) = self.list.back_mut() {
            assert_eq!(last.log.end, new.log.start, "log is appended at its end");
            if may_grow && last.span.start.segment == new.span.start.segment {
                let length = new.span.start.offset + new.span.length - last.span.start.offset;
                if length <= SHARED_SPAN_BYTES_MAX {
                    (last.log.end, last.span.length) = (new.log.end, length);
                    return;
                }
            }
        }
        self.list.push_back(new);
    }

    /// Forgets all log outside `held`.
    pub fn keep(&mut self, held: Range<Lsn>) {
        let count = self.list.len();
        let is_outside = |extent: &mut Extent| clip(&extent.log, &held).is_empty();
        while self.list.pop_front_if(is_outside).is_some() {}
        self.last_may_grow &= self.list.back().is_some_and(|last| last.log.end <= held.end);
        while self.list.pop_back_if(is_outside).is_some() {}
        if let Some(first) = self.list.front_mut() {
            first.log.start = first.log.start.max(held.start);
        }
        if let Some(last) = self.list.back_mut() {
            last.log.end = last.log.end.min(held.end);
        }
        if self.list.len() < count {
            self.list.shrink_to(2 * self.list.len());
        }
    }

    /// Reads `new.log`, as far as it is held, from `new.span` from now on.
    pub fn replace(&mut self, new: Extent) {
        let Some(covered) = self.covered() else { return };
        let log = clip(&new.log, &covered);
        if log.is_empty() {
            return;
        }
        let mut after = self.clone();
        after.keep(log.end..Lsn::MAX);
        self.keep(Lsn::ZERO..log.start);
        self.list.push_back(Extent { log, ..new });
        self.list.append(&mut after.list);
        self.last_may_grow = false;
        assert_eq!(self.covered(), Some(covered), "a rewrite neither adds nor drops WAL");
    }
}

pub fn clip(range: &Range<Lsn>, to: &Range<Lsn>) -> Range<Lsn> {
    range.start.max(to.start)..range.end.min(to.end)
}
