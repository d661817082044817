//! Which writer produced which stretch of a log.

use std::fmt;

use serde::{Deserialize, Serialize};
use silt_base::{Lsn, Term};

use crate::legacy::NoClaim;

/// How advanced a log is. The greater of two reaches holds all that is committed in the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LastLogPosition {
    /// The last term that starts at or before `end`.
    pub term: Term,
    pub end: Lsn,
}

/// A committed position, with the term that wrote the last byte before it. That is zero if unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TermLsn {
    pub position: Lsn,
    pub author: Term,
}

impl From<Lsn> for TermLsn {
    fn from(position: Lsn) -> Self {
        Self { position, author: Term(0) }
    }
}

/// Each term with the position at which it starts. Terms ascend strictly, and starts never fall.
///
/// The list may reach beyond a log's end, because an acceptor stores its writer's whole history
/// before it has the bytes. It may also begin after the log does, because [`Self::continued`]
/// forgets terms that are wholly committed.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TermHistory {
    terms: Vec<(Term, Lsn)>,
    claim: NoClaim,
}

impl TermHistory {
    /// The longest history that an acceptor stores. An honest one has a few terms.
    pub const TERMS_MAX: usize = 4096;

    pub fn term_count(&self) -> usize {
        self.terms.len()
    }

    /// The term of the writer that made this history, or zero if there has been none.
    pub fn term(&self) -> Term {
        self.terms.last().map_or(Term(0), |&(term, _)| term)
    }

    /// Where [`Self::term`] starts.
    pub fn term_start(&self) -> Lsn {
        self.terms.last().map_or(Lsn::ZERO, |&(_, start)| start)
    }

    /// The reach of a log that follows this history as far as `end`.
    pub fn reach(&self, end: Lsn) -> LastLogPosition {
        let last = self.terms.iter().rfind(|&&(_, start)| start <= end);
        LastLogPosition { term: last.map_or(Term(0), |&(term, _)| term), end }
    }

    /// Like [`Self::reach`], but a log that was cut back for sharing no term with this history may
    /// have held commits up to where the history begins.
    pub(crate) fn once_reached(&self, end: Lsn) -> LastLogPosition {
        let forgotten = self.terms.first().map(|&(term, end)| LastLogPosition { term, end });
        forgotten.filter(|forgotten| forgotten.end > end).unwrap_or(self.reach(end))
    }

    /// The history of a writer that wins `term` and continues this log from `end`.
    ///
    /// Terms before the one that wrote the last byte below `commit` are forgotten, which keeps
    /// the list short however many writers come and go. A quorum holds that byte, so an acceptor
    /// that shares no later term holds nothing that is needed. A term that wrote nothing goes too.
    #[must_use]
    pub fn continued(&self, term: Term, end: Lsn, commit: Lsn) -> Self {
        let first = self.terms.iter().rposition(|&(_, start)| start < commit).unwrap_or(0);
        let kept = self.terms[first..].iter().filter(|&&(_, start)| start < end);
        Self { terms: kept.copied().chain([(term, end)]).collect(), claim: NoClaim }
    }

    /// How far a log that follows this history to `end` agrees with the log of `writer`, or
    /// `None` if they share no term.
    pub fn common_end(&self, end: Lsn, writer: &Self) -> Option<Lsn> {
        let mut terms = self.terms.iter().rev();
        terms.find_map(|&(term, _)| Some(writer.end_of(term)?.min(self.end_of(term)?).min(end)))
    }

    /// `position` is committed, and the log of this history's writer contains it.
    pub fn term_lsn(&self, position: Lsn) -> TermLsn {
        let last = self.terms.iter().rfind(|&&(_, start)| start < position);
        TermLsn { position, author: last.map_or(Term(0), |&(term, _)| term) }
    }

    /// How far `term_lsn` proves a log committed that follows this history to `end`. Both it and the
    /// committed log begin as the author's does. What this history has forgotten was committed too.
    pub fn proven_end(&self, end: Lsn, term_lsn: TermLsn) -> Option<Lsn> {
        let forgotten = self.terms.first().map(|&(_, start)| start);
        Some(self.end_of(term_lsn.author).or(forgotten)?.min(term_lsn.position).min(end))
    }

    fn end_of(&self, term: Term) -> Option<Lsn> {
        let index = self.terms.iter().position(|&(listed, _)| listed == term)?;
        Some(self.terms.get(index + 1).map_or(Lsn::MAX, |&(_, start)| start))
    }

    /// Whether a writer could have made this history. Checked on what arrives from the network.
    pub(crate) fn is_well_formed(&self) -> bool {
        self.term_count() <= Self::TERMS_MAX
            && self.term() > Term(0)
            && self.terms.is_sorted_by(|a, b| a.0 < b.0 && a.1 <= b.1)
    }
}

impl fmt::Debug for TermHistory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entries = self.terms.iter().map(|(term, start)| format!("{term}@{}", start.0));
        write!(formatter, "[{}]", entries.collect::<Vec<_>>().join(" "))
    }
}

/// The form in which disks keep a history.
pub(crate) mod without_claim {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{NoClaim, TermHistory};

    pub fn serialize<S: Serializer>(history: &TermHistory, to: S) -> Result<S::Ok, S::Error> {
        history.terms.serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<TermHistory, D::Error> {
        Ok(TermHistory { terms: Vec::deserialize(from)?, claim: NoClaim })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(entries: &[(u64, u64)]) -> TermHistory {
        let terms = entries.iter().map(|&(term, start)| (Term(term), Lsn(start))).collect();
        TermHistory { terms, claim: NoClaim }
    }

    #[test]
    fn a_term_counts_once_the_log_reaches_its_start() {
        let history = history(&[(1, 10), (3, 20), (4, 20), (6, 30)]);
        let terms = [9, 10, 19, 20, 29, 30].map(|end| history.reach(Lsn(end)).term.0);
        assert_eq!(terms, [0, 1, 1, 4, 4, 6]);
    }

    #[test]
    fn logs_agree_until_either_leaves_their_last_shared_term() {
        let mine = history(&[(1, 10), (2, 20)]);
        let common = |end, writer| mine.common_end(Lsn(end), &history(writer)).map(|end| end.0);
        assert_eq!(common(40, &[(1, 10), (3, 30)]), Some(20));
        assert_eq!(common(40, &[(1, 10), (3, 15)]), Some(15));
        assert_eq!(common(12, &[(1, 10), (3, 15)]), Some(12));
        assert_eq!(common(40, &[(2, 20), (3, 50)]), Some(40));
        assert_eq!(common(40, &[(3, 30), (4, 50)]), None);
    }

    #[test]
    fn a_landmark_proves_only_what_its_author_had_in_its_log() {
        let mine = history(&[(1, 10), (2, 20), (5, 30)]);
        let proven = |end, position, committed| {
            let term_lsn = history(committed).term_lsn(Lsn(position));
            mine.proven_end(Lsn(end), term_lsn).map(|end| end.0)
        };
        assert_eq!(proven(40, 25, &[(2, 20), (6, 25)]), Some(25));
        assert_eq!(proven(22, 25, &[(2, 20), (6, 25)]), Some(22));
        assert_eq!(proven(40, 35, &[(2, 20)]), Some(30));
        assert_eq!(proven(40, 25, &[(1, 10), (3, 20)]), Some(10), "a deposed writer's tail");
        assert_eq!(proven(40, 25, &[(5, 30)]), Some(10), "the author is not known");
        let forgetful = history(&[(5, 30), (7, 50)]);
        let term_lsn = mine.term_lsn(Lsn(25));
        assert_eq!(forgetful.proven_end(Lsn(30), term_lsn), Some(Lsn(25)));
    }

    #[test]
    fn a_new_writer_drops_terms_beyond_the_end_and_forgets_committed_ones() {
        let old = history(&[(1, 10), (2, 20), (3, 30), (4, 50)]);
        let continued = |commit| old.continued(Term(5), Lsn(40), Lsn(commit));
        assert_eq!(continued(10), history(&[(1, 10), (2, 20), (3, 30), (5, 40)]));
        assert_eq!(continued(30), history(&[(2, 20), (3, 30), (5, 40)]));
        assert_eq!(continued(31), history(&[(3, 30), (5, 40)]));
        assert_eq!(old.continued(Term(5), Lsn(50), Lsn(50)), history(&[(3, 30), (5, 50)]));
    }
}
