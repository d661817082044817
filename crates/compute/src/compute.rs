//! The life of one compute: its start, its chores and its end.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use silt_base::{Context, Error, ErrorKind, Lineage, Lsn, Result};
use silt_log_client::Writer;
use silt_page_client::{PageCache, PageClient, Servers};
use silt_postgres::directory::{Access, Boot, Snapshot};
use silt_wire::Dialer;
use silt_wire::protocol::compute::{ComputeInfo, ComputeSpec};
use silt_wire::transport::lanes::Lanes;
use tokio::time::{sleep, timeout};

use crate::Options;
use crate::fate::Fate;
use crate::files::{self, Bounds, Disk, Files, Lender, Medium, Scratch, Tree};
use crate::keeper::{self, Monitor};
use crate::log::{Giants, Log, Standing, WalWriter, until_room};
use crate::metrics::METRICS;
use crate::pace::Pace;
use crate::sandbox::{Order, Sandbox, Socket, Spares};
use crate::session::Sessions;
use crate::statistics::Statistics;
use crate::storage::Storage;
use crate::warming::{Habits, Warmer};

const SCRATCH_FILE: &str = "scratch";
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
const VACUUM_CHECK: Duration = Duration::from_secs(5);
const WRITE_BACK_CHECK: Duration = Duration::from_millis(20);

/// What a host lends to each of its computes.
pub struct Facilities {
    pub options: Arc<Options>,
    pub dialer: Dialer,
    pub servers: Servers,
    /// For acknowledgements, which the runtime would make wait behind other computes' pages.
    pub log_lanes: Arc<Lanes>,
    pub giants: Giants,
    pub scratch_disk: Arc<Disk>,
    pub spares: Arc<Spares>,
    pub statistics: Arc<Statistics>,
    pub scratch_memory: Arc<Lender>,
    pub page_cache: Arc<PageCache>,
    pub habits: Arc<Habits>,
}

impl Facilities {
    /// Begins to connect, so that it is ready by the time the election is won.
    fn page_client(&self, spec: &ComputeSpec, dialer: &Dialer) -> PageClient {
        let servers = self.servers.with_dialer(dialer.clone());
        let client = PageClient::for_compute(servers, spec.lineage.clone(), spec.routes.clone());
        client.begin_with(&spec.stand_ins);
        client.connect_early();
        client.with_cache(self.page_cache.clone()).with_deadline(self.options.read_timeout)
    }

    fn scratch(&self, spec: &ComputeSpec, sandbox: &Sandbox) -> Scratch {
        let medium = Medium::new(sandbox.directory.join(SCRATCH_FILE), self.scratch_memory.clone());
        Scratch::new(medium, self.scratch_disk.allot(spec.lineage.tenant, sandbox.fate.clone()))
    }

    fn log(
        &self,
        spec: &ComputeSpec,
        sandbox: &Sandbox,
        boot: &Boot,
        standing: Standing,
        pace: &Arc<Pace>,
    ) -> Arc<Log> {
        let wal_writer = WalWriter::of(sandbox.postmaster());
        let (giant_turn, fate) = (self.giants.turn_for(spec.lineage.tenant), sandbox.fate.clone());
        Arc::new(Log::new(boot, standing, wal_writer, pace.clone(), giant_turn, fate))
    }

    /// Also begins to read what the tenant's last computes needed.
    fn files(
        &self,
        spec: &ComputeSpec,
        sandbox: &Sandbox,
        tree: Tree,
        storage: &Arc<Storage>,
        snapshot: Snapshot,
        pace: &Arc<Pace>,
    ) -> Arc<Files> {
        let (orders, fate) = (sandbox.orders.clone(), sandbox.fate.clone());
        let warmer = Warmer::start(orders, self.habits.clone(), spec.lineage.tenant);
        let (storage, pace) = (storage.clone(), pace.clone());
        Arc::new(Files::new(tree, storage, warmer, snapshot, pace, fate, &self.options))
    }
}

/// The moment of its timeline at which a compute begins. It is also the first floor.
struct Origin {
    standing: Standing,
    storage: Arc<Storage>,
    snapshot: Snapshot,
    boot: Boot,
}

impl Origin {
    async fn claim(spec: &ComputeSpec, host: &Facilities) -> Result<Self> {
        let dialer = host.dialer.with_token(spec.token.clone());
        let client = host.page_client(spec, &dialer);
        let (standing, position) = Standing::claim(spec, &dialer, host).await?;
        let storage = Arc::new(Storage::new(client, position));
        let snapshot = Snapshot::read(&*storage, position).await.context("read its state")?;
        let boot = end_in_checkpoint(&snapshot, standing.writer(), position)?;
        Ok(Self { standing, storage, snapshot, boot })
    }
}

/// A Postgres that accepts connections.
pub struct Compute {
    pub label: String,
    pub lineage: Arc<Lineage>,
    is_fork: bool,
    pub ready_at: Instant,
    pub options: Arc<Options>,
    pub storage: Arc<Storage>,
    pub files: Arc<Files>,
    pub log: Arc<Log>,
    pub pace: Arc<Pace>,
    pub socket: Socket,
    pub sessions: Sessions,
    sandbox: Sandbox,
    /// Where a writer's Postgres leaves its statistics when it is shut down.
    statistics: Option<File>,
    started_at: Lsn,
}

impl Compute {
    /// Replays and copies nothing: Postgres finds a log that ends in a shutdown checkpoint.
    pub async fn start(spec: &ComputeSpec, host: &Facilities, closing: Fate) -> Result<Arc<Self>> {
        let Origin { standing, storage, snapshot, boot } = Origin::claim(spec, host).await?;
        let (sandbox, devices) = host.spares.take(&boot.blueprint).await?;
        let (started_at, pace) = (storage.floor(), Arc::new(Pace::default()));
        let log = host.log(spec, &sandbox, &boot, standing, &pace);
        let tree = Tree::new(host.scratch(spec, &sandbox), &boot.directories, boot.files);
        let files = host.files(spec, &sandbox, tree, &storage, snapshot, &pace);

        let rank = Arc::new(sandbox.rank(spec.is_fork));
        let earlier = || host.statistics.load(spec.lineage.timeline.id);
        let statistics = log.writer().and_then(|_| sandbox.pass_statistics(earlier()));
        sandbox.bind(&boot.label)?;
        files::serve(devices, &files, &log, &rank, sandbox.user())?;
        let is_backlog_bound = sandbox.tune(host.options.unwritten_bytes_max());
        let socket = sandbox.ready().await.context("start Postgres")?;
        files.note_start();
        host.spares.restock(&boot.blueprint);

        let compute = Self {
            label: spec.label.clone(),
            lineage: spec.lineage.clone(),
            is_fork: spec.is_fork,
            ready_at: Instant::now(),
            options: host.options.clone(),
            sessions: Sessions::new(closing),
            storage,
            files,
            log,
            pace,
            socket,
            sandbox,
            statistics,
            started_at,
        };
        Ok(compute.begin_chores(is_backlog_bound))
    }

    fn begin_chores(self, is_backlog_bound: bool) -> Arc<Self> {
        let compute = Arc::new(self);
        let fate = compute.fate();
        fate.spawn(compute.clone().close_when_idle());
        fate.spawn(compute.files.clone().repay_memory());
        if let Some(interval) = compute.options.drop_cache_every {
            fate.spawn(compute.clone().drop_kernel_cache(interval));
        }
        keeper::start(&compute);
        if let Standing::Caretaker { log, .. } = &compute.log.standing {
            tracing::warn!(compute = compute.label, "read-only while acceptors' disks are full");
            let (log, closing) = (log.clone(), compute.sessions.closing.clone());
            fate.spawn(async move {
                until_room(&log).await;
                closing.end(Error::unavailable("its branch can be written again"));
            });
        }
        if let Some(writer) = compute.log.writer() {
            if !is_backlog_bound {
                fate.spawn(compute.clone().bound_backlog(writer.clone()));
            }
            let (writer, ending) = (writer.clone(), fate.clone());
            fate.spawn(async move { ending.end(writer.failed().await) });
        }
        compute
    }

    pub fn fate(&self) -> &Fate {
        &self.sandbox.fate
    }

    /// Whether it writes a branch that is no fork.
    pub fn is_primary(&self) -> bool {
        !self.is_fork && self.log.writer().is_some()
    }

    pub fn scratch_bounds(&self) -> Bounds {
        self.files.with_scratch(|scratch| scratch.bounds())
    }

    pub fn info(&self) -> ComputeInfo {
        ComputeInfo {
            pid: self.sandbox.postmaster(),
            dir: self.sandbox.directory.clone(),
            started_at: self.started_at,
            floor: self.storage.floor(),
            scratch_bytes: self.files.with_scratch(|scratch| scratch.used_bytes()),
            pages_fetched: self.storage.pages_fetched.load(Ordering::Relaxed),
            pages_refetched: self.files.pages_refetched.load(Ordering::Relaxed),
        }
    }

    /// Saves the commits that `synchronous_commit=off` has left in Postgres's memory. Then shuts
    /// Postgres down, only to get its statistics. The sessions must have been closed.
    pub async fn wind_down(&self, shelf: Arc<Statistics>) {
        if self.log.writer().is_none() {
            return;
        }
        let save = async { Monitor::connect(&self.socket).await?.save_log(&self.log).await };
        let saved = self.fate().guard(timeout(SAVE_TIMEOUT, save)).await;
        let saved = saved.and_then(|saved| saved.map_err(Error::unavailable)?);
        if let Err(error) = saved {
            tracing::warn!(compute = self.label, %error, "asynchronous commits may be unsaved");
            return;
        }
        self.sandbox.orders.give(Order::ShutDown).await;
        if timeout(SHUTDOWN_TIMEOUT, self.fate().ended()).await.is_ok()
            && let Some(Ok(file)) = self.statistics.as_ref().map(File::try_clone)
        {
            let timeline = self.lineage.timeline.id;
            let stored = tokio::task::spawn_blocking(move || shelf.store(timeline, file)).await;
            if let Ok(Err(error)) = stored {
                tracing::warn!(compute = self.label, %error, "cannot keep its statistics");
            }
        }
    }

    /// Ends the compute, and returns once nothing of it is left.
    pub async fn end(&self, reason: Error) {
        self.fate().end(reason);
        let close = async {
            if let Some(writer) = self.log.writer() {
                let is_cut_off =
                    writer.check().is_err_and(|it| it.kind() == ErrorKind::Unavailable);
                METRICS.quorum_losses.inc_by(is_cut_off.into());
                writer.close().await;
            }
        };
        tokio::join!(close, self.sandbox.cleared());
    }

    async fn close_when_idle(self: Arc<Self>) {
        let limit = match self.log.standing {
            Standing::Writer(_) | Standing::Caretaker { .. } => self.options.idle_timeout,
            Standing::Reader => self.options.read_only_idle_timeout,
        };
        while self.sessions.closing.check().is_ok() {
            sleep(limit.saturating_sub(self.sessions.idle_for())).await;
            if self.sessions.idle_for() >= limit && self.is_vacuuming().await {
                sleep(VACUUM_CHECK).await;
            } else {
                self.sessions.close_if_idle(limit);
            }
        }
    }

    /// A vacuum that takes longer than the idle timeout would otherwise never finish.
    async fn is_vacuuming(&self) -> bool {
        let ask = async { Monitor::connect(&self.socket).await?.is_vacuuming().await };
        self.log.writer().is_some() && matches!(timeout(VACUUM_CHECK, ask).await, Ok(Ok(true)))
    }

    async fn drop_kernel_cache(self: Arc<Self>, interval: Duration) {
        loop {
            sleep(interval).await;
            self.sandbox.orders.give(Order::WriteBack).await;
            for path in self.files.take_cached() {
                self.sandbox.orders.give(Order::DropCache(&path)).await;
            }
        }
    }

    /// Where the kernel cannot be told how much it may hold back, the log stands in as the measure.
    async fn bound_backlog(self: Arc<Self>, writer: Writer) {
        while writer.wait_saved(writer.end() + self.options.unwritten_bytes_max()).await.is_ok() {
            self.sandbox.orders.give(Order::WriteBack).await;
            sleep(WRITE_BACK_CHECK).await;
        }
    }
}

/// Makes up a shutdown checkpoint for Postgres to start from. A writer appends it to the log too.
fn end_in_checkpoint(snapshot: &Snapshot, writer: Option<&Writer>, at: Lsn) -> Result<Boot> {
    let access = if writer.is_some() { Access::Write } else { Access::Read };
    let boot = snapshot.boot(access, SystemTime::now());
    if let Some(writer) = writer
        && writer.append(boot.run.clone())? != boot.boundary.end
    {
        return Err(Error::damaged(format_args!("no record ends at {at}")));
    }
    Ok(boot)
}
