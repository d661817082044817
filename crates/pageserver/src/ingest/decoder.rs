//! Decodes log into changes, and appends them to the layers in batches of whole records.
//!
//! The two halves cost about the same. So while there is a backlog, one thread appends a batch as
//! another decodes the next.
//!
//! A tenant's turns are held for one batch, or one step of a large record. So a timeline waits for
//! little of its siblings' work, however much they have, and not for their reads that hang.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, ready};
use silt_base::{Change, Error, Key, KeyRange, Lsn, PostgresVersion, Result};
use silt_layers::{Batch, Timeline};
use silt_postgres::Ingest;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::metrics::METRICS;

/// After this many records a batch is appended and the thread offered to other timelines.
const RECORDS_PER_BATCH: u64 = 8192;
/// Or after this much log. Nothing overlaps the append of a fetch's last batch, so a fetch of wide
/// rows must be many batches too.
const LOG_BYTES_PER_BATCH: u64 = 640 << 10;
/// Work that takes longer is waiting for object storage rather than using a thread.
const TURN_MAX: Duration = Duration::from_secs(2);

/// After any error it is discarded, and a new one resumes from what the layers hold.
pub(super) struct Decoder<'a> {
    ingest: Ingest,
    pending: Pending<'a>,
    turns: &'a Arc<Semaphore>,
}

/// A record whose changes come in many steps, such as the copy of a database.
pub(super) struct LargeRecord {
    end: Lsn,
    first_changes: Vec<Change>,
}

/// Why a batch takes no more records.
enum BatchEnd {
    Full,
    NoMoreLog,
    Before(LargeRecord),
}

/// The layers, with the records that are decoded but not appended yet. The rare record that reads
/// earlier state appends them first.
struct Pending<'a> {
    layers: &'a Timeline,
    batch: Mutex<Batch>,
    /// The append of the batch before, on another thread. If it fails, so does every later one.
    earlier: Shared<BoxFuture<'static, Result<()>>>,
    /// That batch. It is freed here, where it was allocated, since appending is the slower half.
    earlier_batch: Option<Arc<Batch>>,
}

impl<'a> Decoder<'a> {
    pub fn new(
        version: PostgresVersion,
        layers: &'a Timeline,
        position: Lsn,
        turns: &'a Arc<Semaphore>,
    ) -> Self {
        let batch = Mutex::new(Batch::new(position));
        let earlier = ready(Ok(())).boxed().shared();
        let pending = Pending { layers, batch, earlier, earlier_batch: None };
        Self { ingest: Ingest::new(version, layers.name().shard, position), pending, turns }
    }

    pub fn position(&self) -> Lsn {
        self.ingest.position()
    }

    /// Ingests the next bytes of the log. The records before a bad one are kept.
    ///
    /// It stops at a large record, and drops the log after it rather than hold that for so long.
    pub async fn ingest(&mut self, log: Bytes) -> Result<Option<LargeRecord>> {
        METRICS.ingested_bytes.inc_by(log.len() as u64);
        self.ingest.push(log);
        loop {
            self.pending.layers.wait_for_room().await?;
            let turn = self.turns.acquire().await.map_err(Error::internal)?;
            // Dropped only after stepping aside, so that the append need not wait for that.
            let _spent = self.pending.earlier_batch.take();
            match on_turn(turn, self.ingest_batch()).await? {
                BatchEnd::Full => step_aside().await,
                BatchEnd::NoMoreLog => return Ok(None),
                BatchEnd::Before(large) => return Ok(Some(large)),
            }
        }
    }

    /// Decodes a batch, and appends it or begins to.
    async fn ingest_batch(&mut self) -> Result<BatchEnd> {
        let decoded = self.decode_batch().await;
        let is_full = matches!(decoded, Ok(BatchEnd::Full));
        // The batch before may still have the second turn.
        self.pending.earlier.clone().await?;
        // No turn is free while a sibling waits for one.
        match Arc::clone(self.turns).try_acquire_owned().ok().filter(|_| is_full) {
            Some(second_turn) => self.pending.begin_append(second_turn),
            None => self.pending.append().await?,
        }
        decoded
    }

    async fn decode_batch(&mut self) -> Result<BatchEnd> {
        let (mut changes, mut records) = (Vec::new(), 0);
        let full_at = self.ingest.position() + LOG_BYTES_PER_BATCH;
        let end = loop {
            if records == RECORDS_PER_BATCH || self.ingest.position() >= full_at {
                break BatchEnd::Full;
            }
            let Some(step) = self.ingest.next(&self.pending, &mut changes).await? else {
                break BatchEnd::NoMoreLog;
            };
            if !step.ends_record {
                self.ingest.discard_log();
                break BatchEnd::Before(LargeRecord { end: step.position, first_changes: changes });
            }
            self.pending.batch.get_mut().extend(step.position, changes.drain(..));
            records += 1;
        };
        METRICS.ingested_records.inc_by(records);
        Ok(end)
    }

    /// Ingests the record at which [`Self::ingest`] stopped. The log is then needed from its end.
    pub async fn ingest_large_record(&mut self, record: LargeRecord) -> Result<()> {
        let LargeRecord { end, first_changes: mut changes } = record;
        let mut draft = self.pending.layers.draft(self.ingest.position(), end, &changes).await?;
        while self.ingest.position() < end {
            changes.clear();
            let step = async {
                let turn = self.turns.acquire().await.map_err(Error::internal)?;
                on_turn(turn, self.ingest.next(&self.pending, &mut changes)).await
            };
            let step = draft.wait_for(step).await??;
            step.ok_or_else(|| Error::internal("a record ended before its last change"))?;
            draft.add(&changes).await?;
            step_aside().await;
        }
        draft.commit().await?;
        *self.pending.batch.get_mut() = Batch::new(end);
        METRICS.ingested_records.inc();
        Ok(())
    }
}

impl Pending<'_> {
    async fn append(&self) -> Result<()> {
        let mut batch = self.batch.lock().await;
        self.earlier.clone().await?;
        self.layers.append(&batch).await?;
        *batch = Batch::new(batch.end());
        Ok(())
    }

    /// The append before must have succeeded.
    fn begin_append(&mut self, turn: OwnedSemaphorePermit) {
        let (layers, next) = (self.layers.clone(), self.batch.get_mut().successor());
        let batch = Arc::new(std::mem::replace(self.batch.get_mut(), next));
        self.earlier_batch = Some(batch.clone());
        let append = tokio::spawn(async move { on_turn(turn, layers.append(&batch)).await });
        let append = AbortOnDropHandle::new(append).map(|ended| ended.map_err(Error::internal)?);
        self.earlier = append.boxed().shared();
    }
}

/// Runs `work` to its end, and gives `turn` back then or after [`TURN_MAX`].
async fn on_turn<T>(turn: impl Sized, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    let in_time = tokio::time::timeout(TURN_MAX, &mut work).await;
    drop(turn);
    match in_time {
        Ok(outcome) => outcome,
        Err(_) => work.await,
    }
}

/// Lets other tasks have this thread, and an idle thread have this task. After `yield_now` it
/// would wait for this thread, and so for the append that was just begun here.
async fn step_aside() {
    let mut has_waited = false;
    let wait_once = std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    });
    wait_once.await;
}

impl silt_postgres::Store for Pending<'_> {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        self.append().await?;
        Ok(self.layers.get(key, at).await?.value)
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        self.append().await?;
        self.layers.scan(range, at, limit).await
    }
}
