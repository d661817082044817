//! Finds the run in which a committed LSN lies, from any one acceptor that still holds it.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use silt_base::{Lsn, Member, Result, Term};
use silt_consensus::BATCH_BYTES;
use silt_consensus::dates::{Arrival, StampReport, WallTime};

use crate::Log;
use crate::log::CALL_TIMEOUT;

/// How far back a run's start is sought, in turn. Most runs are short, and each stamp costs a read.
const LOOKS_BACK: [u64; 2] = [8 << 10, BATCH_BYTES as u64 - 1];

/// The committed WAL from the last end of a run up to some LSN. It is empty if a run ends there.
pub struct RunPrefix {
    /// A record's end.
    pub start: Lsn,
    pub bytes: Bytes,
    report: StampReport,
    rest_of_quorum: Option<Vec<StampReport>>,
}

impl RunPrefix {
    /// The term that wrote up to `end`, which is within it or at one of its ends.
    pub fn author_of(&self, end: Lsn) -> Term {
        self.report.status.history.term_lsn(end).author
    }

    /// Whether an acceptor remembers that the latest writer has changed an unlogged relation.
    pub fn has_had_unlogged_changes(&self) -> bool {
        let mut reports = self.rest_of_quorum.iter().flatten().chain([&self.report]);
        reports.any(|it| it.status.news.has_had_unlogged_changes())
    }

    /// When the WAL up to such an `end` first reached one of a quorum, by clocks that another had
    /// agreed with. One acceptor alone cannot tell, since it may have lagged.
    pub fn arrival_of(&self, end: Lsn) -> Option<WallTime> {
        let reports = self.rest_of_quorum.as_ref()?.iter().chain([&self.report]);
        let times = reports.filter_map(|StampReport { stamps, status, .. }| {
            match stamps.iter().find(|stamp| stamp.end >= end)?.arrival {
                Arrival::At { time, is_confirmed: true } if end > status.trimmed => Some(time),
                _ => None,
            }
        });
        times.min()
    }
}

impl Log {
    /// Whether some acceptor has WAL of the timeline, and has trimmed none.
    pub async fn is_held_from_start(&self) -> bool {
        let Some(membership) = self.membership() else { return false };
        let mut replies = self.poll_everyone(&membership);
        while let Some(reply) = replies.next().await {
            if reply.is_some_and(|it| (it.status.trimmed..it.status.end).contains(&self.start())) {
                return true;
            }
        }
        false
    }

    /// `None` once a quorum has failed to tell, as when it has trimmed `lsn` or not seen it committed.
    pub async fn run_up_to(&self, lsn: Lsn) -> Option<RunPrefix> {
        let membership = self.membership().filter(|_| lsn < Lsn::MAX)?;
        let ask = async |member| (member, self.find_run(member, lsn).await);
        let (mut asked, mut failed) =
            (FuturesUnordered::from_iter(membership.everyone().map(ask)), Vec::new());
        let (mut told, mut runs) = (Vec::new(), Vec::new());
        let is_quorum = |members: &[Member]| membership.is_quorum(|it| members.contains(it));
        while !is_quorum(&told) && !is_quorum(&failed) {
            match asked.next().await {
                Some((member, Ok(Some(run)))) => {
                    told.push(member);
                    runs.push(run);
                }
                Some((member, _)) => failed.push(member),
                None => break,
            }
        }
        let run = runs.pop()?;
        let rest = is_quorum(&told).then(|| runs.into_iter().map(|it| it.report).collect());
        Some(RunPrefix { rest_of_quorum: rest, ..run })
    }

    async fn find_run(&self, member: Member, lsn: Lsn) -> Result<Option<RunPrefix>> {
        let client = self.client(member.node, CALL_TIMEOUT);
        for look_back in LOOKS_BACK {
            // Stamps end where runs do, but the last is cut at the end of the range.
            let wal = Lsn(lsn.0.saturating_sub(look_back))..lsn + 1;
            let report = client.stamps(member, self.tenant, self.timeline, wal.clone()).await?;
            if report.stamps.is_empty() || report.status.commit < lsn {
                break;
            }
            let ends = report.stamps.iter().map(|stamp| stamp.end).chain([report.status.trimmed]);
            let Some(start) = ends.filter(|end| wal.contains(end)).max() else { continue };
            let length = lsn.since(start) as usize;
            let read =
                || client.read(self.tenant, self.timeline, start, BATCH_BYTES, Default::default());
            let bytes = if length == 0 { Bytes::new() } else { read().await?.bytes };
            return Ok((bytes.len() >= length).then(|| RunPrefix {
                start,
                bytes: bytes.slice(..length),
                report,
                rest_of_quorum: None,
            }));
        }
        Ok(None)
    }
}
