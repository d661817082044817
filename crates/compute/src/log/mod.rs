//! Turns Postgres's writes to its log segments into commits on a majority of acceptors.

mod giants;
mod outbox;
mod standing;
mod wal_writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use silt_base::{Error, Lsn, Result};
use silt_log_client::Writer;
use silt_postgres::directory::Boot;
use silt_postgres::wal::{Intake, SEGMENT_BYTES, segment_start};
use tokio::time::Instant;

pub use self::giants::Giants;
use self::giants::{GIANT_BYTES, Turn};
use self::outbox::Outbox;
pub use self::standing::{Standing, until_room};
pub use self::wal_writer::WalWriter;
use crate::fate::Fate;
use crate::files::lay_pieces;
use crate::metrics::METRICS;
use crate::pace::Pace;

/// No request reaches Postgres unless a majority has confirmed the term this recently. So this is
/// how long a deposed compute can go on answering reads, even if it was paused meanwhile.
const CONFIRMATION_LASTS: Duration = Duration::from_secs(1);

/// A run this long is part of a load, and more is likely to follow.
const BULK_BYTES_MIN: u64 = 128 << 10;

/// Invariant: every run that the intake accepts goes through the outbox to the writer, in order.
pub struct Log {
    intake: Mutex<Intake>,
    /// The intake's end, for those who cannot wait for its lock.
    written: AtomicU64,
    outbox: Outbox,
    wal_writer: WalWriter,
    /// The made-up log that Postgres starts from, by position.
    first_pieces: Vec<(u64, Bytes)>,
    pub standing: Standing,
    /// When the last question was sent that a majority has answered in this term.
    confirmed_at: Mutex<Instant>,
    pace: Arc<Pace>,
    giant_turn: Turn,
    fate: Fate,
}

impl Log {
    pub fn new(
        boot: &Boot,
        standing: Standing,
        wal_writer: WalWriter,
        pace: Arc<Pace>,
        giant_turn: Turn,
        fate: Fate,
    ) -> Self {
        Self {
            intake: Mutex::new(Intake::new(boot.boundary)),
            written: boot.boundary.end.0.into(),
            outbox: Outbox::default(),
            wal_writer,
            first_pieces: pieces_of_log(boot),
            standing,
            confirmed_at: Mutex::new(Instant::now() - CONFIRMATION_LASTS),
            pace,
            giant_turn,
            fate,
        }
    }

    /// `None` for a read-only compute.
    pub fn writer(&self) -> Option<&Writer> {
        self.standing.writer()
    }

    /// Waits until all that Postgres has written so far is saved, and returns its end.
    pub async fn save(&self) -> Result<Lsn> {
        let end = self.written.load(Ordering::Acquire);
        self.writable()?.wait_saved(Lsn(end)).await.map(|()| Lsn(end))
    }

    /// Takes one write by a `process` of Postgres's, and calls `done` when that may return.
    ///
    /// Blocks while too much is unsaved. A failure ends the compute before Postgres hears of it,
    /// since Postgres would otherwise go on to recover, and could bring back a refused commit.
    pub fn write(
        self: &Arc<Self>,
        process: u32,
        position: Lsn,
        bytes: &[u8],
        done: impl FnOnce(Result<()>) + Send + 'static,
    ) {
        let (began, log) = (Instant::now(), self.clone());
        let (writer, appended) = match self.append(position, bytes) {
            Ok(appended) => appended,
            Err(error) => return done(self.end_on_failure(Err(error))),
        };
        if appended.must_send && appended.bytes >= BULK_BYTES_MIN {
            let (log, writer) = (self.clone(), writer.clone());
            tokio::task::spawn_blocking(move || log.send(&writer));
        } else if appended.must_send {
            self.send(writer);
        }
        let finish = move |log: &Self, saved| done(log.end_on_failure(saved));
        let must_reach = appended.must_wait.then_some(appended.end);
        let resume = self.pace.admit_log(appended.bytes, began);
        if resume.is_some() || appended.needs_turn {
            METRICS.slowed_writes.inc();
            let writer = writer.clone();
            tokio::spawn(async move {
                tokio::time::sleep_until(resume.unwrap_or(began)).await;
                if appended.needs_turn {
                    let _ = log.fate.guard(log.giant_turn.acquire()).await;
                }
                finish(&log, writer.wait_saved(must_reach.unwrap_or(Lsn::ZERO)).await);
            });
        } else if let Some(end) = must_reach {
            writer.when_saved(end, move |saved| {
                if saved.is_ok() {
                    log.note_confirmed(began);
                }
                finish(&log, saved);
                METRICS.commit_seconds.observe(began.elapsed().as_secs_f64());
            });
        } else {
            finish(self, Ok(()));
            // Its own short write means that it has caught up; another's, that it is asleep.
            self.wal_writer.wake((appended.bytes < BULK_BYTES_MIN).then_some(process));
        }
    }

    fn writable(&self) -> Result<&Writer> {
        self.writer().ok_or_else(|| Error::denied("a read-only compute wrote log"))
    }

    fn send(&self, writer: &Writer) {
        self.outbox.drain(|run| {
            let expected = run.end();
            let sent = writer.append(run.bytes);
            let disagree = || Error::internal("Postgres and its writer disagree on the log's end");
            let agreed = sent.and_then(|end| (end == expected).then_some(()).ok_or_else(disagree));
            let _ = self.end_on_failure(agreed);
        });
    }

    fn append(&self, position: Lsn, bytes: &[u8]) -> Result<(&Writer, Appended)> {
        self.fate.check()?;
        let writer = self.writable()?;
        let mut intake = self.intake.lock();
        let run =
            intake.write(position, bytes).map_err(|error| error.context("log was refused"))?;
        let mut appended = Appended { end: intake.end(), ..Appended::default() };
        if let Some(run) = run {
            (appended.bytes, appended.must_wait) = (run.bytes.len() as u64, run.must_wait);
            METRICS.log_bytes.inc_by(appended.bytes);
            appended.must_send = self.outbox.push(run);
            self.written.store(appended.end.0, Ordering::Release);
            if let Some(turn) = self.giant_turn.hand_over() {
                writer.when_saved(appended.end, move |_| drop(turn));
            }
        }
        appended.needs_turn = intake.unfinished_bytes() > GIANT_BYTES && !self.giant_turn.is_held();
        Ok((writer, appended))
    }

    /// Postgres reads back only its first checkpoint and its prepared transactions.
    pub fn read(&self, segment: Lsn, offset: u64, size: u64) -> Vec<u8> {
        let mut bytes = vec![0; size.min(SEGMENT_BYTES.saturating_sub(offset)) as usize];
        self.intake.lock().read(segment + offset, &mut bytes);
        lay_pieces(&self.first_pieces, segment.0 + offset, &mut bytes);
        bytes
    }

    /// Returns once a majority, asked after this call began, has confirmed the term.
    pub async fn confirm(&self) -> Result<()> {
        let began = Instant::now();
        self.end_on_failure(self.fate.guard(self.standing.confirm()).await?)?;
        self.note_confirmed(began);
        Ok(())
    }

    /// Like [`Log::confirm`], but content with a recent answer.
    pub async fn confirm_recently(&self) -> Result<()> {
        let is_recent = self.confirmed_at.lock().elapsed() < CONFIRMATION_LASTS;
        if is_recent { self.fate.check() } else { self.confirm().await }
    }

    fn note_confirmed(&self, asked_at: Instant) {
        let mut confirmed_at = self.confirmed_at.lock();
        *confirmed_at = asked_at.max(*confirmed_at);
    }

    fn end_on_failure(&self, result: Result<()>) -> Result<()> {
        if let Err(error) = result {
            self.fate.end(error);
        }
        self.fate.check()
    }
}

/// What the segments among `boot`'s files hold, by position.
fn pieces_of_log(boot: &Boot) -> Vec<(u64, Bytes)> {
    let mut pieces = Vec::new();
    for file in &boot.files {
        if let Some(start) = file.path.rsplit('/').next().and_then(segment_start) {
            pieces.extend(file.pieces.iter().map(|(at, piece)| (start.0 + at, piece.clone())));
        }
    }
    pieces
}

/// What one write of Postgres's added to the log.
#[derive(Default)]
struct Appended {
    end: Lsn,
    bytes: u64,
    /// Whether the run holds a record, such as a commit, that is not known to be safe to lose.
    must_wait: bool,
    /// Whether no other thread will take the run from the outbox.
    must_send: bool,
    /// Whether Postgres is in the middle of a giant record, and has no turn for it.
    needs_turn: bool,
}
