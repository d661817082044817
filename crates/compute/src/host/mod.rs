//! The computes of one host, and the calls that start, stop and reach them.

mod admission;
mod attach;
mod credentials;
mod displacement;
mod drain;
mod line;
mod report;
mod roster;
mod scratches;
mod server_logs;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silt_base::{ComputeId, Error, ErrorKind, Result, TenantId, TimelineId, waits};
use silt_consensus::ClaimHolder;
use silt_page_cache::PageCaches;
use silt_page_client::Servers;
use silt_wire::protocol::compute::{self, ComputeInfo, ComputeSpec, ServerLog};
use silt_wire::transport::lanes::Lanes;
use silt_wire::transport::{Tagged, read_message, write_message};
use silt_wire::{Access, Incoming, Node, Principal, Role};
use tokio::sync::Notify;
use tokio::time::timeout;

use self::admission::Admission;
use self::roster::{Entry, Roster};
use self::server_logs::ServerLogs;
use crate::compute::{Compute, HostServices};
use crate::legacy::HostIdentity;
use crate::metrics::METRICS;
use crate::options::Options;
use crate::postmaster::{Launcher, Spares, Statistics};
use crate::scratch_disk::{Bounds, Disk};
use crate::session;

const STATISTICS_DIRECTORY: &str = "statistics";
const CACHE_DIRECTORY: &str = "page-cache";
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);

struct Host {
    node: Node,
    services: HostServices,
    roster: Mutex<Roster>,
    admission: Admission,
    lanes: Arc<Lanes>,
    server_logs: Arc<ServerLogs>,
    /// Signalled when the controller should hear from this host soon.
    has_news: Notify,
}

/// The host as its callers see it.
struct Calls(Arc<Host>);

/// Runs a compute host until `node` stops, and then stops its computes in good order.
pub async fn run(node: Node, options: Options) -> Result<()> {
    options.check()?;
    // A huge page for each small thread and each launcher would outweigh the computes themselves.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let options = Arc::new(options);
    let identity = HostIdentity::lock(node.name(), node.boot(), node.dir())?;
    let launcher = Launcher::open(node.dir(), options.clone()).await?;
    let protection = launcher.protection();
    tracing::info!(%protection, "computes are sandboxed");
    node.update_status(|status| status.protection = Some(protection));
    node.update_status(|status| status.postgres_versions = launcher.versions());
    let spares = Spares::new(launcher, &options);
    let statistics =
        Statistics::open(node.dir().join(STATISTICS_DIRECTORY), options.statistics_disk)?;
    let ample = Bounds { limit: options.scratch_limit, target: options.scratch_target };
    let dialer = node.dialer().clone();
    let host = Arc::new(Host {
        node: node.clone(),
        admission: Admission::new(options.computes_max),
        lanes: Arc::new(Lanes::separate(options.lanes)),
        services: HostServices {
            identity,
            page_caches: PageCaches::open(node.dir().join(CACHE_DIRECTORY), options.page_cache)?,
            scratch_disk: Disk::new(ample, options.scratch_disk.unwrap_or(u64::MAX)),
            options,
            servers: Servers::new(dialer.clone()).with_health(node.health().clone()),
            dialer,
            wal_lanes: Arc::new(Lanes::shared()),
            spares,
            large_records: Default::default(),
            statistics: Arc::new(statistics),
        },
        roster: Mutex::default(),
        server_logs: ServerLogs::new(node.clone()),
        has_news: Notify::new(),
    });
    host.publish_status();
    let serve_and_stop = async {
        let serving = host.clone();
        node.serve(move |incoming| serving.clone().answer(incoming)).await?;
        // A silent host's branches are woken elsewhere, which would fence those that are saving.
        tokio::select! {
            biased;
            () = host.stop_computes() => {}
            () = node.send_heartbeats_while_stopping() => {}
        }
        Ok::<_, Error>(())
    };
    tokio::select! {
        stopped = serve_and_stop => stopped?,
        () = host.report_forever() => {}
        () = host.drain_when_asked() => {}
        () = host.share_disk_forever() => {}
        () = host.services.page_caches.maintain_forever() => {}
    }
    host.services.spares.close().await;
    tokio::join!(host.report_last(), host.server_logs.close());
    host.services.page_caches.save().await;
    Ok(())
}

impl Host {
    async fn answer(self: Arc<Self>, incoming: Incoming) {
        if incoming.protocol == compute::PROTOCOL {
            compute::serve(incoming, Arc::new(Calls(self))).await;
        } else if incoming.protocol == compute::SESSION
            && let Err(error) = waits::operation("attach", self.attach(incoming)).await
        {
            tracing::debug!(%error, "a session failed");
        }
    }

    async fn attach(&self, Incoming { principal, mut stream, .. }: Incoming) -> Result<()> {
        let wanted = timeout(GREETING_TIMEOUT, read_message(&mut stream)).await;
        let (id, Tagged(request)) = wanted.map_err(Error::unavailable)??;
        match principal.require(&[Role::Gateway]).and_then(|()| self.roster.lock().find(id)) {
            Ok(entry) => attach::attach(&entry, request, stream, &self.lanes).await,
            Err(error) => write_message(&mut stream, &Err::<(), _>(error)).await,
        }
    }

    /// Runs one compute from its start to its end. Nothing else starts or ends one.
    async fn tend(self: Arc<Self>, spec: ComputeSpec, entry: Arc<Entry>) {
        let began = Instant::now();
        let dialer = self.services.dialer.with_token(spec.token.clone()).with_spares();
        let start = async {
            let running = || self.roster.lock().running();
            let admit = self.admission.admit(spec.lineage.tenant, spec.may_decline, running);
            let place = entry.closing.interrupt(admit).await??;
            Ok((
                place,
                Compute::start(
                    &spec,
                    &self.services,
                    &dialer,
                    entry.closing.clone(),
                    &entry.elected,
                )
                .await?,
            ))
        };
        // A compute that has started is kept alive by its own chores, until it is ended.
        let started = tokio::select! {
            biased;
            started = waits::operation("compute_start", start) => started,
            () = entry.killed.cancelled() => Err(entry.closing.ended().await),
        };
        let reason = match started {
            Ok((place, compute)) => {
                compute.start.add(began.elapsed());
                METRICS.start_seconds.observe(began.elapsed().as_secs_f64());
                tracing::info!(compute = spec.label, took = ?began.elapsed(), "started");
                entry.announce(Ok(compute.clone()));
                place.note_started();
                // A read-only compute's timeline may be an ancestor's, whose log has other readers.
                let _log =
                    entry.writes.map(|_| self.server_logs.hold(&spec, compute.log().clone()));
                if entry.writes.is_some() {
                    let renewal = credentials::renew_forever(self.node.clone(), dialer, spec.token);
                    compute.termination().spawn(renewal);
                }
                live(&compute, &entry, &self.services).await
            }
            Err(error) => {
                tracing::warn!(compute = spec.label, %error, "cannot start");
                entry.announce(Err(error.clone()));
                error
            }
        };
        self.roster.lock().retire(spec.id, reason);
        self.has_news.notify_one();
    }

    async fn stop_computes(&self) {
        let entries = self.roster.lock().close();
        let reason = || Error::unavailable("its host is stopping");
        // Each entry is dropped as it stops, since a sandbox lasts as long as its compute is held.
        let stop = async |entry: Arc<Entry>| entry.stop(reason(), false).await;
        futures::future::join_all(entries.into_iter().map(stop)).await;
    }
}

/// Returns once the compute is gone, with the reason.
async fn live(compute: &Compute, entry: &Entry, host: &HostServices) -> Error {
    let reason = tokio::select! {
        reason = compute.termination().ended() => {
            // A delete, a reset or a takeover fences the writer before it is told to stop.
            if matches!(reason.kind(), ErrorKind::NotFound | ErrorKind::Superseded) {
                tracing::info!(compute = compute.label, %reason, "stopped");
            } else {
                METRICS.discarded.inc();
                tracing::warn!(compute = compute.label, %reason, "discarded");
            }
            reason
        }
        reason = entry.closing.ended() => {
            let wind_down = compute.wind_down(host.statistics.clone());
            if let Some(Err(loss)) = entry.killed.run_until_cancelled(wind_down).await {
                entry.loss.set(loss).ok();
            }
            if !entry.killed.is_cancelled() {
                compute.ingest_ahead();
            }
            tracing::info!(compute = compute.label, %reason, "stopped");
            reason
        }
    };
    compute.log().push(None, &format!("SILT:  the compute has stopped: {reason}"), true);
    compute.end(reason.clone(), &entry.killed).await;
    entry.silenced.cancel();
    tracing::info!(compute = compute.label, timing = %compute.timing(), "waited");
    compute.cleared().await;
    reason
}

impl compute::Service for Calls {
    async fn start(&self, caller: &Principal, spec: ComputeSpec) -> Result<ComputeInfo> {
        caller.require(&[Role::Controller])?;
        let writes = (spec.access == Access::Write).then_some(spec.lineage.timeline.id);
        let (entry, is_new) = self.0.roster.lock().enrol(spec.id, writes)?;
        entry.admits_clients.fetch_or(!spec.awaits_announcement, Relaxed);
        if is_new {
            tokio::spawn(self.0.clone().tend(spec, entry.clone()));
        }
        let compute = entry.started().await?;
        if entry.closing.check().is_err() {
            // A controller kills a compute whose start has failed, which would cut its stop short.
            entry.silenced.cancelled().await;
        }
        compute.termination().check().and(entry.closing.check()).map_err(session::over)?;
        Ok(compute.info())
    }

    async fn stop(&self, caller: &Principal, id: ComputeId, kill: bool) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let reason = Error::unavailable("it was told to");
        let entry = self.0.roster.lock().find_or_bar(id, &reason);
        let Some(entry) = entry else { return Ok(()) };
        entry.stop(reason, kill).await;
        entry.loss.get().filter(|_| !kill).cloned().map_or(Ok(()), Err)
    }

    async fn cancel_start(&self, caller: &Principal, id: ComputeId) -> Result<Option<ComputeInfo>> {
        caller.require(&[Role::Controller])?;
        let reason = Error::unavailable("its start was cancelled");
        let entry = self.0.roster.lock().find_or_bar(id, &reason);
        let Some(entry) = entry else { return Ok(None) };
        // Only the first outcome counts, so no client gets in between this and the kill.
        entry.announce(Err(reason.clone()));
        if let Some(compute) = entry.compute()
            && compute.termination().check().and(entry.closing.check()).is_ok()
        {
            return Ok(Some(compute.info()));
        }
        entry.stop(reason, true).await;
        Ok(None)
    }

    async fn kill_writers(&self, caller: &Principal, timeline: TimelineId) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let mut writers = Vec::from_iter(self.0.roster.lock().entries.values().cloned());
        writers.retain(|entry| entry.writes == Some(timeline));
        let kill = |entry: Arc<Entry>| async move {
            entry.stop(Error::unavailable("it was told to"), true).await;
        };
        futures::future::join_all(writers.into_iter().map(kill)).await;
        Ok(())
    }

    async fn protect(&self, caller: &Principal, id: ComputeId, is_protected: bool) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        entry.started().await?.set_protected(is_protected);
        Ok(())
    }

    async fn answer_for(&self, caller: &Principal, holder: ClaimHolder, kill: bool) -> Result<()> {
        caller.require(&[Role::Controller])?;
        self.0.services.identity.check_answers_for(&holder)?;
        if kill {
            self.stop(caller, holder.compute, true).await?;
            self.0.services.identity.outlast(&holder).await;
        }
        Ok(())
    }

    async fn release_claim(&self, caller: &Principal, id: ComputeId) -> Result<()> {
        self.inspect(caller, id).await?;
        Err(Error::conflict("only a host of Silt 0.2 releases a claim"))
    }

    async fn save_commits(&self, caller: &Principal, id: ComputeId) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        let compute = entry.started().await?;
        compute.wal.save_asynchronous_commits(|| compute.sessions.connect_host()).await
    }

    async fn forget(&self, caller: &Principal, timeline: TimelineId, is_read: bool) -> Result<()> {
        caller.require(&[Role::Controller])?;
        if !is_read {
            self.0.services.page_caches.forget(timeline).await;
        }
        let statistics = self.0.services.statistics.clone();
        tokio::task::spawn_blocking(move || statistics.forget(timeline))
            .await
            .map_err(Error::internal)
    }

    async fn server_logs(
        &self,
        caller: &Principal,
        timeline: TimelineId,
    ) -> Result<Vec<ServerLog>> {
        caller.require(&[Role::Controller])?;
        Ok(self.0.server_logs.of(timeline))
    }

    async fn evict(&self, caller: &Principal, tenant: TenantId) -> Result<()> {
        caller.require(&[Role::Controller])?;
        self.0.services.page_caches.evict(tenant).await;
        Ok(())
    }

    async fn admit_clients(&self, caller: &Principal, id: ComputeId) -> Result<ComputeInfo> {
        caller.require(&[Role::Controller])?;
        self.0.roster.lock().find(id)?.admits_clients.store(true, Relaxed);
        self.inspect(caller, id).await
    }

    async fn inspect(&self, caller: &Principal, id: ComputeId) -> Result<ComputeInfo> {
        caller.require(&[Role::Controller])?;
        let entry = self.0.roster.lock().find(id)?;
        let compute = entry.started().await.map_err(session::over)?;
        compute.termination().check().map_err(session::over)?;
        Ok(compute.info())
    }
}
