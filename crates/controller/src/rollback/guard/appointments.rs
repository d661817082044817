//! Appoints, hears and dismisses the catalog's witnesses, by the rules of [`silt_consensus::witness`].

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use silt_base::{Error, ErrorKind, Result};
use silt_consensus::witness::{CatalogMark, Proof};
use tokio::time::Instant;

use super::checks::check_raises;
use super::{CatalogRollbackGuard, INTERVAL, Seen};
use crate::metrics::METRICS;
use crate::rollback::Witnesses;
use crate::rows::{Appointment, Edition, Key, Raises};

/// How long a dismissal waits for other controllers to give up their leases, and how often it looks.
const RELEASE_PATIENCE: Duration = Duration::from_secs(4);
const RELEASE_PAUSE: Duration = Duration::from_millis(100);

impl CatalogRollbackGuard {
    #[must_use]
    pub fn with_witnesses(self, witnesses: Witnesses) -> Self {
        Self { witnesses: Some(Arc::new(witnesses)), ..self }
    }

    /// An operator has given a majority of acceptors up, so silent witnesses are not waited for.
    pub async fn stop_waiting_for_witnesses(&self) -> Result<()> {
        Box::pin(self.dismiss_witnesses(true)).await.map(drop)
    }

    /// Keeps sound witnesses in office, and returns only if the catalog has gone back.
    pub(super) async fn keep_witnesses(&self) -> Error {
        loop {
            match self.tend_witnesses().await {
                Err(error) if error.kind() == ErrorKind::Damaged => return error,
                Err(error) => tracing::debug!(%error, "cannot look after the catalog's witnesses"),
                Ok(()) => {}
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }

    /// Holds up no raise: its read starts over whenever any controller raises, for seconds if the
    /// catalog is slow. What it has read is noted only if nothing newer can have been noted meanwhile.
    pub(crate) async fn observe(&self) -> Result<Option<Appointment>> {
        let Seen { last_raise, readings, .. } = *self.seen.lock().await;
        let (appointment, raises) = self.read_appointment().await?;
        let mut seen = self.seen.lock().await;
        check_raises(&raises, last_raise.iter(), seen.edition)?;
        if seen.readings == readings {
            self.note_reading(&mut seen, appointment.as_ref(), &raises);
        }
        Ok(appointment)
    }

    async fn read_appointment(&self) -> Result<(Option<Appointment>, Raises)> {
        let rows = self.rows.speculative();
        let read = rows.transact(|transaction| async move {
            let keys = (Key::<Appointment>::all(), Key::<Raises>::all());
            tokio::try_join!(transaction.get(&keys.0), transaction.get(&keys.1))
        });
        let (appointment, raises) = read.await?;
        Ok((appointment, raises.unwrap_or_default()))
    }

    fn note_reading(&self, seen: &mut Seen, appointment: Option<&Appointment>, raises: &Raises) {
        seen.readings += 1;
        seen.last_raise = raises.newest().or(seen.last_raise);
        self.note_appointment(appointment);
    }

    pub(super) fn note_appointment(&self, found: Option<&Appointment>) {
        let mut lease = self.lease.lock();
        lease.observe(found);
        let in_use = found.filter(|_| lease.is_held()).map_or(0, |it| it.members.len());
        METRICS.catalog_witnesses.set(in_use as i64);
        if found.is_none() {
            METRICS.catalog_witnesses_silent.set(0);
        }
        if !lease.is_held() {
            *self.witnessed_since.lock() = None;
        }
        drop(lease);
        self.note_vouching();
    }

    /// Fails with `Damaged` if witnesses know of a later catalog, and then raises `seen` to that.
    /// If they are silent, the catalog passes, but is not vouched for.
    pub(super) async fn ask_witnesses(&self, seen: &mut Seen) -> Result<()> {
        let Some(witnesses) = &self.witnesses else { return Ok(()) };
        let (appointment, raises) = self.read_appointment().await?;
        check_raises(&raises, seen.last_raise.iter(), seen.edition)?;
        self.note_reading(seen, appointment.as_ref(), &raises);
        let Some(appointment) = appointment else { return Ok(()) };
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
        let silent = || {
            let names = Vec::from_iter(appointment.members.iter().map(|it| it.node.as_str()));
            Error::unavailable(format_args!(
                "most acceptors that witness the catalog do not answer ({}): start them, or read \
                 \"The catalog's witnesses are silent\" in docs/runbook.md",
                names.join(", ")
            ))
        };
        let mark = CatalogMark { generation: appointment.generation, raises };
        let outcome = self.witnesses.as_ref().ok_or_else(silent)?.show(appointment, &mark).await;
        self.unwitnessed_raises.fetch_add(outcome.is_err().into(), Ordering::SeqCst);
        METRICS.catalog_witnesses_silent.set(outcome.is_err().into());
        match outcome {
            Ok(()) => self.lease.lock().prove(appointment, Proof::Witnesses),
            Err(refusals) => self.check_refusals(&refusals, copied).await.and(Err(silent()))?,
        }
        self.note_vouching();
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
        self.forget_vouched_restore().await?;
        match self.observe().await? {
            Some(appointment) => {
                let is_unfit = witnesses.should_be_replaced(&appointment)
                    || witnesses.are_down(&appointment)
                    || witnesses.are_lost(&appointment);
                let must_end = appointment.is_ending
                    || is_unfit && witnesses.nodes.is_leader()
                    || witnesses.has_lost_a_holder(&appointment, self.start);
                if must_end && self.dismiss_witnesses(false).await? || self.lease.lock().is_held() {
                    return Ok(());
                }
            }
            None => {
                let members = witnesses.candidates().filter(|_| witnesses.nodes.is_leader());
                let Some(members) = &members else { return Ok(()) };
                // An acceptor counts as well for some seconds after it has stopped.
                if !witnesses.do_most_answer(members).await {
                    return Ok(());
                }
                let appoint = self.rows.transact(|transaction| async move {
                    if transaction.get(&Key::<Appointment>::all()).await?.is_none() {
                        let Edition(generation) =
                            transaction.get(&Key::all()).await?.unwrap_or_default();
                        transaction.put(&Appointment::new(generation, members.clone()));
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
    pub(super) async fn dismiss_witnesses(&self, are_given_up: bool) -> Result<bool> {
        let (Some(witnesses), Some(appointment)) = (&self.witnesses, self.observe().await?) else {
            return Ok(true);
        };
        let are_given_up = are_given_up || witnesses.are_lost(&appointment);
        self.check_current().await?;
        // Unless object storage takes puts, even poor witnesses are better than none.
        if !are_given_up && !appointment.is_ending {
            let copied = self.seen.lock().await.copied;
            let put_again = try_join_all(copied.map(|it| self.copies.put(it)));
            tokio::try_join!(put_again, self.copy_witnessed())?;
        }
        let generation = appointment.generation;
        self.change_appointment(generation, |it| Some(Appointment { is_ending: true, ..it }))
            .await?;
        let raised = self.raise(&mut *self.seen.lock().await, None).await?;
        let Some(ending) = raised.appointment.filter(|it| it.generation == generation) else {
            return Ok(true);
        };
        // A majority that has this raise refuses every catalog in which they are not ending.
        let shown =
            witnesses.show(&ending, &CatalogMark { generation, raises: raised.raises }).await;
        if let Err(refusals) = &shown {
            self.check_refusals(refusals, 0).await?;
        }
        let needs_release = !(are_given_up || shown.is_ok() && ending.is_ending);
        let unless_released = |it: Appointment| (needs_release && !it.is_released()).then_some(it);
        let deadline = Instant::now() + RELEASE_PATIENCE;
        while self.change_appointment(generation, unless_released).await?.is_some() {
            if Instant::now() >= deadline || witnesses.has_lost_a_holder(&ending, self.start) {
                return Ok(false);
            }
            tokio::time::sleep(RELEASE_PAUSE).await;
        }
        tracing::info!(members = ?ending.members, "dismissed the witnesses of the catalog");
        Ok(true)
    }

    /// Changes or deletes the appointment of `generation`, and returns what is left of it.
    async fn change_appointment(
        &self,
        generation: u64,
        change: impl Fn(Appointment) -> Option<Appointment> + Copy,
    ) -> Result<Option<Appointment>> {
        let Seen { edition, last_raise, .. } = *self.seen.lock().await;
        let change = self.rows.transact(|transaction| async move {
            let keys = (Key::<Appointment>::all(), Key::<Raises>::all());
            let (found, raises) =
                tokio::try_join!(transaction.get(&keys.0), transaction.get(&keys.1))?;
            // What the witnesses said of this catalog does not hold for one that was put back since.
            check_raises(&raises.unwrap_or_default(), last_raise.iter(), edition)?;
            let Some(old) = found.filter(|it| it.generation == generation) else { return Ok(None) };
            let new = change(old.clone());
            match &new {
                Some(new) if *new == old => {}
                Some(new) => transaction.put(new),
                None => transaction.delete(keys.0),
            }
            Ok(new)
        });
        change.await
    }
}
