//! Appoints, hears and dismisses the catalog's witnesses, by the rules of [`silt_consensus::witness`].

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use silt_base::{Error, ErrorKind, Result};
use silt_consensus::witness::{CatalogMark, Lease, Proof};

use super::{CatalogRollbackGuard, INTERVAL, Seen, check_raises};
use crate::bootstrap::Witnesses;
use crate::metrics::METRICS;
use crate::rows::{Appointment, Edition, Key, Raises};

/// Less than it takes to restore etcd, and many times the interval at which the catalog is read.
const LEASE: Duration = Duration::from_secs(4);

impl CatalogRollbackGuard {
    /// An embedded catalog has no second controller, and cannot be replaced under its only one.
    #[must_use]
    pub fn with_witnesses(self, witnesses: Witnesses, is_embedded: bool) -> Self {
        let lease_duration = (!is_embedded).then_some(LEASE);
        *self.lease.lock() = Lease::new(lease_duration.unwrap_or(Duration::MAX));
        Self { witnesses: Some(Arc::new(witnesses)), lease_duration, ..self }
    }

    /// False while the catalog may lack changes that only its witnesses know of.
    pub fn is_vouched_for(&self) -> bool {
        self.lease.lock().is_catalog_vouched_for()
    }

    /// An operator has given a majority of acceptors up, so silent witnesses are not waited for.
    pub async fn stop_waiting_for_witnesses(&self) -> Result<()> {
        if let Some(appointment) = self.observe().await?.0 {
            self.lease.lock().prove(&appointment, Proof::Witnesses);
        }
        Ok(())
    }

    /// Renews the lease, and returns only if the catalog has gone back.
    pub(super) async fn keep_observing(&self) -> Error {
        until_damaged(|| self.observe()).await
    }

    /// Keeps sound witnesses in office, and returns only if the catalog has gone back.
    pub(super) async fn keep_witnesses(&self) -> Error {
        until_damaged(|| self.tend_witnesses()).await
    }

    async fn observe(&self) -> Result<(Option<Appointment>, Raises)> {
        self.observe_with(&mut *self.seen.lock().await).await
    }

    async fn observe_with(&self, seen: &mut Seen) -> Result<(Option<Appointment>, Raises)> {
        let (began, rows) = (self.created.elapsed(), self.rows.speculative());
        let read = rows.transact(|transaction| async move {
            let keys = (Key::<Appointment>::all(), Key::<Raises>::all());
            tokio::try_join!(transaction.get(&keys.0), transaction.get(&keys.1))
        });
        let (appointment, raises) = read.await?;
        let raises = raises.unwrap_or_default();
        check_raises(&raises, seen.last_raise.iter(), seen.edition)?;
        seen.last_raise = raises.newest().or(seen.last_raise);
        self.note_appointment(appointment.as_ref(), began);
        Ok((appointment, raises))
    }

    pub(super) fn note_appointment(&self, found: Option<&Appointment>, read_began: Duration) {
        let mut lease = self.lease.lock();
        lease.observe(found, read_began, self.created.elapsed());
        let in_use = found.filter(|_| lease.is_held()).map_or(0, |it| it.members.len());
        METRICS.catalog_witnesses.set(in_use as i64);
        if !lease.is_held() {
            *self.witnessed_since.lock() = None;
        }
    }

    /// Fails with `Damaged` if witnesses know of a later catalog, and then raises `seen` to that.
    /// If they are silent, the catalog passes, but is not vouched for.
    pub(super) async fn ask_witnesses(&self, seen: &mut Seen) -> Result<()> {
        let Some(witnesses) = &self.witnesses else { return Ok(()) };
        let (Some(appointment), raises) = self.observe_with(seen).await? else { return Ok(()) };
        let mark = CatalogMark { generation: appointment.generation, raises };
        let refusals = witnesses.ask(&appointment, &mark).await.err().unwrap_or_default();
        seen.edition = refusals.iter().map(CatalogMark::edition).fold(seen.edition, u64::max);
        self.check_refusals(&refusals, seen.edition).await
    }

    /// Returns once a majority of the witnesses would refuse a catalog that lacks one of `raises`.
    pub(super) async fn have_witnessed(
        &self,
        appointment: &Appointment,
        raises: Raises,
        copied: u64,
    ) -> Result<()> {
        let silent = || Error::unavailable("most acceptors that witness the catalog do not answer");
        let mark = CatalogMark { generation: appointment.generation, raises };
        let outcome = self.witnesses.as_ref().ok_or_else(silent)?.show(appointment, &mark).await;
        self.have_witnesses_failed.store(outcome.is_err(), Ordering::SeqCst);
        match outcome {
            Ok(()) => self.lease.lock().prove(appointment, Proof::Witnesses),
            Err(refusals) => self.check_refusals(&refusals, copied).await.and(Err(silent()))?,
        }
        Ok(())
    }

    /// A witness also refuses a mark that has long been overtaken, so the catalog is read again.
    async fn check_refusals(&self, refusals: &[CatalogMark], least: u64) -> Result<()> {
        let known = self.rows.get(&Key::all()).await?.unwrap_or_default();
        let held = Vec::from_iter(refusals.iter().filter_map(|mark| mark.raises.newest()));
        let latest = refusals.iter().map(CatalogMark::edition).fold(least, u64::max);
        check_raises(&known, held.iter(), latest)
    }

    async fn tend_witnesses(&self) -> Result<()> {
        let Some(witnesses) = &self.witnesses else { return Ok(()) };
        match self.observe().await?.0 {
            Some(appointment) => {
                if witnesses.are_lost(&appointment) {
                    self.lease.lock().prove(&appointment, Proof::Witnesses);
                }
                let is_unfit =
                    witnesses.should_be_replaced(&appointment) || witnesses.are_down(&appointment);
                let must_end = appointment.is_ending || is_unfit && witnesses.nodes.is_leader();
                if must_end && self.dismiss_witnesses().await? || self.lease.lock().is_held() {
                    return Ok(());
                }
            }
            None => {
                let members = witnesses.candidates().filter(|_| witnesses.nodes.is_leader());
                let Some(members) = &members else { return Ok(()) };
                let appoint = self.rows.transact(|transaction| async move {
                    if transaction.get(&Key::<Appointment>::all()).await?.is_none() {
                        let Edition(generation) =
                            transaction.get(&Key::all()).await?.unwrap_or_default();
                        transaction.put(&Appointment {
                            generation,
                            members: members.clone(),
                            is_ending: false,
                        });
                    }
                    Ok(())
                });
                appoint.await?;
                tracing::info!(?members, "appointed witnesses of the catalog");
            }
        }
        // It wins the lease, so that no request has to.
        self.confirm().await
    }

    /// Leaves object storage to confirm changes alone. Returns false if that is not allowed.
    pub(super) async fn dismiss_witnesses(&self) -> Result<bool> {
        let (Some(witnesses), (Some(appointment), _)) = (&self.witnesses, self.observe().await?)
        else {
            return Ok(true);
        };
        if !self.is_vouched_for() {
            return Ok(false);
        }
        // Without object storage, even poor witnesses are better than none.
        self.copy_witnessed().await?;
        self.check_current().await?;
        let ending = Appointment { is_ending: true, ..appointment.clone() };
        self.replace_appointment(&appointment, Some(&ending)).await?;
        let leases_end = tokio::time::Instant::now() + self.lease_duration.unwrap_or_default();
        let raises = self.raise(&mut *self.seen.lock().await, None).await?.raises;
        // A majority that has this raise refuses every catalog in which they are not ending.
        let mark = CatalogMark { generation: ending.generation, raises };
        if let Err(refusals) = witnesses.show(&ending, &mark).await {
            self.check_refusals(&refusals, 0).await?;
            tokio::time::sleep_until(leases_end).await;
        }
        self.observe().await?;
        let is_allowed = self.is_vouched_for();
        if is_allowed {
            self.replace_appointment(&ending, None).await?;
            tracing::info!(members = ?ending.members, "dismissed the witnesses of the catalog");
        }
        Ok(is_allowed)
    }

    async fn replace_appointment(
        &self,
        old: &Appointment,
        new: Option<&Appointment>,
    ) -> Result<()> {
        let replace = self.rows.transact(|transaction| async move {
            if transaction.get(&Key::<Appointment>::all()).await?.as_ref() == Some(old) {
                match new {
                    Some(new) => transaction.put(new),
                    None => transaction.delete(Key::<Appointment>::all()),
                }
            }
            Ok(())
        });
        replace.await
    }
}

async fn until_damaged<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> Error {
    loop {
        match step().await.map(drop) {
            Err(error) if error.kind() == ErrorKind::Damaged => return error,
            Err(error) => tracing::debug!(%error, "cannot look after the catalog's witnesses"),
            Ok(()) => {}
        }
        tokio::time::sleep(INTERVAL).await;
    }
}
