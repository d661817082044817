//! A handle on one timeline's log, and the operations that run to an end.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use silt_base::waits::{self, On, Wait, Waits};
use silt_base::{
    Context, Error, ErrorKind, Lsn, Member, Membership, NodeName, Result, TenantId, Term,
    TimelineId, TimelineSpec,
};
use silt_consensus::quorum::{self, Statuses};
use silt_consensus::{
    Action, Backpressure, Client, Goal, OperationOutcome, Outcome, QuorumOperation, Reply, Request,
    TimelineState,
};
use silt_objects::Objects;
use silt_wire::Dialer;
use silt_wire::protocol::log::{self as protocol, Envelope};
use silt_wire::transport::lanes::Lanes;
use tokio::sync::mpsc;

use crate::{Head, PATIENCE, Reader, Writer, WriterOptions, instant, now};

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a silent acceptor is awaited when nothing depends on its answer.
pub(crate) const COURTESY_TIMEOUT: Duration = Duration::from_secs(1);
const OUTAGE_PAUSE: Duration = Duration::from_millis(250);
const QUEUED_REPLIES_MAX: usize = 16;

/// Connections to acceptors, shared by all timelines and by clones.
#[derive(Clone)]
pub struct Acceptors {
    dialer: Dialer,
}

impl Acceptors {
    pub fn new(dialer: &Dialer) -> Self {
        Self { dialer: dialer.clone() }
    }

    pub fn log(&self, tenant: TenantId, timeline: &TimelineSpec) -> Log {
        Log {
            dialer: self.dialer.clone(),
            tenant,
            timeline: timeline.id,
            start: timeline.start,
            membership: Arc::new(Mutex::new(timeline.membership.clone().map(Arc::new))),
            patience: PATIENCE,
            floor: Lsn::ZERO,
            lanes: None,
            check: None,
        }
    }
}

/// Fails unless the members' answers, or the lack of any members, may be relied on for this goal.
pub type GoalCheck = Arc<dyn Fn(Goal) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// One timeline's log. Without a membership it is empty.
///
/// Clones share the membership, which follows what acceptors say. Once the timeline is deleted,
/// operations fail with `NotFound`.
#[derive(Clone)]
pub struct Log {
    pub(crate) dialer: Dialer,
    pub(crate) tenant: TenantId,
    pub(crate) timeline: TimelineId,
    pub(crate) start: Lsn,
    membership: Arc<Mutex<Option<Arc<Membership>>>>,
    patience: Duration,
    floor: Lsn,
    pub(crate) lanes: Option<Arc<Lanes>>,
    check: Option<GoalCheck>,
}

impl Log {
    /// Changes how long an operation goes on without progress.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// For a caller that knows how far the WAL was uploaded. No head or new term lies below that.
    #[must_use]
    pub fn with_floor(self, floor: Lsn) -> Self {
        Self { floor, ..self }
    }

    /// Has a writer read its acknowledgements on `lanes`, where none waits for a long task of the
    /// caller's runtime.
    #[must_use]
    pub fn with_lanes(self, lanes: Arc<Lanes>) -> Self {
        Self { lanes: Some(lanes), ..self }
    }

    /// For a caller whose membership, or whose word that there is none, may be out of date.
    #[must_use]
    pub fn with_check(self, check: GoalCheck) -> Self {
        Self { check: Some(check), ..self }
    }

    pub fn start(&self) -> Lsn {
        self.start
    }

    pub fn membership(&self) -> Option<Arc<Membership>> {
        self.membership.lock().clone()
    }

    /// Takes `membership` if it is newer than the one known, and says whether it was.
    pub fn learn(&self, membership: &Arc<Membership>) -> bool {
        let mut known = self.membership.lock();
        let is_newer = !membership.members.is_empty()
            && known.as_ref().is_none_or(|known| known.generation < membership.generation);
        if is_newer {
            *known = Some(membership.clone());
        }
        is_newer
    }

    /// A committed position that includes every commit acknowledged before the call. It never
    /// deposes a live writer. With no majority it fails, naming the last position known saved.
    pub async fn head(&self) -> Result<Lsn> {
        Ok(self.achieve(Goal::Head).await?.position)
    }

    /// Like [`Self::head`], but fails as `Superseded` if the log was sealed before the call. It
    /// comes with a term, which is at least that of every election that was over before the call.
    pub async fn head_unless_sealed(&self) -> Result<(Lsn, Term)> {
        let Some(membership) = self.membership() else {
            return Ok((self.empty_end(Goal::Head).await?, Term(0)));
        };
        let (head, operation) = self.run(Goal::Head, None, membership).await?;
        let is_open = operation.timeline_state() == TimelineState::Open;
        let term = operation.statuses().values().map(|it| it.history.term()).max();
        is_open
            .then_some((head.position, term.unwrap_or_default()))
            .ok_or_else(|| Error::superseded("its log has been sealed"))
    }

    /// Fences the present writer, if there is one, and leaves the log open to the next.
    pub async fn depose(&self) -> Result<()> {
        self.end_after(Goal::Depose).await.map(drop)
    }

    /// Fences every writer for good and returns the final end. The log stays readable.
    pub async fn seal(&self) -> Result<Lsn> {
        Ok(self.achieve(Goal::Seal).await?.position)
    }

    /// Like [`Self::seal`], with what else the acceptors have said.
    pub async fn seal_in_detail(&self) -> Result<Head> {
        self.end_after(Goal::Seal).await
    }

    /// Fences every writer for good and discards the log, on a majority at least.
    pub async fn delete(&self) -> Result<()> {
        self.achieve(Goal::Delete).await.map(drop)
    }

    /// Brings the members that answer level with each other, and says whether that was all who
    /// stay. It never deposes a live writer.
    pub async fn catch_up(&self) -> Result<bool> {
        Ok(self.achieve(Goal::CatchUp).await?.is_unanimous)
    }

    /// The middle step of a membership change. The caller has stored a joint membership, which
    /// this handle has; afterwards it may store the successors alone, and [`Self::announce`] that.
    ///
    /// An interrupted change is redone from whatever the catalog holds. Storing the old members
    /// alone instead abandons it, at any time.
    pub async fn hand_over(&self) -> Result<Head> {
        self.end_after(Goal::HandOver).await
    }

    /// Takes the place of a [`Self::hand_over`] that has found the timeline deleted. A tombstone on
    /// most successors is all that is left to keep, and that holds even on a suspect disk.
    pub async fn hand_over_tombstone(&self) -> Result<()> {
        let Some(membership) = self.membership() else { return Ok(()) };
        let staying = membership.successors.as_ref().unwrap_or(&membership.members);
        let replies = self.ask_each(staying.clone(), &membership, Action::Delete);
        let replies: Vec<_> = replies.collect().await;
        let done = replies.iter().flatten().filter(|reply| reply.outcome == Outcome::Done);
        match 2 * done.count() > staying.len() {
            true => Ok(()),
            false => Err(Error::unavailable("too few acceptors take a deleted log's tombstone")),
        }
    }

    /// Delivers the membership to those that answer, and to `former` members. Those then ask for
    /// an upload, and drop their WAL after it.
    pub async fn announce(&self, former: &[Member]) {
        let Some(membership) = self.membership() else { return };
        let mut everyone: Vec<Member> = membership.everyone().chain(former.to_vec()).collect();
        everyone.sort_unstable();
        everyone.dedup();
        self.ask_each(everyone, &membership, Action::Configure).count().await;
    }

    /// Does so if a member still has the joint membership of a change that has ended.
    pub async fn announce_if_missed(&self) {
        let Some(membership) = self.membership() else { return };
        let mut replies = self.poll_everyone(&membership);
        while let Some(reply) = replies.next().await {
            if let Some(theirs) = reply.map(|it| it.status.membership)
                && theirs.successors.is_some()
                && theirs.generation < membership.generation
            {
                return self.announce(&Vec::from_iter(theirs.everyone())).await;
            }
        }
    }

    /// The highest position that any acceptor knows to be saved. It needs no majority, so it may
    /// be behind the head. Returns as soon as it reaches `wanted`.
    pub async fn last_known_saved(&self, wanted: Lsn) -> Result<Lsn> {
        let Some(mut membership) = self.membership().filter(|_| wanted > self.start) else {
            return Ok(self.start);
        };
        let mut saved = None;
        loop {
            let mut replies = self.poll_everyone(&membership);
            while let Some(reply) = replies.next().await {
                let Some(Reply { status, .. }) = reply else { continue };
                if status.timeline_state == TimelineState::Deleted {
                    return Err(Error::not_found("the timeline has been deleted"));
                }
                if status.commit >= wanted {
                    return Ok(status.commit);
                }
                saved = saved.max(Some(status.commit));
                self.learn(&status.membership);
            }
            match self.membership().filter(|newest| newest.generation > membership.generation) {
                Some(newer) => membership = newer,
                None => return saved.ok_or_else(|| Error::unavailable("no acceptor answers")),
            }
        }
    }

    /// Returns once no majority has answered for `patience`, and otherwise never. It asks only what
    /// needs no disk, so whoever races it against an operation tells an outage from a slow majority.
    pub async fn outage(&self, patience: Duration) -> Error {
        let (mut heard_at, mut saved) = (now(), None);
        loop {
            // An operation that goes well is over by then, and has cost nothing more.
            tokio::time::sleep(OUTAGE_PAUSE).await;
            let Some(membership) = self.membership() else { continue };
            let mut replies = self.poll_everyone(&membership);
            let mut heard = Statuses::new();
            while !quorum::is_reached(&membership, &heard, |_| true)
                && let Some(reply) = waits::uncounted(replies.next()).await
            {
                let Some(Reply { from, status, .. }) = reply else { continue };
                saved = saved.max(Some(status.commit));
                if self.learn(&status.membership) {
                    heard_at = now();
                }
                heard.insert(from, status);
            }
            if quorum::is_reached(&membership, &heard, |_| true) {
                heard_at = now();
            } else if now() >= heard_at + patience {
                return no_majority(
                    patience,
                    saved,
                    &quorum::explain_suspects(&membership, &heard),
                );
            }
        }
    }

    /// Whether a majority says that its disks take more of this log.
    pub async fn has_room(&self) -> bool {
        let Some(membership) = self.membership() else { return true };
        let mut replies = self.poll_everyone(&membership);
        let mut roomy = Vec::new();
        while !membership.is_quorum(|member| roomy.contains(member)) {
            let Some(reply) = replies.next().await else { return false };
            let Some(Reply { from, status, .. }) = reply else { continue };
            self.learn(&status.membership);
            roomy.extend((status.room != Backpressure::Full).then_some(from));
        }
        true
    }

    /// Whether a member shows a tombstone, or a quorum has heard of the timeline. If neither is so,
    /// it may have been deleted so long ago that its tombstones have expired.
    pub async fn is_remembered(&self) -> bool {
        let Some(membership) = self.membership() else { return false };
        let (mut replies, mut knowing) = (self.poll_everyone(&membership), Vec::new());
        while !membership.is_quorum(|member| knowing.contains(member)) {
            let Some(reply) = replies.next().await else { return false };
            let Some(Reply { from, status, .. }) = reply else { continue };
            if status.timeline_state == TimelineState::Deleted {
                break;
            }
            knowing.extend((!status.is_blank()).then_some(from));
        }
        true
    }

    /// Whether a member shows a tombstone, or a quorum knows nothing of the timeline, as it does
    /// once its tombstones have expired. Neither can be so while the members hold a saved commit.
    ///
    /// A disk that may be an old copy is blank for another reason, so it is no part of that quorum.
    pub async fn is_gone(&self) -> bool {
        let Some(membership) = self.membership() else { return true };
        let replies: Vec<_> = self.poll_everyone(&membership).collect().await;
        let heard =
            Statuses::from_iter(replies.into_iter().flatten().map(|it| (it.from, it.status)));
        heard.values().any(|status| status.timeline_state == TimelineState::Deleted)
            || quorum::has_forgotten(&membership, &heard)
    }

    /// Deposes any writer and becomes the next. Returns the log's end, which is committed.
    pub async fn elect(&self, options: WriterOptions) -> Result<(Writer, Lsn)> {
        Writer::elect(self, options).await.context("elect a writer")
    }

    /// Follows the committed log from `from`, which is a record's end.
    pub fn reader(&self, from: Lsn, objects: Objects) -> Reader {
        Reader::new(self.clone(), from, objects)
    }

    pub(crate) fn client(&self, node: NodeName, timeout: Duration) -> protocol::Client {
        protocol::Client::new(&self.dialer, node).with_timeout(timeout)
    }

    pub(crate) fn envelope(&self, request: Request) -> Envelope {
        Envelope { tenant: self.tenant, timeline: self.timeline, request }
    }

    pub(crate) fn poll_everyone(
        &self,
        membership: &Arc<Membership>,
    ) -> FuturesUnordered<impl Future<Output = Option<Reply>> + use<>> {
        self.ask_each(membership.everyone().collect(), membership, Action::Poll)
    }

    /// Asks once. A member that is silent, or has another disk by now, gives `None`.
    pub(crate) fn ask_each(
        &self,
        members: Vec<Member>,
        membership: &Arc<Membership>,
        action: Action,
    ) -> FuturesUnordered<impl Future<Output = Option<Reply>> + use<>> {
        let ask = |to: Member| {
            let envelope =
                self.envelope(Request::lone(to, self.start, membership.clone(), action.clone()));
            let client = self.client(to.node, COURTESY_TIMEOUT);
            async move {
                let reply = waits::on(On::Quorum, client.step(envelope)).await.ok()?.map(dated);
                reply.filter(|reply| reply.outcome != Outcome::Stranger)
            }
        };
        members.into_iter().map(ask).collect()
    }

    /// The end of a log that has no membership.
    pub(crate) async fn empty_end(&self, goal: Goal) -> Result<Lsn> {
        self.check(goal).await.map(|()| self.start)
    }

    async fn check(&self, goal: Goal) -> Result<()> {
        match &self.check {
            Some(check) => check(goal).await,
            None => Ok(()),
        }
    }

    async fn achieve(&self, goal: Goal) -> Result<OperationOutcome> {
        match self.membership() {
            Some(membership) => Ok(self.run(goal, None, membership).await?.0),
            None => {
                Ok(OperationOutcome { position: self.empty_end(goal).await?, is_unanimous: true })
            }
        }
    }

    pub(crate) async fn run(
        &self,
        goal: Goal,
        deposes_through: Option<Term>,
        membership: Arc<Membership>,
    ) -> Result<(OperationOutcome, QuorumOperation)> {
        self.check(goal).await?;
        let mut operation = QuorumOperation::new(
            goal,
            self.start,
            membership,
            self.patience,
            rand::random(),
            now(),
        )
        .deposing_through(deposes_through)
        .with_floor(self.floor);
        let (replies, mut inbox) = mpsc::channel(QUEUED_REPLIES_MAX);
        let mut refusing = BTreeSet::new();
        let (wait, mut rounds) = (Wait::begin(), 0);
        loop {
            for request in operation.take_requests() {
                self.send(request, rounds + 1, replies.clone());
            }
            if let Some(result) = operation.result() {
                self.learn(operation.membership());
                wait.end(Waits::default().plus(rounds, On::Quorum));
                return Ok((result.clone()?, operation));
            }
            match tokio::time::timeout_at(instant(operation.wake_at()), inbox.recv()).await {
                Ok(Some(Ok((round, reply)))) => {
                    rounds = rounds.max(round);
                    operation.receive(reply, now());
                }
                // One acceptor may have old secrets. The others can do without it.
                Ok(Some(Err((node, refusal)))) => {
                    refusing.insert(node);
                    if !operation.membership().is_quorum(|member| !refusing.contains(&member.node))
                    {
                        return Err(refusal);
                    }
                }
                _ => operation.tick(now()),
            }
        }
    }

    /// Calls on a task of its own, so that the slowest acceptor gets the request even if the
    /// quorum operation is over by then. Of failures, only a refusal of our credentials is passed on.
    /// The reply comes with its `round`, which is one more than that of any reply before the request.
    fn send(
        &self,
        request: Request,
        round: u64,
        replies: mpsc::Sender<Result<(u64, Reply), (NodeName, Error)>>,
    ) {
        let node = request.to.node;
        let client = self.client(node, CALL_TIMEOUT);
        let envelope = self.envelope(request);
        tokio::spawn(async move {
            match client.step(envelope).await.transpose() {
                Some(Err(error)) if error.kind() != ErrorKind::Denied => {
                    tracing::debug!(%error, "an acceptor did not answer");
                }
                Some(answer) => {
                    let answer = answer.map(|reply| (round, reply)).map_err(|it| (node, it));
                    drop(replies.send(answer).await);
                }
                None => {}
            }
        });
    }
}

/// Statuses are compared by when they arrived. Quorum operations and writers date their own.
pub(crate) fn dated(mut reply: Reply) -> Reply {
    reply.status.recovery_status.received = now();
    reply
}

fn no_majority(patience: Duration, saved: Option<Lsn>, suspects: &str) -> Error {
    let known = match saved {
        Some(saved) => format!("the last position known to be saved is {saved}"),
        None => "no acceptor says how far the log is saved".to_owned(),
    };
    Error::unavailable(format_args!("no majority of acceptors for {patience:?}; {known}{suspects}"))
}
