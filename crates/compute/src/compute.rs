//! The life of one compute: its start, its background work and its end.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use silt_base::scheduling::Slice;
use silt_base::timing::{Timing, WaitCounter, Waited};
use silt_base::{Context, Error, ErrorKind, Lineage, Result, planted};
use silt_log_client::Writer;
use silt_page_cache::PageCaches;
use silt_page_client::{PageClient, Servers};
use silt_postgres::directory::{Access, Boot, Snapshot};
use silt_postgres::legacy::{stale_brin, unlogged_indexes};
use silt_preload_protocol::PAGE_BYTES;
use silt_wire::Dialer;
use silt_wire::protocol::compute::{ComputeInfo, ComputeSpec};
use silt_wire::transport::lanes::Lanes;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::legacy::{HostIdentity, Repair, STOPS_OF_0_2};
use crate::metrics::METRICS;
use crate::options::Options;
use crate::postmaster::{Endpoints, LogTail, Postmaster, Roles, Spares, Statistics};
use crate::requests::Requests;
use crate::scratch_disk::{Allotment, Disk};
use crate::session::Sessions;
use crate::stop::CleanStop;
use crate::storage::{self, Storage};
use crate::termination::Termination;
use crate::wal::{self, LargeRecordLimiter, Role, Wal, until_room};

const VACUUM_CHECK: Duration = Duration::from_secs(5);
/// The idle timeout after a [`Repair`] that failed, which the next compute tries again.
const REPAIR_RETRY_PAUSE: Duration = Duration::from_secs(5);
/// Ingest goes on after this.
const INGEST_AHEAD_PATIENCE: Duration = Duration::from_secs(1);

/// What a host lends to each of its computes.
pub struct HostServices {
    pub identity: HostIdentity,
    pub options: Arc<Options>,
    pub dialer: Dialer,
    pub servers: Servers,
    /// For acknowledgements, which the runtime would make wait behind other computes' pages.
    pub wal_lanes: Arc<Lanes>,
    pub large_records: LargeRecordLimiter,
    pub scratch_disk: Arc<Disk>,
    pub spares: Arc<Spares>,
    pub statistics: Arc<Statistics>,
    pub page_caches: Arc<PageCaches>,
}

/// The moment of its timeline at which a compute begins. It is also the first floor.
struct Origin {
    role: Role,
    storage: Arc<Storage>,
    snapshot: Snapshot,
    boot: Boot,
    has_stale_brin: bool,
    has_opened_databases: bool,
}

impl Origin {
    async fn claim(spec: &ComputeSpec, host: &HostServices, dialer: &Dialer) -> Result<Self> {
        let client = page_client(spec, host, dialer);
        let open = async |lsn| {
            let storage = Storage::new(&host.page_caches, client.clone(), lsn, spec);
            let is_repaired = async {
                let is_sound = !spec.is_from_0_1 || planted::is_on("brin-is-trusted");
                Ok(is_sound || stale_brin::is_repaired(&storage, lsn).await?)
            };
            let directories_max = host.options.loaded_databases_max as usize;
            let snapshot = Snapshot::read_up_to(&storage, lsn, directories_max);
            let state = tokio::try_join!(snapshot, is_repaired);
            Ok::<_, Error>((state.context("read its state")?, storage))
        };
        // A first writer nearly always begins at the fork, but only the election can say so.
        let fork = spec.lineage.timeline.start;
        let early =
            async { Ok(OptionFuture::from(spec.is_first_writer.then(|| open(fork))).await) };
        let election = Role::claim(
            spec,
            host.identity.holder(spec.id),
            dialer,
            &host.options,
            &host.wal_lanes,
        );
        let ((role, lsn), early) = tokio::try_join!(election, early)?;
        let ((snapshot, is_repaired), mut storage) = match early.filter(|_| lsn == fork) {
            Some(opened) => opened?,
            None => open(lsn).await?,
        };
        let access = if role.writer().is_some() { Access::Write } else { Access::Read };
        let boot = snapshot.boot(access, SystemTime::now());
        storage.hides_brin_summaries = !is_repaired && role.writer().is_none();
        let has_stale_brin = !is_repaired && role.writer().is_some();
        let has_opened_databases = role.writer().is_some()
            && unlogged_indexes::has_opened_databases(&storage, &snapshot).await?;
        Ok(Self {
            role,
            storage: Arc::new(storage),
            snapshot: snapshot.for_listings(),
            boot,
            has_stale_brin,
            has_opened_databases,
        })
    }

    /// A writer's WAL gets the made-up shutdown checkpoint that Postgres starts from.
    fn append_checkpoint(&self) -> Result<()> {
        let Self { role, boot, storage, .. } = self;
        if let Some(writer) = role.writer()
            && writer.append(boot.run.clone())? != boot.boundary.end
        {
            return Err(Error::damaged(format_args!("no record ends at {}", storage.started_at)));
        }
        Ok(())
    }
}

/// A Postgres that accepts connections.
pub struct Compute {
    pub label: String,
    pub lineage: Arc<Lineage>,
    pub is_fork: bool,
    pub has_superuser: bool,
    pub is_protected: AtomicBool,
    pub ready_at: Instant,
    /// Its host adds the one wait, since that includes the wait for a place.
    pub start: WaitCounter,
    opening: Waited,
    pub options: Arc<Options>,
    pub storage: Arc<Storage>,
    pub wal: Arc<Wal>,
    pub sessions: Arc<Sessions>,
    pub roles: Roles,
    /// How its [`Repair`] ended, if it needs one. No client is admitted before this is set.
    pub repaired: SetOnce<Result<()>>,
    has_stale_brin: bool,
    has_opened_databases: bool,
    postmaster: Arc<Postmaster>,
    requests: Arc<Requests>,
    allotment: Mutex<Allotment>,
}

impl Compute {
    /// Replays and copies nothing: Postgres finds WAL that ends in a shutdown checkpoint.
    /// `dialer` bears the compute's credentials. It gives up when `closing` ends, unless its
    /// checkpoint has taken over unlogged data, which only its own stop can save again.
    pub async fn start(
        spec: &ComputeSpec,
        host: &HostServices,
        dialer: &Dialer,
        closing: Termination,
        elected: &SetOnce<Writer>,
    ) -> Result<Arc<Self>> {
        let claim = Waited::during(Box::pin(Origin::claim(spec, host, dialer)));
        let (origin, opening) = closing.interrupt(claim).await?;
        let origin = origin?;
        let writer = origin.role.writer().cloned();
        writer.clone().map(|writer| elected.set(writer));
        // Before the checkpoint, so that a host that cannot run Postgres loses no unlogged data.
        let spare = closing.interrupt(host.spares.take(&origin.boot.postmaster_config)).await??;
        origin.append_checkpoint()?;
        let has_unlogged_data = origin.snapshot.has_unlogged_data();
        let checkpoint = origin.boot.boundary.end;
        let launch = Self::launch(spec, host, origin, spare, closing.clone());
        let compute = match writer.filter(|_| has_unlogged_data) {
            // Changes to that data need no WAL, so no client may come while a crash could still
            // lose the checkpoint, and bring the saved data back.
            Some(writer) => tokio::try_join!(launch, writer.wait_saved(checkpoint))?.0,
            None => closing.interrupt(launch).await??,
        };
        Ok(Self { opening, ..compute }.begin_background_work())
    }

    async fn launch(
        spec: &ComputeSpec,
        host: &HostServices,
        Origin { role, storage, snapshot, boot, has_stale_brin, has_opened_databases }: Origin,
        (postmaster, endpoints): (Postmaster, Endpoints),
        closing: Termination,
    ) -> Result<Self> {
        let (postmaster, tenant) = (Arc::new(postmaster), spec.lineage.tenant);
        let termination = &postmaster.termination;
        let wal = Arc::new(Wal::new(&boot, role, postmaster.control.clone(), termination.clone()));
        let needs_repair =
            has_stale_brin || has_opened_databases || snapshot.doubted_epoch().is_some();
        let requests = Arc::new(Requests::new(
            storage.clone(),
            wal.clone(),
            postmaster.control.clone(),
            snapshot,
            host.options.read_timeout,
            termination.clone(),
        ));
        let mut compute = Self {
            label: spec.label.clone(),
            lineage: spec.lineage.clone(),
            is_fork: spec.is_fork,
            has_superuser: spec.has_superuser,
            is_protected: false.into(),
            ready_at: Instant::now(),
            start: WaitCounter::default(),
            opening: Waited::default(),
            options: host.options.clone(),
            sessions: Arc::new(Sessions::new(closing, postmaster.clone(), requests.clone())),
            allotment: Mutex::new(host.scratch_disk.allot(tenant, termination.clone())),
            roles: Roles::default(),
            repaired: SetOnce::new_with((!needs_repair).then_some(Ok(()))),
            has_stale_brin,
            has_opened_databases,
            storage,
            wal,
            postmaster,
            requests,
        };
        let earlier = || host.statistics.load(spec.lineage.timeline.id, compute.storage.started_at);
        let (postmaster_config, statistics) =
            (boot.postmaster_config.clone(), compute.wal.writer().and_then(|_| earlier()));
        compute.postmaster.bind(boot, statistics, spec.is_fork).await?;
        compute.set_protected(spec.is_protected);
        compute.share_disk();
        compute.serve(endpoints, host)?;
        compute.postmaster.ready().await?;
        compute.requests.note_start();
        host.spares.restock(&postmaster_config);
        compute.ready_at = Instant::now();
        Ok(compute)
    }

    /// Answers the library, which lets Postgres go on with its start.
    fn serve(&self, endpoints: Endpoints, host: &HostServices) -> Result<()> {
        let Endpoints { channels, evictions, wal: wal_socket } = endpoints;
        let (storage, wal, termination) = (&self.storage, &self.wal, self.termination());
        termination.spawn(self.requests.clone().open_channels(channels));
        termination.spawn(wal.clone().confirm_for_sessions());
        let scratch = self.postmaster.scratch.clone();
        termination.spawn(storage::judge_evictions(
            storage.clone(),
            wal.clone(),
            scratch,
            evictions,
        ));
        let slice = if self.is_fork { Slice::Long } else { Slice::Short };
        wal::receive(
            wal.clone(),
            wal_socket,
            host.large_records.turns_for(self.lineage.tenant, self.is_fork),
            slice,
        )
    }

    fn begin_background_work(self) -> Arc<Self> {
        let compute = Arc::new(self);
        let termination = compute.termination();
        if !compute.repaired.initialized() {
            termination.spawn(compute.clone().repair());
        }
        termination.spawn(compute.clone().close_when_idle());
        if let Role::ReadOnlyFallback { log, .. } = &compute.wal.role {
            tracing::warn!(compute = compute.label, "read-only while acceptors' disks are full");
            let (log, closing) = (log.clone(), compute.sessions.closing.clone());
            termination.spawn(async move {
                until_room(&log).await;
                closing.end(Error::unavailable("its branch can be written again"));
            });
        }
        if let Some(writer) = compute.wal.writer() {
            let (storage, wal) = (compute.storage.clone(), compute.wal.clone());
            termination.spawn(storage::follow(
                storage,
                wal,
                writer.clone(),
                compute.options.clone(),
            ));
            let (writer, ending) = (writer.clone(), termination.clone());
            termination.spawn(async move { ending.end(writer.failed().await) });
        }
        compute
    }

    pub fn log(&self) -> &Arc<LogTail> {
        &self.postmaster.log
    }

    pub fn termination(&self) -> &Termination {
        &self.postmaster.termination
    }

    /// A protected branch's writer gives way after the forks, to the host and to the kernel.
    pub fn set_protected(&self, is_protected: bool) {
        let has_changed = self.is_protected.swap(is_protected, Relaxed) != is_protected;
        if has_changed && self.is_fork && self.wal.writer().is_some() {
            self.postmaster.set_protected(is_protected);
        }
    }

    /// Blocks while it reads `/proc`.
    pub fn memory_bytes(&self) -> u64 {
        self.postmaster.memory_bytes()
    }

    /// What the scratch file takes of the disk.
    pub fn disk_bytes(&self) -> u64 {
        const BLOCK_BYTES: u64 = 512;
        self.postmaster.scratch.metadata().map_or(0, |it| it.blocks() * BLOCK_BYTES)
    }

    /// Tells the host's disk what the scratch file takes, and the library what it may take.
    pub fn share_disk(&self) {
        let taken = self.disk_bytes();
        let Ok(bounds) = self.allotment.lock().resize(taken) else { return };
        let pages = |bytes| u32::try_from(bytes / PAGE_BYTES as u64).unwrap_or(u32::MAX);
        self.postmaster.control.scratch_limit.store(pages(bounds.limit), Relaxed);
        self.postmaster.control.scratch_target.store(pages(bounds.target), Relaxed);
    }

    pub fn info(&self) -> ComputeInfo {
        let scratch_pages = self.postmaster.control.scratch_pages.load(Relaxed);
        ComputeInfo {
            pid: self.postmaster.pid(),
            dir: self.postmaster.directory.clone(),
            started_at: self.storage.started_at,
            floor: self.storage.floor(),
            scratch_bytes: u64::from(scratch_pages) * PAGE_BYTES as u64,
            pages_fetched: self.storage.pages_fetched(),
            pages_refetched: self.storage.pages_refetched.load(Relaxed),
            is_fork: self.is_fork,
            idle_for: self.sessions.idle_for(),
            timing: self.timing().into(),
        }
    }

    pub fn timing(&self) -> Timing {
        Timing {
            start_micros: self.start.get().micros,
            opening: self.opening,
            misses: self.requests.misses.get(),
            cached_reads: self.requests.cached_reads.get(),
            commits: self.wal.commits.get(),
            quorum_rounds: self.wal.rounds.waited(),
        }
    }

    /// Stops a writer cleanly, and keeps its statistics. The sessions must be closing. Fails only if
    /// unlogged data is lost.
    pub async fn wind_down(&self, shelf: Arc<Statistics>) -> Result<()> {
        let Some(clean_stop) = self.clean_stop() else { return Ok(()) };
        if let Err(error) = clean_stop.run().await {
            let has_unlogged_data = clean_stop.has_unlogged_data();
            tracing::warn!(compute = self.label, %error, has_unlogged_data, "its stop is a crash");
            if has_unlogged_data {
                let loss = "the compute has stopped, but could not save its unlogged tables";
                return Err(Error::conflict(format_args!("{loss}: {error}")));
            }
        } else if let Ok(file) = self.postmaster.statistics() {
            let timeline = self.lineage.timeline.id;
            let saved = clean_stop.writer.saved();
            let stored =
                tokio::task::spawn_blocking(move || shelf.store(timeline, saved, file)).await;
            if let Ok(Err(error)) = stored {
                tracing::warn!(compute = self.label, %error, "cannot keep its statistics");
            }
        }
        Ok(())
    }

    /// Has page servers ingest a stopped writer's WAL now, and not when it is woken or forked. They
    /// would within minutes anyway, to upload it. Nobody waits for this.
    pub fn ingest_ahead(&self) {
        let Some(saved) = self.wal.writer().map(Writer::saved) else { return };
        let page_servers = self.storage.client.with_deadline(INGEST_AHEAD_PATIENCE);
        tokio::spawn(async move { page_servers.ingest(saved, INGEST_AHEAD_PATIENCE).await });
    }

    /// `None` for a read-only compute.
    fn clean_stop(&self) -> Option<CleanStop<'_>> {
        let Self { label, wal, storage, sessions, requests, postmaster, .. } = self;
        let is_sound = requests.snapshot.doubted_epoch().is_none()
            || self.repaired.get().is_some_and(Result::is_ok);
        Some(CleanStop {
            writer: wal.writer()?,
            are_indexes_sound: is_sound && !planted::is_on(STOPS_OF_0_2),
            label,
            wal,
            storage,
            sessions,
            requests,
            postmaster,
        })
    }

    /// Whether a crash could empty an unlogged relation.
    pub fn has_unlogged_data(&self) -> bool {
        self.clean_stop().is_some_and(|it| it.has_unlogged_data())
    }

    /// Whether it could stop now and lose no unlogged data.
    pub async fn can_stop_cleanly(&self) -> bool {
        OptionFuture::from(self.clean_stop().as_ref().map(CleanStop::is_possible)).await
            != Some(false)
    }

    /// Ends the compute. Returns once it can neither answer a client nor write WAL.
    ///
    /// One that is `killed` does not wait for its acceptors. A deletion is sealing them meanwhile,
    /// and the writer would learn that only from its next heartbeat.
    pub async fn end(&self, reason: Error, killed: &CancellationToken) {
        self.termination().end(reason.clone());
        self.sessions.closing.end(reason);
        if let Some(writer) = self.wal.writer() {
            let is_cut_off = writer.check().is_err_and(|it| it.kind() == ErrorKind::Unavailable);
            METRICS.quorum_losses.inc_by(is_cut_off.into());
            killed.run_until_cancelled(writer.close()).await;
            writer.stop();
        }
        self.sessions.cut_off().await;
    }

    /// Waits until no process of it is left.
    pub async fn cleared(&self) {
        self.postmaster.cleared().await;
    }

    async fn repair(self: Arc<Self>) {
        let repair = Repair { name: &self.label, storage: &self.storage, sessions: &self.sessions };
        if self.has_opened_databases {
            repair.close_databases().await;
        }
        let scratch_pages = self.postmaster.control.scratch_limit.load(Relaxed);
        let repairs = repair.run(self.has_stale_brin, &self.requests.snapshot, scratch_pages);
        self.repaired.set(repairs.await).ok();
    }

    async fn close_when_idle(self: Arc<Self>) {
        let has_failed = self.repaired.wait().await.is_err();
        let limit = match self.wal.role {
            _ if has_failed => self.options.idle_timeout.min(REPAIR_RETRY_PAUSE),
            Role::Writer(_) | Role::ReadOnlyFallback { .. } => self.options.idle_timeout,
            Role::Reader => self.options.read_only_idle_timeout,
        };
        while self.sessions.closing.check().is_ok() {
            sleep(limit.saturating_sub(self.sessions.idle_for())).await;
            if self.sessions.idle_for() < limit {
                continue;
            } else if !self.can_stop_cleanly().await || self.is_vacuuming().await {
                sleep(VACUUM_CHECK).await;
            } else {
                self.sessions.close_if_idle(limit);
            }
        }
    }

    /// A vacuum that takes longer than the idle timeout would otherwise never finish.
    async fn is_vacuuming(&self) -> bool {
        let ask = async { self.sessions.open_admin().await?.is_vacuuming().await };
        self.wal.writer().is_some() && matches!(timeout(VACUUM_CHECK, ask).await, Ok(Ok(true)))
    }
}

/// Begins to connect, so that it is ready by the time the election is won.
fn page_client(spec: &ComputeSpec, host: &HostServices, dialer: &Dialer) -> PageClient {
    let servers = host.servers.with_dialer(dialer.clone());
    let client = PageClient::for_compute(servers, spec.lineage.clone(), spec.routes.clone());
    client.begin_with(&spec.stand_ins);
    client.connect_early();
    client.with_deadline(host.options.read_timeout)
}
