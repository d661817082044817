//! Puts a controller together from its parts. Each part knows only those made before it.

use std::sync::Arc;

use silt_log_client::Acceptors;
use silt_objects::{Objects, StagingFiles};
use silt_page_client::Servers;
use silt_wire::Node;

use crate::Options;
use crate::admission::Admission;
use crate::audit_log::AuditLog;
use crate::background::{
    Cleaner, GcSchedule, Healer, Inspector, Reclaimer, Rescuer, StorageLimits, Uploader, Worker,
};
use crate::bootstrap::Bootstrap;
use crate::branches::{Announcements, Branches, Logins, Waker};
use crate::cluster::{Clocks, Marks, Memberships, Nodes, Shards};
use crate::computes::Computes;
use crate::history::History;
use crate::migrations::VersionKeeper;
use crate::rollback::{AcceptorNames, CatalogRollbackGuard, DeletionGate, WalSearch, Witnesses};
use crate::rows::Rows;
use crate::server_logs::ServerLogs;
use crate::snapshots::SnapshotTaker;
use crate::tenants::{EmptyImages, Tenants};
use crate::tokens::Tokens;
use crate::transfers::{Leases, Transfers};

/// All that requests and background work need. Nothing in it has to survive a restart.
pub struct Controller {
    pub node: Node,
    pub rows: Rows,
    pub admission: Admission,
    pub tokens: Tokens,
    pub audit_log: AuditLog,
    pub server_logs: ServerLogs,
    pub marks: Marks,
    pub version: Arc<VersionKeeper>,
    pub nodes: Arc<Nodes>,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub logins: Arc<Logins>,
    pub branches: Arc<Branches>,
    pub tenants: Arc<Tenants>,
    pub empty_images: EmptyImages,
    pub transfers: Transfers,
    pub waker: Waker,
    pub bootstrap: Arc<Bootstrap>,
    pub deletions: DeletionGate,
    pub uploader: Arc<Uploader>,
    pub rescuer: Rescuer,
    pub open_requests: crate::http::OpenRequests,
    pub cleaner: Cleaner,
    pub inspector: Inspector,
    pub healer: Healer,
    pub worker: Arc<Worker>,
    pub snapshot_taker: SnapshotTaker,
}

/// The parts that several others are built from.
struct Shared {
    rows: Rows,
    objects: Objects,
    deletions: DeletionGate,
    gc_schedule: GcSchedule,
    nodes: Arc<Nodes>,
    shards: Arc<Shards>,
    memberships: Arc<Memberships>,
    history: Arc<History>,
    computes: Arc<Computes>,
    branches: Arc<Branches>,
    tenants: Arc<Tenants>,
    leases: Leases,
}

/// A struct literal, in which the fields before the semicolon are clones of those of `$shared`.
macro_rules! from_shared {
    ($shared:ident, $part:ident { $($field:ident),* $(; $($rest:tt)*)? }) => {
        $part { $($field: $shared.$field.clone(),)* $($($rest)*)? }
    };
}

impl Controller {
    pub fn new(
        node: Node,
        rows: Rows,
        objects: Objects,
        staging_files: StagingFiles,
        options: &Options,
    ) -> Self {
        let nodes = Arc::new(Nodes::new(&node, rows.clone(), options));
        let witnesses = Witnesses {
            controller: node.name(),
            nodes: nodes.clone(),
            dialer: node.dialer().clone(),
        };
        let rollback_guard =
            CatalogRollbackGuard::new(&rows, objects.clone(), options.lost_catalog_edition)
                .with_witnesses(witnesses);
        let shared = Shared::new(
            &node,
            nodes,
            rows.clone(),
            objects.clone(),
            rollback_guard.clone(),
            options,
        );
        let bootstrap = Arc::new(Bootstrap::new(
            node.clone(),
            rows,
            objects,
            shared.nodes.clone(),
            rollback_guard,
            options.default_postgres,
        ));
        let logins = Arc::new(shared.logins(&node, options));
        let uploader = Arc::new(shared.uploader());
        let version = Arc::new(VersionKeeper::new(shared.rows.clone(), shared.objects.clone()));
        Self {
            admission: Admission::new(options.requests_max),
            tokens: Tokens {
                rows: shared.rows.clone(),
                clocks: shared.history.clocks.clone(),
                secrets: node.secrets().clone(),
            },
            audit_log: from_shared!(shared, AuditLog { rows, objects }),
            server_logs: from_shared!(shared, ServerLogs { rows, objects, computes }),
            version: version.clone(),
            marks: Marks::new(shared.rows.clone()),
            empty_images: from_shared!(shared, EmptyImages { rows, objects; default_postgres: options.default_postgres, turn: Arc::default() }),
            transfers: shared.transfers(options, version.clone()),
            waker: shared.waker(&node, logins.clone(), version),
            uploader: uploader.clone(),
            rescuer: from_shared!(shared, Rescuer { rows, nodes, memberships, shards, history, computes, branches, objects; uploader }),
            cleaner: shared.cleaner(),
            inspector: from_shared!(shared, Inspector { rows, shards, history, objects }),
            healer: from_shared!(shared, Healer { rows, nodes, shards, memberships, computes }),
            worker: Arc::new(shared.worker(bootstrap.clone(), staging_files)),
            snapshot_taker: shared.snapshot_taker(bootstrap.clone(), options),
            rows: shared.rows,
            deletions: shared.deletions,
            nodes: shared.nodes,
            shards: shared.shards,
            open_requests: Default::default(),
            history: shared.history,
            computes: shared.computes,
            branches: shared.branches,
            tenants: shared.tenants,
            node,
            logins,
            bootstrap,
        }
    }

    /// Whether clients should prefer this controller to one that is not fit.
    pub fn is_fit(&self) -> bool {
        let is_stopping = self.node.stopping().is_cancelled();
        !is_stopping && self.node.health().is_sound() && self.nodes.is_well_connected()
    }
}

impl Shared {
    fn new(
        node: &Node,
        nodes: Arc<Nodes>,
        rows: Rows,
        objects: Objects,
        rollback_guard: CatalogRollbackGuard,
        options: &Options,
    ) -> Self {
        let dialer = node.dialer().clone();
        let (acceptors, servers) = (Acceptors::new(&dialer), Servers::new(dialer.clone()));
        let shards = Arc::new(Shards::new(
            rows.clone(),
            nodes.clone(),
            dialer.clone(),
            options.standby_from,
        ));
        let deletions = DeletionGate::new(rows.clone(), objects.clone(), rollback_guard.clone());
        let search = Arc::new(WalSearch {
            acceptor_names: AcceptorNames::new(objects.clone()),
            rows: rows.clone(),
            nodes: nodes.clone(),
            acceptors,
            objects: objects.clone(),
            rollback_guard,
            unwritten_checked_under: Default::default(),
        });
        let clocks = Arc::new(Clocks::new(rows.clone(), nodes.clone(), dialer.clone()));
        let computes = Arc::new(Computes::new(rows.clone(), nodes.clone(), shards.clone(), dialer));
        let memberships = Arc::new(Memberships::new(
            rows.clone(),
            nodes.clone(),
            search.clone(),
            computes.clone(),
        ));
        let history = Arc::new(History::new(
            rows.clone(),
            shards.clone(),
            clocks,
            computes.clone(),
            servers,
            search,
        ));
        let branches =
            Arc::new(Branches::new(rows.clone(), nodes.clone(), history.clone(), computes.clone()));
        Self {
            tenants: Arc::new(Tenants::new(rows.clone(), shards.clone(), branches.clone())),
            leases: Leases { rows: rows.clone(), deletions: deletions.clone() },
            deletions,
            gc_schedule: GcSchedule { period_min: options.cleanup_period },
            rows,
            objects,
            nodes,
            shards,
            memberships,
            history,
            computes,
            branches,
        }
    }

    fn logins(&self, node: &Node, options: &Options) -> Logins {
        let (node, gateway_address) = (node.clone(), options.gateway_address.clone());
        from_shared!(self, Logins { nodes; node, gateway_address })
    }

    fn waker(&self, node: &Node, logins: Arc<Logins>, version: Arc<VersionKeeper>) -> Waker {
        let secrets = node.secrets().clone();
        let announcements = Arc::new(Announcements::new(self.history.search.clone()));
        from_shared!(self, Waker {
            nodes, memberships, shards, computes, branches, history;
            rows: self.rows.speculative(), logins, secrets, announcements, version
        })
    }

    fn transfers(&self, options: &Options, version: Arc<VersionKeeper>) -> Transfers {
        let (places, directories_max) = (Default::default(), options.loaded_databases_max as usize);
        from_shared!(self, Transfers { rows, objects, leases, history, branches, tenants; version, places, directories_max })
    }

    fn uploader(&self) -> Uploader {
        let places = Default::default();
        from_shared!(self, Uploader { rows, shards, history, objects, gc_schedule; places })
    }

    fn cleaner(&self) -> Cleaner {
        from_shared!(self, Cleaner { rows, shards, history, computes, deletions, gc_schedule })
    }

    fn worker(&self, bootstrap: Arc<Bootstrap>, staging_files: StagingFiles) -> Worker {
        from_shared!(self, Worker {
            rows, nodes, tenants, branches, memberships, leases;
            bootstrap,
            cleaner: self.cleaner(),
            reclaimer: self.reclaimer(staging_files),
            storage_limits: from_shared!(self, StorageLimits { rows, history, computes, objects, gc_schedule }),
            audit_log: from_shared!(self, AuditLog { rows, objects }),
        })
    }

    fn snapshot_taker(&self, bootstrap: Arc<Bootstrap>, options: &Options) -> SnapshotTaker {
        let (interval, covered_until) = (options.catalog_snapshot_interval, Default::default());
        from_shared!(self, SnapshotTaker { rows, objects, nodes; bootstrap, interval, covered_until })
    }

    fn reclaimer(&self, staging_files: StagingFiles) -> Reclaimer {
        from_shared!(self, Reclaimer { rows, history, computes, deletions, shards, gc_schedule; staging_files })
    }
}
