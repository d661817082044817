//! Computes as the catalog knows them: stopping them, and ending their leases.
//!
//! Unless a compute is meant to stop, its lease ends only on its host's word, or when nobody
//! reaches that host. Ending it stops the compute, and lets a successor fence it.

mod asynchronous;
mod lost_readers;
mod stops;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join_all, try_join_all};
use silt_api::Timestamp;
use silt_base::{BootId, ComputeId, Error, ErrorKind, Lsn, NodeName, Result, TenantId, TimelineId};
use silt_log_client::Head;
use silt_wire::protocol::compute::{self, ComputeInfo, ServerLog};
use silt_wire::protocol::control::ComputeAdvice;
use silt_wire::{Dialer, Role};

pub use self::lost_readers::stray_readers;
pub use self::stops::Unlogged;
use crate::cluster::{LastMoves, Nodes, Shards};
use crate::history;
use crate::rows::{self, Compute, Key, Row, Rows, Slot, Timeline, Transaction};

const REWRITE_WITHIN: Duration = Duration::from_hours(24);
/// For calls that a live host answers at once.
const PROMPT_ANSWER: Duration = Duration::from_secs(2);
/// A compute that its host has not heard of by now was recorded by a controller that then failed.
const START_WITHIN: Duration = Duration::from_secs(60);

/// What is known of a compute's end when its lease ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    /// Its host vouches for its unlogged data, so no earlier crash matters any more.
    Clean,
    /// It has lost none, or was meant to.
    Harmless,
    Doubtful,
    /// It may even still run.
    Unheard,
}

pub struct Computes {
    rows: Rows,
    nodes: Arc<Nodes>,
    shards: Arc<Shards>,
    dialer: Dialer,
}

impl Computes {
    pub fn new(rows: Rows, nodes: Arc<Nodes>, shards: Arc<Shards>, dialer: Dialer) -> Self {
        Self { rows, nodes, shards, dialer }
    }

    pub fn host(&self, compute: &Compute) -> compute::Client {
        compute::Client::new(&self.dialer, compute.host)
    }

    /// Fails with `NotFound` unless the compute takes connections.
    pub async fn inspect(&self, compute: &Compute) -> Result<ComputeInfo> {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        self.nodes.unless_down(compute.host, host.inspect(compute.id)).await
    }

    /// Like [`Self::inspect`]. A writer's timeline must have been announced.
    pub async fn admit_clients(&self, compute: &Compute) -> Result<ComputeInfo> {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        self.nodes.unless_down(compute.host, host.admit_clients(compute.id)).await
    }

    /// Tells a compute's host whether its branch is protected.
    pub async fn protect(&self, compute: &Compute, is_protected: bool) -> Result<()> {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        self.nodes.unless_down(compute.host, host.protect(compute.id, is_protected)).await
    }

    /// Has a writer remove what its branch still holds of earlier values.
    pub async fn remove_remnants(&self, writer: &Compute, rewrites: bool) -> Result<()> {
        let host = self.host(writer).with_timeout(REWRITE_WITHIN);
        self.nodes.unless_down(writer.host, host.remove_remnants(writer.id, rewrites)).await
    }

    pub fn has_lost_host(&self, compute: &Compute) -> bool {
        let roster = self.nodes.roster();
        roster.get(compute.host).is_none_or(|host| {
            roster.is_lost(host) && !(compute.is_for_a_run && host.may_recover())
        })
    }

    /// Whether the process that the compute was given to has been followed by another. An old
    /// heartbeat or a wrong clock can make it seem so.
    pub fn seems_restarted(&self, compute: &Compute) -> bool {
        self.nodes.roster().get(compute.host).is_some_and(|host| {
            host.row.boot != compute.host_boot && host.row.booted_at > compute.created_at
        })
    }

    pub async fn writer(&self, timeline: TimelineId) -> Result<Option<Compute>> {
        Ok(self.rows.get(&Slot::of_writers(timeline)).await?.and_then(|slot| slot.current))
    }

    /// The lowest position that a writer of `timeline` may still read. A writer that starts later
    /// reads at the head.
    pub async fn lowest_floor(&self, timeline: TimelineId) -> Result<Lsn> {
        let slot = self.rows.get(&Slot::of_writers(timeline)).await?;
        let writers = slot.iter().flat_map(Slot::computes);
        let answers = join_all(writers.map(|writer| self.inspect(writer))).await;
        let floors = answers.into_iter().map(|answer| answer.map_or(Lsn::ZERO, |info| info.floor));
        Ok(floors.min().unwrap_or(Lsn::MAX))
    }

    /// Runs `seal` and kills the timeline's computes, where their hosts answer promptly: writers at
    /// once, and read-only computes only if it succeeds. Their leases stay. Also returns the
    /// read-only computes that it has not killed, if it could list them. A writer that it could not
    /// kill answers no client once this has returned.
    pub async fn kill_while_sealing(
        &self,
        timeline: TimelineId,
        seal: impl Future<Output = Result<Head>>,
    ) -> (Result<Head>, Option<Vec<Compute>>) {
        let kill_writers = async {
            let slots = self.rows.all(Slot::of(timeline)).await.ok();
            let (readers, writers): (Vec<_>, Vec<_>) = slots
                .iter()
                .flatten()
                .flat_map(Slot::computes)
                .cloned()
                .partition(|compute| !compute.is_writer());
            let kills = join_all(writers.iter().map(|writer| self.kill(writer))).await;
            let are_killed = slots.is_some() && kills.iter().all(Result::is_ok);
            (are_killed, slots.is_some().then_some(readers))
        };
        let (end, (are_killed, readers)) = tokio::join!(seal, kill_writers);
        if end.is_ok() && !are_killed {
            tokio::time::sleep(compute::ROUND_AGE_MAX).await;
        }
        let survivors = match readers {
            Some(readers) if end.is_ok() => Some(self.kill_readers(readers).await),
            readers => readers,
        };
        (end, survivors)
    }

    /// Succeeds only if no writer of `timeline` runs anywhere. Leases do not tell, since that of a
    /// compute on a silent host may have been ended, so every host must answer that is not
    /// known to be `switched_off`.
    pub async fn kill_writers_everywhere(
        &self,
        timeline: TimelineId,
        switched_off: &[NodeName],
    ) -> Result<()> {
        // By its id first, which also bars a start that is still on its way.
        let slot = self.rows.get(&Slot::of_writers(timeline)).await?;
        let leased = Vec::from_iter(slot.iter().flat_map(Slot::computes));
        let kill = async |host: NodeName| {
            let client = compute::Client::new(&self.dialer, host).with_timeout(PROMPT_ANSWER);
            let kill = async {
                for writer in leased.iter().filter(|writer| writer.host == host) {
                    client.stop(writer.id, true).await?;
                }
                client.kill_writers(timeline).await
            };
            kill.await.map_err(|error| {
                Error::unavailable(format_args!("{host} may still run a writer: {error}"))
            })
        };
        let nodes = self.rows.all(Key::<rows::Node>::all()).await?;
        let hosts = nodes.iter().filter(|node| node.role == Role::Compute);
        let hosts = hosts.filter(|host| !switched_off.contains(&host.name));
        join_all(hosts.map(|host| kill(host.name))).await.into_iter().collect()
    }

    /// Has hosts delete what they keep of an ended timeline, which may have slept on any of them.
    /// One that misses this keeps it until it needs the room.
    pub async fn forget(&self, timeline: TimelineId, is_read: bool) {
        let forget = |host: compute::Client| async move {
            host.with_timeout(PROMPT_ANSWER).forget(timeline, is_read).await
        };
        join_all(self.hosts_that_are_up().into_iter().map(forget)).await;
    }

    /// The Postgres logs that hosts hold for a timeline, and whether one that may hold more is silent.
    pub async fn server_logs(&self, timeline: TimelineId) -> Result<(Vec<ServerLog>, bool)> {
        let ask = |host: compute::Client| async move {
            host.with_timeout(PROMPT_ANSWER).server_logs(timeline).await
        };
        let writer = self.writer(timeline).await?;
        let is_down = writer.is_some_and(|writer| self.nodes.roster().is_down(writer.host));
        let answers = join_all(self.hosts_that_are_up().into_iter().map(ask)).await;
        let is_partial = is_down || answers.iter().any(Result::is_err);
        Ok((answers.into_iter().flatten().flatten().collect(), is_partial))
    }

    /// Has hosts delete the tenant's cached pages.
    pub async fn evict(&self, tenant: TenantId) -> Result<()> {
        let evict = |host: compute::Client| async move { host.evict(tenant).await };
        join_all(self.hosts_that_are_up().into_iter().map(evict)).await.into_iter().collect()
    }

    fn hosts_that_are_up(&self) -> Vec<compute::Client> {
        let roster = self.nodes.roster();
        let up = roster.all().filter(|node| node.row.role == Role::Compute && !node.is_down());
        up.map(|node| compute::Client::new(&self.dialer, node.row.name)).collect()
    }

    pub async fn kill(&self, compute: &Compute) -> Result<()> {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        self.nodes.unless_down(compute.host, host.stop(compute.id, true)).await
    }

    /// Returns the compute if it has started after all, and otherwise makes sure that it never will.
    pub async fn cancel_start(&self, compute: &Compute) -> Result<Option<ComputeInfo>> {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        self.nodes.unless_down(compute.host, host.cancel_start(compute.id)).await
    }

    /// Ends the lease. A compute that still runs is told to stop by the answer to its next report.
    pub async fn record_gone(&self, compute: &Compute) -> Result<()> {
        self.end_lease(compute, Ending::Harmless).await
    }

    /// Like [`Self::record_gone`], for one that may have crashed.
    pub async fn record_vanished(&self, compute: &Compute) -> Result<()> {
        self.end_lease(compute, Ending::Doubtful).await
    }

    /// Like [`Self::record_gone`], without its host's word that it has ended.
    pub async fn record_lost(&self, compute: &Compute) -> Result<()> {
        self.end_lease(compute, Ending::Unheard).await
    }

    /// Notes that a compute, which keeps its lease for now, is about to crash.
    pub async fn record_doubt(&self, compute: &Compute) -> Result<()> {
        let record =
            |transaction| async move { note(&transaction, compute, Ending::Doubtful).await };
        self.rows.transact(record).await
    }

    async fn end_lease(&self, compute: &Compute, ending: Ending) -> Result<()> {
        let record = self.rows.transact(|transaction| async move {
            note(&transaction, compute, ending).await?;
            if ending == Ending::Unheard {
                self.note_if_reader(&transaction, compute).await?;
            }
            remove(&transaction, compute).await
        });
        record.await
    }

    /// Compares a host's account of its computes with the catalog's, and advises on each that runs.
    pub async fn hear_report(
        &self,
        host: NodeName,
        boot: BootId,
        running: &[ComputeId],
        ended: &[ComputeId],
        lossy: &[ComputeId],
    ) -> Result<Vec<ComputeAdvice>> {
        let is_newest_run = self.nodes.roster().get(host).is_some_and(|now| now.row.boot == boot);
        let report = Report {
            newest_boot: is_newest_run.then_some(boot),
            running: running.iter().copied().collect(),
            ended: ended.iter().copied().collect(),
            at: Timestamp::now(),
        };
        let last_moves =
            OptionFuture::from((!running.is_empty()).then(|| self.shards.last_moves()));
        let (recorded, last_moves, ()) = tokio::try_join!(
            self.rows.all(Compute::on(host)),
            last_moves.map(Option::transpose),
            self.withdraw_declaration(host, boot)
        )?;
        let (gone, leased): (Vec<_>, Vec<_>) =
            recorded.into_iter().partition(|compute| report.shows_gone(compute));
        let end_lease = async |compute: &Compute| match report.ended.contains(&compute.id) {
            true if !lossy.contains(&compute.id) => self.record_gone(compute).await,
            false if !self.confirm_absent(compute).await => Ok(()),
            _ => self.record_vanished(compute).await,
        };
        try_join_all(gone.iter().map(end_lease)).await?;

        let Some(last_moves) = last_moves else { return Ok(Vec::new()) };
        let tenants: HashMap<ComputeId, TenantId> =
            leased.iter().map(|compute| (compute.id, compute.timeline.tenant)).collect();
        let advice =
            self.advice_by_tenant(tenants.values().copied().collect(), &last_moves).await?;
        let advise =
            |id| tenants.get(id).map_or(ComputeAdvice::Stop, |tenant| advice[tenant].clone());
        Ok(running.iter().map(advise).collect())
    }

    /// Takes a host's word that a compute is over. One that a controller reaches speaks for itself, and
    /// may have a start on its way.
    pub async fn hear_through_gateway(&self, host: NodeName, id: ComputeId) -> Result<()> {
        let is_down = self.nodes.roster().is_down(host);
        if !is_down || self.nodes.is_reached_by_another_controller(host) {
            return Ok(());
        }
        match self.rows.all(Compute::on(host)).await?.iter().find(|compute| compute.id == id) {
            Some(compute) => self.record_vanished(compute).await,
            None => Ok(()),
        }
    }

    /// A report may have waited for any time, so what it leaves out proves nothing. This asks the
    /// host now, and has it bar a start that is still on its way.
    async fn confirm_absent(&self, compute: &Compute) -> bool {
        let host = self.host(compute).with_timeout(PROMPT_ANSWER);
        let is_unknown = |error: Error| error.kind() == ErrorKind::NotFound;
        host.inspect(compute.id).await.is_err_and(is_unknown)
            && host.stop(compute.id, false).await.is_ok()
    }

    /// Asking for routes is what moves an awake tenant's shards, off a dead server or to a new one.
    async fn advice_by_tenant(
        &self,
        tenants: HashSet<TenantId>,
        last_moves: &LastMoves,
    ) -> Result<HashMap<TenantId, ComputeAdvice>> {
        // One tenant for each report, and a hash set's first is a different one each time.
        if let Some(&any) = tenants.iter().next() {
            self.shards.relieve_beside(any);
        }
        let advise = |tenant| async move {
            match self.shards.routes_as_of(last_moves, tenant).await {
                Ok(routes) => Ok((tenant, ComputeAdvice::Continue { routes })),
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    Ok((tenant, ComputeAdvice::Stop))
                }
                Err(error) => Err(error),
            }
        };
        Ok(try_join_all(tenants.into_iter().map(advise)).await?.into_iter().collect())
    }
}

/// Has a writer's timeline remember what is not known of its end.
async fn note(transaction: &Transaction, compute: &Compute, ending: Ending) -> Result<()> {
    if compute.is_writer()
        && ending != Ending::Harmless
        && let Some(timeline) = transaction.get(&Timeline::at(compute.timeline)).await?
    {
        let has_lost_a_writer = timeline.has_lost_a_writer || ending == Ending::Unheard;
        // Whoever has ended the lease already knew better.
        let may_have_crashed = ending != Ending::Clean
            && (timeline.may_have_crashed || transaction.get(&compute.key()).await?.is_some());
        if (has_lost_a_writer, may_have_crashed)
            != (timeline.has_lost_a_writer, timeline.may_have_crashed)
        {
            transaction.put(&Timeline { has_lost_a_writer, may_have_crashed, ..timeline });
        }
    }
    Ok(())
}

/// Removes a compute's rows, if they are still there.
async fn remove(transaction: &Transaction, compute: &Compute) -> Result<()> {
    let slot = transaction.get(&Slot::at(compute.timeline.id, compute.mode())).await?;
    let Some(mut slot) = slot.filter(|slot| slot.computes().any(|other| other.id == compute.id))
    else {
        return Ok(());
    };
    slot.current.take_if(|other| other.id == compute.id);
    slot.deposed.retain(|other| other.id != compute.id);
    match slot.computes().next() {
        Some(_) => transaction.put(&slot),
        None => transaction.delete(slot.key()),
    }
    transaction.delete(compute.key());
    match compute.pin {
        Some(pin) => history::release_pin(transaction, compute.timeline.tenant, pin).await,
        None => Ok(()),
    }
}

/// What a host said of its computes.
struct Report {
    /// The run of the host that spoke, unless a later run has been heard since.
    newest_boot: Option<BootId>,
    running: HashSet<ComputeId>,
    ended: HashSet<ComputeId>,
    at: Timestamp,
}

impl Report {
    /// A compute that the report leaves out may be one whose start is still on its way.
    fn shows_gone(&self, compute: &Compute) -> bool {
        let is_lost =
            |boot| boot != compute.host_boot || self.at > compute.created_at + START_WITHIN;
        self.ended.contains(&compute.id)
            || !self.running.contains(&compute.id) && self.newest_boot.is_some_and(is_lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::TimelineRef;

    #[test]
    fn a_lease_ends_only_on_evidence_that_the_compute_is_gone() {
        let id = ComputeId(1);
        let compute = Compute {
            id,
            host: "host".parse().unwrap(),
            host_boot: BootId(7),
            is_for_a_run: false,
            timeline: TimelineRef { tenant: TenantId(1), id: TimelineId(1) },
            pin: None,
            created_at: Timestamp(0),
        };
        let (soon, late) = (Timestamp(1), Timestamp(1) + START_WITHIN);
        let gone = |boot: Option<u128>, running: &[ComputeId], ended: &[ComputeId], at| {
            let (running, ended) =
                (running.iter().copied().collect(), ended.iter().copied().collect());
            Report { newest_boot: boot.map(BootId), running, ended, at }.shows_gone(&compute)
        };
        assert!(!gone(Some(7), &[], &[], soon), "its start may be on its way");
        assert!(!gone(Some(7), &[id], &[], late));
        assert!(!gone(None, &[], &[], late), "an earlier run of the host cannot know");
        assert!(gone(Some(7), &[], &[id], soon));
        assert!(gone(Some(7), &[], &[], late));
        assert!(gone(Some(8), &[], &[], soon), "the host has restarted");
    }
}
