//! Moves a timeline's log to other acceptors, by joint quorum.
//!
//! The catalog holds the whole state of a move, so whoever finds a joint membership carries on.

use std::sync::Arc;

use silt_base::{Error, Member, Membership, Result};
use silt_log_client::Acceptors;

use super::{Nodes, placement};
use crate::metrics::METRICS;
use crate::rows::{Row, Rows, Timeline, TimelineRef, Transaction, Work};

pub struct Memberships {
    rows: Rows,
    nodes: Arc<Nodes>,
    acceptors: Acceptors,
}

impl Memberships {
    pub fn new(rows: Rows, nodes: Arc<Nodes>, acceptors: Acceptors) -> Self {
        Self { rows, nodes, acceptors }
    }

    /// Replaces the timeline's retired members where there are others to take their seats.
    pub async fn repair(&self, timeline: TimelineRef) -> Result<()> {
        let Some(joint) = self.begin(timeline).await? else { return Ok(()) };
        let Some(Membership { members, successors: Some(successors), .. }) = &joint.membership
        else {
            return Ok(());
        };
        match self.acceptors.log(timeline.tenant, &joint.spec()).hand_over().await {
            Ok(()) => {
                self.end(&joint, successors, members).await?;
                METRICS.memberships_changed.inc();
                tracing::info!(timeline = %timeline.id, ?successors, "moved a log");
                Ok(())
            }
            Err(error) => {
                // Going back is safe too: all that was saved meanwhile is on an old majority.
                let mut joining = successors.iter().filter(|member| !members.contains(member));
                if joining.any(|member| placement::is_retired(&self.nodes.roster(), *member)) {
                    self.end(&joint, members, successors).await?;
                }
                Err(error)
            }
        }
    }

    /// The timeline's row, made joint if it should be and was not yet.
    async fn begin(&self, timeline: TimelineRef) -> Result<Option<Timeline>> {
        let begin = self.rows.transact(|transaction| async move {
            let Some(mut row) = transaction.get(&Timeline::at(timeline)).await? else {
                return Ok(None);
            };
            let settled = row.membership.clone().filter(|now| now.successors.is_none());
            if let Some(Membership { generation, members, .. }) = settled {
                let mut roster = self.nodes.roster();
                let successors = placement::successors(&roster, &members);
                if let Some(chosen) = &successors {
                    chosen.iter().for_each(|member| roster.count_placed(member.node));
                    let joint = Membership { generation: generation.next(), members, successors };
                    set_membership(&transaction, &mut row, joint);
                    transaction.put(&Work::FinishMove(timeline).backstop());
                }
            }
            Ok(Some(row))
        });
        begin.await
    }

    /// Ends the joint membership with `staying` as the members, and tells `former` so.
    async fn end(&self, joint: &Timeline, staying: &[Member], former: &[Member]) -> Result<()> {
        let end = self.rows.transact(|transaction| async move {
            let row = transaction.get(&joint.key()).await?;
            let unchanged = row.filter(|row| row.membership == joint.membership);
            let mut row =
                unchanged.ok_or_else(|| Error::conflict("another controller was first"))?;
            let generation = row.membership.as_ref().expect("it is joint").generation.next();
            let settled = Membership { generation, members: staying.to_vec(), successors: None };
            set_membership(&transaction, &mut row, settled);
            Ok(row)
        });
        let row = end.await?;
        self.acceptors.log(row.tenant.id, &row.spec()).announce(former).await;
        Ok(())
    }
}

/// Stores a timeline's new membership, and keeps the index by acceptor in step.
pub fn set_membership(transaction: &Transaction, timeline: &mut Timeline, membership: Membership) {
    timeline.seats().for_each(|seat| transaction.delete(seat.key()));
    timeline.membership = Some(membership);
    timeline.seats().for_each(|seat| transaction.put(&seat));
    transaction.put(timeline);
}
