//! Deals with single acceptors of a timeline, when its quorum is in doubt or lost.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use silt_base::{Error, Lsn, Member, Membership, Result, Term};
use silt_consensus::quorum::{self, Statuses};
use silt_consensus::{Action, Outcome, Reply, Request, Status};
use silt_objects::Objects;

use crate::log::{CALL_TIMEOUT, COURTESY_TIMEOUT, dated};
use crate::{Log, archive};

/// What a set of acceptors said of one timeline. Each that was asked is in one field.
#[derive(Debug, Default)]
pub struct Census {
    /// Those that answered, whether or not they have heard of the timeline.
    pub statuses: Statuses,
    /// Those whose node answered from another disk.
    pub displaced: BTreeSet<Member>,
    pub silent: BTreeSet<Member>,
}

impl Log {
    /// Polls `acceptors` and the members, once, and then the members of any newer membership that
    /// they show, which this handle learns. It changes nothing on them.
    pub async fn census(&self, acceptors: impl IntoIterator<Item = Member>) -> Census {
        let (mut census, mut asked) = (Census::default(), BTreeSet::new());
        let mut due = Vec::from_iter(acceptors);
        loop {
            due.extend(self.membership().iter().flat_map(|it| it.everyone()));
            due.retain(|member| asked.insert(*member));
            if due.is_empty() {
                return census;
            }
            let known = &self.membership().unwrap_or_else(|| Membership::UNKNOWN.into());
            let poll = |to| async move {
                let poll = Request::lone(to, self.start, known.clone(), Action::Poll);
                let reply = self.client(to.node, COURTESY_TIMEOUT).step(self.envelope(poll)).await;
                (to, reply.ok().flatten().map(dated))
            };
            for (member, reply) in join_all(due.drain(..).map(poll)).await {
                match reply {
                    None => _ = census.silent.insert(member),
                    Some(Reply { outcome: Outcome::Stranger, .. }) => {
                        census.displaced.insert(member);
                    }
                    Some(Reply { status, .. }) => {
                        self.learn(&status.membership);
                        census.statuses.insert(member, status);
                    }
                }
            }
        }
    }

    /// Whether a quorum shows this handle's membership or an older one, before any shows another.
    pub async fn is_membership_current(&self) -> bool {
        let Some(membership) = self.membership() else { return true };
        let (mut replies, mut heard) = (self.poll_everyone(&membership), Statuses::new());
        while !quorum::is_reached(&membership, &heard, |_| true) {
            let Some(reply) = replies.next().await else { return false };
            let Some(Reply { from, status, .. }) = reply else { continue };
            if status.membership.is_news_to(&membership) {
                return false;
            }
            heard.insert(from, status);
        }
        true
    }

    /// Whether no member can ever show WAL beyond `uploaded` with a commit position before `position`.
    /// Members that all answer are first brought level, if that is needed.
    ///
    /// A power cut can take a commit position back, but only to that of the member's last append.
    pub async fn has_no_tail_across(&self, position: Lsn, uploaded: Lsn) -> bool {
        let Some(membership) = self.membership() else { return true };
        let check = async || {
            let replies: Vec<_> = self.poll_everyone(&membership).collect().await;
            let replies: Vec<Reply> = replies.into_iter().collect::<Option<_>>()?;
            let is_uploaded = replies.iter().all(|it| it.status.end <= uploaded);
            is_uploaded.then(|| replies.iter().all(|it| it.status.commit >= position))
        };
        match check().await {
            Some(false) => self.catch_up().await.is_ok() && check().await == Some(true),
            answer => answer.is_some(),
        }
    }

    /// The term that wrote up to the committed `position`, or zero if no member can tell.
    pub async fn author_of(&self, position: Lsn) -> Term {
        let Some(membership) = self.membership() else { return Term(0) };
        let mut replies = self.poll_everyone(&membership);
        while let Some(reply) = replies.next().await {
            if let Some(Reply { status, .. }) = reply.filter(|it| it.status.commit >= position) {
                return status.history.term_lsn(position).author;
            }
        }
        Term(0)
    }

    /// Durably seals one acceptor, which has shown `status`, unless it has nothing to do with the log.
    pub async fn fence(&self, acceptor: Member, status: &Status) -> Result<()> {
        let known = self.membership().filter(|known| known.includes(acceptor));
        let membership = known.unwrap_or_else(|| status.membership.clone());
        if membership.members.is_empty() {
            return Ok(());
        }
        match self.ask(Request::lone(acceptor, self.start, membership, Action::Fence)).await? {
            Outcome::Done => Ok(()),
            _ => Err(Error::unavailable(format_args!("{} has changed its disk", acceptor.node))),
        }
    }

    /// The runs that one member has beyond those that it knows to be committed, as of `status`.
    pub async fn fetch_tail(&self, member: Member, status: &Status) -> Result<Vec<Bytes>> {
        let (term, mut from, mut runs) = (status.history.term(), status.commit, Vec::new());
        while from < status.end {
            let fetch = Action::Fetch { term, from };
            match self
                .ask(Request::lone(member, self.start, status.membership.clone(), fetch))
                .await?
            {
                Outcome::Fetched { bytes, .. } if !bytes.is_empty() => {
                    from += bytes.len() as u64;
                    runs.push(bytes);
                }
                _ => return Err(Error::unavailable(format_args!("{}'s WAL changed", member.node))),
            }
        }
        Ok(runs)
    }

    /// Copies what one acceptor has as committed from `from` on to the archive, where readers look
    /// when no member has it.
    pub async fn archive_from(
        &self,
        holder: Member,
        mut from: Lsn,
        objects: &Objects,
    ) -> Result<()> {
        let Self { tenant, timeline, .. } = *self;
        let client = self.client(holder.node, CALL_TIMEOUT);
        loop {
            let excerpt = client.read(tenant, timeline, from, usize::MAX, Duration::ZERO).await?;
            let next = excerpt.trimmed.max(from + excerpt.bytes.len() as u64);
            if next == from {
                return Ok(());
            }
            if !excerpt.bytes.is_empty() {
                archive::put(objects, tenant, timeline, from, excerpt.bytes).await?;
            }
            from = next;
        }
    }

    /// Copies one acceptor's tail to the archive, up to `end`. The caller knows that much to be committed.
    pub async fn archive_tail(
        &self,
        holder: Member,
        status: &Status,
        end: Lsn,
        objects: &Objects,
    ) -> Result<()> {
        let mut from = status.commit;
        for mut run in self.fetch_tail(holder, status).await? {
            run.truncate(end.since(from) as usize);
            let start = from;
            from += run.len() as u64;
            if !run.is_empty() {
                archive::put(objects, self.tenant, self.timeline, start, run).await?;
            }
        }
        Ok(())
    }

    async fn ask(&self, request: Request) -> Result<Outcome> {
        let reply = self.client(request.to.node, CALL_TIMEOUT).step(self.envelope(request)).await?;
        Ok(reply.ok_or_else(|| Error::internal("an acceptor gave no reply"))?.outcome)
    }
}
