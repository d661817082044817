//! The tallies of a fork's writers, and the count of all its WAL that they add up to.
//!
//! Each writer's is an object beside its Postgres log, and goes when that does. WAL that none covers,
//! as after the loss of a host, is counted here if acceptors or the archive still have it.

use std::collections::HashMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_objects::{classify, delete_all};
use silt_postgres::directory::Snapshot;
use silt_postgres::tally::Tally;
use silt_wire::protocol::reports::{StatementTimes, WriterTally};

use super::Reports;
use crate::history::Pages;
use crate::rows::{Timeline, TimelineRef};
use crate::server_logs;

const READS_AT_ONCE: usize = 16;

/// The variant's name is the format's version.
#[derive(Serialize, Deserialize)]
enum Stored {
    V1(WriterTally),
}

/// What is known of all of a fork's WAL.
pub(super) struct Count {
    pub tally: Tally,
    pub uncounted: Vec<Range<Lsn>>,
    pub statements: Vec<StatementTimes>,
    /// Whether a writer that did something has not listed its statements.
    pub lacks_statements: bool,
}

/// The folder within that of the timeline's logs.
fn prefix(timeline: TimelineRef) -> Path {
    server_logs::prefix(timeline).join("tallies")
}

impl Reports {
    /// Stores the tally of a writer that has ended, unless its timeline has ended too.
    pub async fn save(&self, timeline: TimelineRef, tally: WriterTally) -> Result<()> {
        if !server_logs::is_live(&self.rows, timeline).await? {
            return Ok(());
        }
        let (path, mut bytes) = (prefix(timeline).join(tally.compute.to_string()), Vec::new());
        ciborium::into_writer(&Stored::V1(tally), &mut bytes).map_err(Error::internal)?;
        self.objects.put(&path, bytes.into()).await.map_err(classify)?;
        // A reclaim may have swept the folder meanwhile.
        match server_logs::is_live(&self.rows, timeline).await? {
            true => Ok(()),
            false => delete_all(&self.objects, vec![path]).await,
        }
    }

    async fn stored(&self, timeline: TimelineRef) -> Result<Vec<WriterTally>> {
        let load = |listed: object_store::Result<object_store::ObjectMeta>| async move {
            let path = listed.map_err(classify)?.location;
            let read = async { self.objects.get(&path).await?.bytes().await };
            let stored = ciborium::from_reader(&read.await.map_err(classify)?[..]);
            let Stored::V1(tally) =
                stored.map_err(|it| Error::damaged(format_args!("{path}: {it}")))?;
            Ok(tally)
        };
        let listing = self.objects.list(Some(&prefix(timeline)));
        listing.map(load).buffer_unordered(READS_AT_ONCE).try_collect().await
    }

    /// Counts from the start of `wal` to its end, or further if a running writer has saved more.
    pub(super) async fn count(
        &self,
        timeline: &Timeline,
        pages: &Pages,
        wal: Range<Lsn>,
    ) -> Result<Count> {
        // Hosts first: they let go of a tally once it is stored.
        let (held, silence) = self.computes.tallies(timeline.id).await;
        let all = held.into_iter().chain(self.stored(timeline.reference()).await?);
        let mut writers = Vec::new();
        for writer in HashMap::<_, _>::from_iter(all.map(|it| (it.compute, it))).into_values() {
            writers.push((Tally::decode(&writer.tally)?, writer.statements));
        }
        writers.sort_by_key(|(tally, _)| (tally.start, tally.end));
        let end = writers.iter().map(|(tally, _)| tally.end).fold(wal.end, Lsn::max);
        // A restore or an undelete has begun the timeline, and the WAL before it is another's.
        let earlier = (wal.start < timeline.start).then_some(wal.start..timeline.start);
        let mut count = Count {
            tally: Tally::at(wal.start),
            lacks_statements: earlier.is_some(),
            uncounted: Vec::from_iter(earlier),
            statements: Vec::new(),
        };
        count.tally.append(Tally::at(timeline.start));
        for (tally, statements) in writers.into_iter().chain([(Tally::at(end), Some(Vec::new()))]) {
            let gap = count.tally.end..tally.start;
            if gap.start > gap.end || tally.start > tally.end {
                return Err(Error::damaged("two writers have counted the same WAL"));
            }
            if !gap.is_empty() {
                match Box::pin(self.recount(timeline, pages, gap.clone())).await {
                    Ok(recounted) => {
                        count.lacks_statements |= !recounted.is_empty();
                        count.tally.append(recounted);
                    }
                    Err(error) if error.kind() != ErrorKind::NotKept => return Err(error),
                    Err(_) => count.uncounted.push(gap),
                }
            }
            count.lacks_statements |= statements.is_none();
            count.statements.extend(statements.unwrap_or_default());
            count.tally.append(tally);
        }
        count.tally.count_prepared_locks();
        // The host that did not answer may have what is missing.
        silence
            .filter(|_| count.uncounted.iter().any(|it| it.start >= timeline.start))
            .map_or(Ok(count), Err)
    }

    /// No transaction that commits within `wal` began before it, unless it was prepared.
    async fn recount(&self, timeline: &Timeline, pages: &Pages, wal: Range<Lsn>) -> Result<Tally> {
        let mut counter = Snapshot::read(pages, wal.start).await?.counter();
        let mut reader = self.history.log(timeline).reader(wal.start, self.objects.clone());
        while reader.position() < wal.end {
            let after = reader.position();
            counter.follow(&reader.read(wal.end).await?, after, wal.end)?;
            tokio::task::yield_now().await;
        }
        counter.tally(wal.end).ok_or_else(|| Error::internal("it has counted beyond the end"))
    }
}
