//! Read-only computes whose leases have ended without their hosts' word.
//!
//! They ask no acceptor, so nothing fences them, and a gateway that remembers a login still finds them.

use futures::future::join_all;
use silt_base::{Error, Result};
use silt_wire::protocol::compute;

use super::{Computes, PROMPT_ANSWER};
use crate::rows::{Compute, EndedBoot, LostReader, Node, Row, Timeline, Transaction};

/// Beyond so many, a timeline forgets those whose hosts are back, and so have been told to stop them.
const REMEMBERED: usize = 16;

impl Computes {
    /// Belongs in the transaction that ends the lease.
    pub(super) async fn note_if_reader(
        &self,
        transaction: &Transaction,
        lost: &Compute,
    ) -> Result<()> {
        let reader = LostReader { id: lost.id, host: lost.host };
        if !lost.is_writer()
            && let Some(mut timeline) = transaction.get(&Timeline::at(lost.timeline)).await?
            && !timeline.lost_readers.contains(&reader)
        {
            if timeline.lost_readers.len() >= REMEMBERED {
                timeline.lost_readers.retain(|it| self.nodes.roster().is_down(it.host));
            }
            timeline.lost_readers.push(reader);
            transaction.put(&timeline);
        }
        Ok(())
    }

    /// Succeeds once none of them can answer a client.
    pub async fn end_lost_readers(&self, timeline: &Timeline) -> Result<()> {
        let readers = &timeline.lost_readers;
        if readers.is_empty() {
            return Ok(());
        }
        let ends = join_all(readers.iter().map(|reader| self.end_lost_reader(reader))).await;
        ends.into_iter().collect::<Result<()>>()?;
        let forget = self.rows.transact(|transaction| async move {
            if let Some(mut now) = transaction.get(&timeline.key()).await? {
                now.lost_readers.retain(|it| !readers.contains(it));
                transaction.put(&now);
            }
            Ok(())
        });
        forget.await
    }

    async fn end_lost_reader(&self, &LostReader { id, host }: &LostReader) -> Result<()> {
        // A host is removed only after it is switched off.
        let Some(Node { boot, .. }) = self.rows.get(&Node::at(host)).await? else { return Ok(()) };
        let client = compute::Client::new(&self.dialer, host).with_timeout(PROMPT_ANSWER);
        match self.nodes.unless_down(host, client.stop(id, true)).await {
            Err(error) if self.rows.get(&EndedBoot::at(host, boot)).await?.is_none() => {
                Err(Error::unavailable(format_args!(
                    "the passwords are new, but an old read-only URL may still work on {host} \
                     ({error}); repeat this once that host is back; if its machine is off for \
                     certain, an operator can run `silt node declare-off {host} {boot}`"
                )))
            }
            _ => Ok(()),
        }
    }
}
