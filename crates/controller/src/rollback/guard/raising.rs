//! The transaction that raises the edition. It fails on a catalog that lacks what this controller knows.

use std::convert::Infallible;
use std::time::Duration;

use silt_base::Result;

use super::checks::{check, check_own, check_raises, put_back};
use super::{CatalogRollbackGuard, Listing, Seen};
use crate::metrics::METRICS;
use crate::rows::{Appointment, CommitTrace, Edition, Key, Raise, Raises, Row};

const TRACE_SWEEP_INTERVAL: Duration = Duration::from_secs(600);
const DELETIONS_PER_TRANSACTION: usize = 100;

/// The catalog, as a raise has left it.
pub(super) struct Raised {
    pub raise: Raise,
    pub raises: Raises,
    pub appointment: Option<Appointment>,
}

impl CatalogRollbackGuard {
    /// Commits the next edition. Without a `listing`, the last one stands in.
    pub(super) async fn raise(&self, seen: &mut Seen, listing: Option<&Listing>) -> Result<Raised> {
        let latest = seen.copied.map_or(0, |raise| raise.edition);
        let last_listing = Listing { latest, raises: Vec::from_iter(seen.copied) };
        let listing = listing.unwrap_or(&last_listing);
        seen.edition = seen.edition.max(listing.latest);
        seen.attempts += 1;
        seen.readings += 1;
        let Seen { edition: least, attempts: attempt, last_raise, own, .. } = *seen;
        let (traces, further_traces) = &self.rows.traces().awaited();
        let raise = self.transact_in_turn(|transaction| async move {
            let keys = (Key::all(), Key::all(), Key::<Appointment>::all());
            let (edition, raises, mut appointment) = tokio::try_join!(
                transaction.get(&keys.0),
                transaction.get(&keys.1),
                transaction.get(&keys.2),
            )?;
            let Edition(edition) = edition.unwrap_or_default();
            check(edition, least)?;
            let mut raises = raises.unwrap_or_default();
            // This raise settles all editions below the listed ones, so no later check would see them.
            let listing = self.copies.extend(listing, &raises).await?;
            // The listing may lack the last one, and this raise would vouch for it from now on.
            check_raises(&raises, listing.raises.iter().chain(&last_raise), listing.latest)?;
            check_own(&raises, own, least)?;
            if self.rows.lacks_any_within(&transaction, traces).await? {
                return Err(put_back(least));
            }
            let raise = Raise { edition: edition + 1, start: self.start, attempt };
            raises.add(raise, listing.latest);
            transaction.put(&raises);
            transaction.put(&Edition(raise.edition));
            if let Some((appointment, witnesses)) =
                appointment.as_mut().zip(self.witnesses.as_ref())
            {
                let holders = appointment.holders.len();
                self.lease.lock().join_or_leave(appointment, witnesses.controller);
                if appointment.holders.len() != holders {
                    transaction.put(&*appointment);
                }
            }
            Ok(Raised { raise, raises, appointment })
        });
        let raised = raise.await?;
        METRICS.catalog_raises.inc();
        (seen.edition, seen.last_raise) = (raised.raise.edition, Some(raised.raise));
        seen.own = Some(raised.raise);
        self.note_appointment(raised.appointment.as_ref());
        if self.rows.lacks_any(further_traces).await? {
            return Err(put_back(least));
        }
        self.rows.traces().spend(&[&traces[..], further_traces].concat());
        Ok(raised)
    }

    /// Deletes what controllers left that have long since ended.
    pub(super) async fn keep_deleting_traces(&self) -> Infallible {
        let mut seen = Vec::new();
        loop {
            tokio::time::sleep(TRACE_SWEEP_INTERVAL).await;
            if let Err(error) = self.delete_old_traces(&mut seen).await {
                tracing::debug!(%error, "cannot delete the traces of old commits");
            }
        }
    }

    /// A mistake only stops a controller that has slept through the starts of many others.
    async fn delete_old_traces(&self, seen: &mut Vec<CommitTrace>) -> Result<()> {
        let mut old = std::mem::replace(seen, self.rows.all(Key::all()).await?);
        let raises = self.rows.get(&Key::<Raises>::all()).await?.unwrap_or_default();
        old.retain(|it| seen.contains(it) && it.start != self.start && !raises.has_start(it.start));
        for batch in old.chunks(DELETIONS_PER_TRANSACTION) {
            self.rows.write(|it| batch.iter().for_each(|trace| it.delete(trace.key()))).await?;
        }
        Ok(())
    }
}
