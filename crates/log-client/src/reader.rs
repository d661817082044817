//! Follows a timeline's committed log, from whichever acceptor or archive has it.

use std::ops::{ControlFlow, Range};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use silt_base::{Error, ErrorKind, Lsn, NodeName, Result};
use silt_consensus::BATCH_BYTES;
use silt_objects::Objects;
use silt_wire::protocol::log::Excerpt;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::sources::Favourite;
use crate::{Log, archive};

/// How long acceptors hold a read for which there is no log yet.
const LONG_POLL: Duration = Duration::from_millis(500);
/// What a slow acceptor is allowed beyond that.
const SLOW_READ: Duration = Duration::from_secs(5);
/// How long one acceptor is asked alone: when somebody waits for the log, and when nobody does.
const URGENT_HEDGE: Duration = Duration::from_millis(40);
const IDLE_HEDGE: Duration = Duration::from_millis(150);
/// Longer for a run that exceeds a batch: it takes time, and each acceptor asked sends a copy.
const GIANT_HEDGE: Duration = Duration::from_secs(1);

pub struct Reader {
    log: Log,
    objects: Objects,
    position: Lsn,
    known_commit: Lsn,
    bytes_max: usize,
    /// The length of the log at `position`, if that was too long for the last read.
    withheld: usize,
    favourite: Favourite,
    /// What the archive held when it was last listed.
    archived: Vec<(Range<Lsn>, object_store::path::Path)>,
    /// The search for the head that [`Self::have_commit_proven`] last began.
    proof: Option<AbortOnDropHandle<Result<Lsn>>>,
}

/// What came of asking the acceptors once.
enum Found {
    Log(Bytes),
    Withheld,
    Trimmed(Lsn),
    NothingNew,
    NoAnswer(Error),
}

impl Found {
    /// Adds one acceptor's answer to those before it. Only log ends the search at once: an acceptor
    /// may have trimmed into the wrong object storage, or refuse us because its secrets are old.
    fn weigh(before: Option<Self>, answer: Self) -> ControlFlow<Self, Self> {
        use ControlFlow::{Break, Continue};
        match (before, answer) {
            (_, decided @ (Self::Log(_) | Self::Withheld)) => Break(decided),
            (Some(Self::Trimmed(one)), Self::Trimmed(other)) => {
                Break(Self::Trimmed(one.min(other)))
            }
            (Some(trimmed @ Self::Trimmed(_)), _) => Continue(trimmed),
            (Some(Self::NothingNew), Self::NoAnswer(_)) => Continue(Self::NothingNew),
            (Some(Self::NoAnswer(error)), Self::NoAnswer(_)) if error.is_retryable() => {
                Continue(Self::NoAnswer(error))
            }
            (_, answer) => Continue(answer),
        }
    }
}

impl Reader {
    pub(crate) fn new(log: Log, position: Lsn, objects: Objects) -> Self {
        Self {
            log,
            objects,
            position,
            known_commit: Lsn::ZERO,
            bytes_max: usize::MAX,
            withheld: 0,
            favourite: Favourite::default(),
            archived: Vec::new(),
            proof: None,
        }
    }

    pub fn position(&self) -> Lsn {
        self.position
    }

    /// Bounds what later reads bring into memory. One that would need more comes back empty.
    pub fn limit_reads(&mut self, bytes_max: usize) {
        self.bytes_max = bytes_max;
    }

    /// Whether the last read came back empty because of its limit.
    pub fn has_hit_limit(&self) -> bool {
        self.withheld > 0
    }

    /// The limit that the next read should be given, as far as is known.
    pub fn bytes_expected(&self) -> usize {
        let backlog = self.known_commit.since(self.position).min(BATCH_BYTES as u64);
        self.withheld.max(backlog as usize)
    }

    /// The highest position heard to be committed.
    pub fn known_commit(&self) -> Lsn {
        self.known_commit.max(self.position)
    }

    /// Committed log from [`Self::position`] to a record's end, where the position then is. It is
    /// empty if half a second brings nothing new. Cancelling the call loses nothing.
    ///
    /// `wanted` is a position that somebody waits for, or zero. If no acceptor knows that it is
    /// committed, as when the writer died before saying so, the reader has that proven.
    ///
    /// `NotKept` means that the log has been trimmed, so a newer manifest has it.
    pub async fn read(&mut self, wanted: Lsn) -> Result<Bytes> {
        let is_giant = std::mem::take(&mut self.withheld) > BATCH_BYTES;
        let bytes = match self.read_listed().await {
            Ok(Some(bytes)) => bytes,
            _ => self.read_afresh(wanted, is_giant).await?,
        };
        self.position += bytes.len() as u64;
        Ok(bytes)
    }

    async fn read_afresh(&mut self, wanted: Lsn, is_giant: bool) -> Result<Bytes> {
        match self.ask_acceptors(wanted, is_giant).await? {
            Found::Log(bytes) => Ok(bytes),
            // Those that answer may be behind others, which have moved the WAL to the archive.
            Found::NothingNew if wanted > self.position && self.known_commit <= self.position => {
                Ok(self.read_archive().await.ok().flatten().unwrap_or_default())
            }
            Found::NothingNew | Found::Withheld => Ok(Bytes::new()),
            Found::NoAnswer(error) => self.read_archive().await.ok().flatten().ok_or(error),
            Found::Trimmed(trimmed) => self.read_archive().await?.ok_or_else(|| {
                Error::not_kept(format_args!("the log before {trimmed} has been trimmed"))
            }),
        }
    }

    async fn read_archive(&mut self) -> Result<Option<Bytes>> {
        self.archived = archive::list(&self.objects, self.log.tenant, self.log.timeline).await?;
        self.read_listed().await
    }

    /// Tries each listed object that holds the position. Overlapping ones cover for a bad one.
    async fn read_listed(&mut self) -> Result<Option<Bytes>> {
        let (Log { timeline, .. }, position) = (&self.log, self.position);
        let mut failure = None;
        for (range, path) in
            self.archived.iter().rev().filter(|(range, _)| range.contains(&position))
        {
            let length = range.end.since(range.start) as usize;
            if length > self.bytes_max {
                self.withheld = length;
                return Ok(Some(Bytes::new()));
            }
            match archive::get(&self.objects, *timeline, range, path).await {
                Ok(log) => return Ok(Some(log.slice(position.since(range.start) as usize..))),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => failure = Some(error),
            }
        }
        self.archived.clear();
        failure.map_or(Ok(None), Err)
    }

    /// Asks the favourite, then all the others too unless it delivers promptly.
    async fn ask_acceptors(&mut self, wanted: Lsn, is_giant: bool) -> Result<Found> {
        let mut reserve = self.acceptors();
        let Some(favourite) = reserve.pop() else {
            sleep(LONG_POLL).await;
            return Ok(Found::NothingNew);
        };
        let is_urgent = wanted > self.position;
        let until = Instant::now() + LONG_POLL;
        let usual = if is_urgent { URGENT_HEDGE } else { IDLE_HEDGE };
        let mut hedge = pin!(sleep(if is_giant { GIANT_HEDGE } else { usual }));
        let mut asked = FuturesUnordered::from_iter([self.ask(favourite, until)]);
        let (mut found, mut unreachable) = (None, None);
        let mut has_hedged = false;
        loop {
            let has_answer = matches!(found, Some(Found::NothingNew));
            tokio::select! {
                Some((node, answer)) = asked.next() => {
                    let failure = answer.as_ref().err().filter(|error| error.is_retryable());
                    unreachable = unreachable.or(failure.cloned());
                    match Found::weigh(found.take(), self.judge(node, answer)?) {
                        ControlFlow::Break(decided) => return Ok(decided),
                        ControlFlow::Continue(so_far) => found = Some(so_far),
                    }
                }
                () = &mut hedge, if !has_hedged => {
                    has_hedged = true;
                    if is_urgent {
                        self.have_commit_proven();
                    }
                }
                () = sleep_until(until + IDLE_HEDGE), if has_answer => return Ok(Found::NothingNew),
            }
            asked.extend(reserve.drain(..).map(|node| self.ask(node, until)));
            if let Some(found) = found.take_if(|_| asked.is_empty()) {
                return Ok(match (found, unreachable) {
                    // A second such answer would have ended the search.
                    (Found::Trimmed(trimmed), Some(error)) => Found::NoAnswer(error.context(
                        format_args!("only one acceptor says that it has trimmed to {trimmed}"),
                    )),
                    (found, _) => found,
                });
            }
        }
    }

    /// Every member's node, the favourite last.
    fn acceptors(&self) -> Vec<NodeName> {
        let membership = self.log.membership();
        let members = membership.iter().flat_map(|membership| membership.everyone());
        let mut nodes: Vec<NodeName> = members.map(|member| member.node).collect();
        nodes.sort_unstable();
        nodes.dedup();
        self.favourite.sort(&mut nodes, self.log.timeline, self.log.dialer.directory());
        nodes
    }

    fn ask(
        &self,
        node: NodeName,
        until: Instant,
    ) -> impl Future<Output = (NodeName, Result<Excerpt>)> + use<> {
        let client = self.log.client(node, LONG_POLL + SLOW_READ);
        let (tenant, timeline, from) = (self.log.tenant, self.log.timeline, self.position);
        let bytes_max = self.bytes_max;
        async move {
            (node, client.read(tenant, timeline, from, bytes_max, until - Instant::now()).await)
        }
    }

    fn judge(&mut self, node: NodeName, answer: Result<Excerpt>) -> Result<Found> {
        let excerpt = match answer {
            Ok(excerpt) => excerpt,
            // A tombstone is written only once the deletion has been decided.
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(error),
            Err(error) => return Ok(Found::NoAnswer(error)),
        };
        self.known_commit = self.known_commit.max(excerpt.commit);
        self.log.learn(&excerpt.membership);
        Ok(if !excerpt.bytes.is_empty() {
            self.favourite.note_delivery(node);
            Found::Log(excerpt.bytes)
        } else if excerpt.withheld > 0 {
            self.favourite.note_delivery(node);
            self.withheld = excerpt.withheld;
            Found::Withheld
        } else if excerpt.trimmed > self.position {
            Found::Trimmed(excerpt.trimmed)
        } else {
            Found::NothingNew
        })
    }

    /// Finding the head tells the acceptors what it proves, which ends our long polls.
    fn have_commit_proven(&mut self) {
        if self.proof.as_ref().is_none_or(AbortOnDropHandle::is_finished) {
            let log = self.log.clone();
            self.proof =
                Some(AbortOnDropHandle::new(tokio::spawn(async move { log.head().await })));
        }
    }
}
