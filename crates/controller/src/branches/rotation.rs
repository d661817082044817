//! Giving a branch new passwords, and ending the sessions that the old ones opened.
//!
//! Stopping the computes ends those sessions. It also leaves nothing to reach for a gateway that
//! remembers an old password while controllers are down.

use futures::future::join_all;
use silt_base::{ComputeId, Error, Result};

use super::{BranchPath, Branches};
use crate::rows::{Branch, Receipt, RequestId, Row, Slot, Timeline, TimelineRef, Token, Work};

const DONE: &str = "has new passwords";

impl Branches {
    pub async fn rotate_passwords(
        &self,
        path: BranchPath<'_>,
        request: RequestId,
    ) -> Result<Branch> {
        let rotate = self.rows.transact(|transaction| async move {
            let branch = self.settled(&transaction, path).await?;
            request.caller.require_access(&branch)?;
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                let annex = Receipt::annex_of(&transaction, request).await?;
                let branch = path.check_same(&annex, branch)?;
                let ids = receipt.made.iter().flat_map(|ids| ids.split_whitespace());
                return Ok((branch, ids.map(str::parse).collect::<Result<_>>()?, None));
            }
            // The list is whole: a new writer changes its slot, and a new reader the branch's row.
            transaction.prefetch(Slot::of_writers(branch.timeline)).await?;
            let slots = self.rows.all(Slot::of(branch.timeline)).await?;
            let old = Vec::from_iter(slots.iter().flat_map(Slot::computes).map(|it| it.id));
            let task = Work::EndSessions(branch.timeline_ref(), old.clone()).backstop();
            transaction.put(&task);
            let mut branch = Branch { salt: rand::random(), ..branch };
            // A maker that cannot fetch the new password has no more to do with the branch.
            if let Some(maker) = branch.safeguards.made_by
                && (branch.safeguards.was_protected
                    || Token::unrevoked(&transaction, maker)
                        .await?
                        .is_none_or(|it| it.has_expired()))
            {
                branch.safeguards.made_by = None;
            }
            transaction.put(&branch);
            let made = Some(old.iter().map(|id| format!("{id} ")).collect());
            transaction.put(&Receipt { made, ..Receipt::new(request) });
            transaction.put(&Receipt::annex(request, branch.id));
            path.audit(request, "branch.rotate-password").record(&transaction);
            Ok((branch, old, Some(task)))
        });
        let (branch, old, task) = rotate.await?;
        self.end_sessions(branch.timeline_ref(), &old).await?;
        if let Some(task) = task {
            self.rows.write(|transaction| transaction.delete(task.key())).await?;
        }
        // No task need wait for their hosts, whose next report has them stopped.
        if let Some(timeline) = self.rows.get(&Timeline::at(branch.timeline_ref())).await? {
            self.computes.end_lost_readers(&timeline, &format!("{path} {DONE}")).await?;
        }
        self.end_stray_readers(path, DONE).await.map(|()| branch)
    }

    /// Stops the `old` computes and fences every writer from before them, but spares later ones.
    pub async fn end_sessions(&self, timeline: TimelineRef, old: &[ComputeId]) -> Result<()> {
        let slots = self.rows.all(Slot::of(timeline.id)).await?;
        let doomed = slots.iter().flat_map(Slot::computes).filter(|it| old.contains(&it.id));
        let stops = join_all(doomed.map(|compute| self.computes.end_sessions(compute))).await;
        stops.into_iter().collect::<Result<()>>()?;
        let Some(timeline) = self.rows.get(&Timeline::at(timeline)).await? else { return Ok(()) };
        if timeline.is_ended {
            return Ok(());
        }
        let has_no_successor = || async {
            match self.computes.writer(timeline.id).await? {
                // One that runs has won an election, which has deposed all before it.
                Some(later) if !self.computes.has_lost_host(&later) => {
                    let is_starting =
                        |error| Error::unavailable(format_args!("a writer is starting: {error}"));
                    self.computes.inspect(&later).await.map(|_| false).map_err(is_starting)
                }
                _ => Ok(true),
            }
        };
        self.depose_if(&timeline, has_no_successor).await
    }
}
