//! Turns an LSN into the end of the last whole record at or before it.
//!
//! Acceptors tell that while they hold the WAL. Page servers come second, since they may have to
//! ingest the WAL or fetch from object storage.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Error, Lsn, Result, Shard};
use silt_postgres::wal::last_record_end;
use silt_wire::protocol::pages::Moment;
use tokio::time::timeout;

use super::{History, Point};
use crate::cluster::READ_HEAD_START;
use crate::rows::{Timeline, Transaction};

/// How long acceptors have to answer, before page servers are asked too.
const ACCEPTORS_HEAD_START: Duration = Duration::from_millis(250);

impl History {
    /// Like [`History::resolve`], for an LSN.
    pub(super) async fn point_at_lsn(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        lsn: Lsn,
    ) -> Result<Point> {
        let point_at = |lsn| self.kept_point(transaction, timeline, lsn);
        let named = point_at(lsn).await?;
        // Below the horizon it is pinned, and pins are at the ends of records.
        if lsn <= named.timeline.horizon || lsn == timeline.start {
            return Ok(named);
        }
        let log = self.log(&named.timeline);
        let mut held = pin!(log.run_up_to(lsn));
        let by_ingest = async { point_at(self.ingested_record_end(timeline, lsn).await?).await };
        let run = match timeout(ACCEPTORS_HEAD_START, &mut held).await {
            Ok(Some(run)) => run,
            Ok(None) => return by_ingest.await,
            Err(_) => tokio::select! {
                Some(run) = held => run,
                point = by_ingest => return point,
            },
        };
        let end = last_record_end(timeline.tenant.postgres, &run.bytes, run.start)?;
        let holder = named.timeline.id;
        let mut point = if end == lsn { named } else { point_at(end).await? };
        // A timeline's start lies in its parent's history.
        if point.timeline.id == holder {
            point.author = run.author_of(end);
            point.saved_at = run.arrival_of(end).map(|time| Timestamp(time.0));
            // The writer's host may not have told a controller yet.
            point.may_lack_unlogged_rows |= run.has_had_unlogged_changes();
        }
        Ok(point)
    }

    async fn ingested_record_end(&self, timeline: &Timeline, lsn: Lsn) -> Result<Lsn> {
        let saved = match lsn < timeline.start {
            true => timeline.start,
            false => self.saved_through(timeline, lsn).await?,
        };
        if lsn == saved {
            return Ok(lsn);
        }
        self.locate(timeline, Moment::Position(lsn), saved).await
    }

    /// A saved record's end at or after `position`. It needs no majority if any node knows one.
    async fn saved_through(&self, timeline: &Timeline, position: Lsn) -> Result<Lsn> {
        let uploaded = self.uploads(timeline).await?.shards.into_iter().max();
        if let Some(uploaded) = uploaded.filter(|uploaded| *uploaded >= position) {
            return Ok(uploaded);
        }
        let log = self.log(timeline);
        let known =
            async { log.last_known_saved(position).await.ok().filter(|at| *at >= position) };
        let ingested = async {
            tokio::time::sleep(ACCEPTORS_HEAD_START).await;
            self.ingested(timeline, position).await.ok().filter(|at| *at >= position)
        };
        let head = tokio::select! {
            Some(saved) = known => return Ok(saved),
            Some(saved) = ingested => return Ok(saved),
            head = self.head(timeline), if timeline.check_has_head().is_ok() => head?.position,
            else => self.head(timeline).await?.position,
        };
        if head < position {
            return Err(Error::invalid(format_args!(
                "{position} is beyond the saved log, which goes to {head}"
            )));
        }
        Ok(head)
    }

    /// How far a page server has ingested, preferring one that has reached `wanted`. Page servers
    /// ingest only whole records that are saved.
    async fn ingested(&self, timeline: &Timeline, wanted: Lsn) -> Result<Lsn> {
        let first = Shard { number: 0, count: timeline.tenant.shard_count };
        let ancestry = &self.ancestry(timeline).await?;
        let furthest = &AtomicU64::new(0);
        let ask =
            self.shards.ask_any(timeline.tenant.id, first, READ_HEAD_START, |server| async move {
                let reached =
                    server.ingest(ancestry.subject(first), wanted, Duration::ZERO).await?;
                furthest.fetch_max(reached.0, Relaxed);
                if reached < wanted {
                    Err(Error::unavailable("it is not ingested"))
                } else {
                    Ok(())
                }
            });
        match (ask.await, Lsn(furthest.load(Relaxed))) {
            (Err(error), Lsn::ZERO) => Err(error),
            (_, furthest) => Ok(furthest),
        }
    }
}
