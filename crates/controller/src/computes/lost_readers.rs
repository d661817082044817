//! Read-only computes whose leases have ended without their hosts' word.
//!
//! They ask no acceptor, so nothing fences them, and a gateway that remembers a login still finds them.
//! So a request that voids their URLs takes effect at once, but succeeds only once their hosts have answered.

use futures::future::join_all;
use silt_base::{BootId, Error, NodeName, Result, TimelineId};
use silt_wire::protocol::compute;

use super::{Computes, PROMPT_ANSWER};
use crate::rows::{
    Compute, EndedBoot, Key, LostReader, Node, Row, Slot, StrayReaders, Timeline, Transaction,
};

/// Beyond so many, a timeline forgets those whose hosts are back, and so have been told to stop them.
const REMEMBERED: usize = 16;

/// The readers of `timeline` that may outlive the URLs of `branch`: its lost ones, and `leased`.
pub fn stray_readers(
    branch: &str,
    timeline: &Timeline,
    leased: &[Compute],
) -> Option<StrayReaders> {
    let leased = leased.iter().map(|it| LostReader { id: it.id, host: it.host });
    let readers = Vec::from_iter(timeline.lost_readers.iter().copied().chain(leased));
    (!readers.is_empty()).then(|| StrayReaders {
        tenant: timeline.tenant.name.clone(),
        branch: branch.into(),
        timeline: timeline.id,
        readers,
    })
}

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

    /// The read-only computes that have leases on `timeline`.
    pub async fn readers(&self, timeline: TimelineId) -> Result<Vec<Compute>> {
        let slots = self.rows.all(Slot::of(timeline)).await?;
        Ok(slots.iter().flat_map(Slot::computes).filter(|it| !it.is_writer()).cloned().collect())
    }

    /// Kills `readers` where their hosts answer promptly, and returns the others. All keep their leases.
    pub async fn kill_readers(&self, readers: Vec<Compute>) -> Vec<Compute> {
        let kill = async |reader: Compute| self.kill(&reader).await.is_err().then_some(reader);
        join_all(readers.into_iter().map(kill)).await.into_iter().flatten().collect()
    }

    /// Succeeds once no lost reader of `timeline` can answer a client. A failure begins with `done`,
    /// which says what has taken effect all the same.
    pub async fn end_lost_readers(&self, timeline: &Timeline, done: &str) -> Result<()> {
        let readers = &timeline.lost_readers;
        if readers.is_empty() {
            return Ok(());
        }
        self.end_all(readers, done).await?;
        let forget = self.rows.transact(|transaction| async move {
            if let Some(mut now) = transaction.get(&timeline.key()).await? {
                now.lost_readers.retain(|it| !readers.contains(it));
                transaction.put(&now);
            }
            Ok(())
        });
        forget.await
    }

    /// Like [`Self::end_lost_readers`], for the rows under `prefix`.
    pub async fn end_stray_readers(&self, prefix: Key<StrayReaders>, done: &str) -> Result<()> {
        let end = async |strays: &StrayReaders| {
            self.end_all(&strays.readers, done).await?;
            let forget = self.rows.transact(|transaction| async move {
                if transaction.get(&strays.key()).await?.as_ref() == Some(strays) {
                    transaction.delete(strays.key());
                }
                Ok(())
            });
            forget.await
        };
        join_all(self.rows.all(prefix).await?.iter().map(end)).await.into_iter().collect()
    }

    /// For a run of a host that is heard. A declaration would otherwise cover its later readers too.
    pub(super) async fn withdraw_declaration(&self, host: NodeName, boot: BootId) -> Result<()> {
        if let Some(mistaken) = self.rows.get(&EndedBoot::at(host, boot)).await? {
            tracing::warn!(%host, "a host that was declared off is running");
            self.rows.write(|transaction| transaction.delete(mistaken.key())).await?;
        }
        Ok(())
    }

    async fn end_all(&self, readers: &[LostReader], done: &str) -> Result<()> {
        join_all(readers.iter().map(|it| self.end_lost_reader(it, done)))
            .await
            .into_iter()
            .collect()
    }

    async fn end_lost_reader(
        &self,
        &LostReader { id, host }: &LostReader,
        done: &str,
    ) -> Result<()> {
        // A host is removed only after it is switched off.
        let Some(Node { boot, .. }) = self.rows.get(&Node::at(host)).await? else { return Ok(()) };
        let client = compute::Client::new(&self.dialer, host).with_timeout(PROMPT_ANSWER);
        match self.nodes.unless_down(host, client.stop(id, true)).await {
            Err(error) if self.rows.get(&EndedBoot::at(host, boot)).await?.is_none() => {
                Err(Error::unavailable(format_args!(
                    "{done}, but an old read-only URL may still work on {host} until a controller \
                     reaches that host again ({error}); if its machine is off for certain, an \
                     operator can run `silt node declare-off {host} {boot}`"
                )))
            }
            _ => Ok(()),
        }
    }
}
