//! The start of a compute: its election, its first checkpoint and its Postgres.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Instant, SystemTime};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use silt_base::scheduling::Slice;
use silt_base::timing::{WaitCounter, Waited};
use silt_base::{Context, Error, Result, planted};
use silt_log_client::Writer;
use silt_page_client::PageClient;
use silt_postgres::directory::{Access, Boot, Snapshot};
use silt_postgres::legacy::{stale_brin, unlogged_indexes};
use silt_preload_protocol::ControlBlock;
use silt_wire::protocol::compute::ComputeSpec;
use silt_wire::{ComputeMode, Dialer};
use tokio::sync::SetOnce;

use super::{Compute, HostServices};
use crate::postmaster::{Endpoints, Postmaster, Roles};
use crate::requests::Requests;
use crate::session::Sessions;
use crate::storage::{self, Storage};
use crate::termination::Termination;
use crate::wal::{self, Passes, Role, Wal};

/// What a start has done so far, which its host must know even if the start fails.
#[derive(Default)]
pub struct StartProgress {
    /// Set before Postgres starts, if the compute writes.
    pub elected: SetOnce<Writer>,
    /// Set before it logs a record after which only its own stop can save the unlogged rows again.
    pub has_taken_over_rows: AtomicBool,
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
        let election = Role::claim(spec, dialer, &host.options, &host.wal_lanes);
        let ((role, lsn), early) = tokio::try_join!(election, early)?;
        let ((mut snapshot, is_repaired), mut storage) = match early.filter(|_| lsn == fork) {
            Some(opened) => opened?,
            None => open(lsn).await?,
        };
        let access = if role.writer().is_some() { Access::Write } else { Access::Read };
        snapshot.follow_origins();
        if spec.mode == ComputeMode::Writer {
            snapshot.end_writer(fork);
        }
        if access == Access::Write {
            snapshot.log_unlogged_changes(spec.logs_unlogged_changes);
        }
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
        progress: &StartProgress,
    ) -> Result<Arc<Self>> {
        let claim = Waited::during(Box::pin(Origin::claim(spec, host, dialer)));
        let (origin, opening) = closing.interrupt(claim).await?;
        let origin = origin?;
        origin.role.writer().map(|writer| progress.elected.set(writer.clone()));
        let spare = closing.interrupt(host.spares.take(&origin.boot.postmaster_config)).await??;
        let launch = Self::launch(spec, host, origin, spare, closing.clone());
        let compute = closing.interrupt(launch).await??;
        if compute.wal.writer().is_some() && compute.requests.snapshot.has_unlogged_data() {
            // Below cluster version 7, changes to that data need no WAL. So no client may come while
            // a crash could still lose the checkpoint, and bring the saved data back.
            progress.has_taken_over_rows.store(true, SeqCst);
            compute.wal.release()?;
            compute.wal.save().await?;
        }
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
        let (grants, lineage) = (host.grants.clone(), spec.lineage.clone());
        let (passes, control) = (Passes { grants, compute: spec.id, lineage }, &postmaster.control);
        let wal = Arc::new(Wal::new(&boot, role, passes, control.clone(), termination.clone()));
        watch_unlogged(&postmaster.control, &snapshot, &boot);
        // The last writer's host may have died before it could tell a controller.
        let is_own_wal = snapshot.position() > spec.lineage.timeline.start;
        if is_own_wal && snapshot.has_unsaved_unlogged_change() {
            wal.unlogged_change.set(()).ok();
        }
        // After its first record, a start that fails is a crash, which voids saved unlogged data.
        if !snapshot.has_unlogged_data() {
            wal.release()?;
        }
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
            allotment: Mutex::new(host.scratch_disk.allot(tenant, closing.clone())),
            sessions: Arc::new(Sessions::new(
                closing,
                postmaster.clone(),
                requests.clone(),
                spec.is_app_ordinary,
            )),
            displaced_at: OnceLock::new(),
            stop_advanced_at: Mutex::default(),
            roles: Roles::default(),
            removing_remnants: tokio::sync::Mutex::default(),
            repaired: SetOnce::new_with((!needs_repair).then_some(Ok(()))),
            has_stale_brin,
            has_opened_databases,
            storage,
            wal,
            postmaster,
            requests,
        };
        let may_have_run = compute.wal.writer().is_some() && !spec.is_first_writer;
        let (timeline, start) = (spec.lineage.timeline.id, compute.storage.started_at);
        let earlier = may_have_run.then(|| host.statistics.clone().fetch(timeline, start));
        let statistics = OptionFuture::from(earlier).await.flatten();
        let postmaster_config = boot.postmaster_config.clone();
        compute.postmaster.identify(spec.lineage.tenant);
        compute.postmaster.share_processors(spec.lineage.tenant, spec.is_fork);
        compute.postmaster.bind(boot, statistics).await?;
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
        let Endpoints { channels, evictions, wal: wal_socket, doorbell } = endpoints;
        let (storage, wal, termination) = (&self.storage, &self.wal, self.termination());
        termination.spawn(self.requests.clone().open_channels(channels));
        termination.spawn(wal.clone().confirm_for_sessions(doorbell, host.round_lanes.clone()));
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
}

/// Has the library log the first change to an unlogged relation.
fn watch_unlogged(control: &ControlBlock, snapshot: &Snapshot, boot: &Boot) {
    // The library would learn of emptied relations only from their files, which is after it looks for locks.
    let has_relations = snapshot.has_unlogged_data()
        || boot.logs_unlogged_changes && snapshot.has_had_unlogged_data();
    control.has_unlogged_relations.fetch_or(has_relations.into(), SeqCst);
    control.has_inherited_prepared.store((!boot.prepared.is_empty()).into(), SeqCst);
    control.awaits_unlogged_change.store(boot.logs_unlogged_changes.into(), SeqCst);
}

/// Begins to connect, so that it is ready by the time the election is won.
fn page_client(spec: &ComputeSpec, host: &HostServices, dialer: &Dialer) -> PageClient {
    let servers = host.servers.with_dialer(dialer.clone());
    let client = PageClient::for_compute(servers, spec.lineage.clone(), spec.routes.clone());
    client.begin_with(&spec.stand_ins);
    client.connect_early();
    client.beside(&spec.near_servers).with_deadline(host.options.read_timeout)
}
