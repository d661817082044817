//! Puts a controller together from its parts. Each part knows only those made before it.

use std::sync::Arc;

use silt_log_client::Acceptors;
use silt_objects::{Litter, Objects};
use silt_page_client::Servers;
use silt_wire::Node;

use crate::Options;
use crate::admission::Admission;
use crate::audit_log::AuditLog;
use crate::backup::Backup;
use crate::branches::{Branches, Logins, Waker};
use crate::cluster::{Marks, Memberships, Nodes, Shards, WalSearch};
use crate::computes::Computes;
use crate::foundation::{Foundation, Witness};
use crate::history::History;
use crate::rows::Rows;
use crate::tenants::Tenants;
use crate::tokens::Tokens;
use crate::transfers::{Leases, Transfers};
use crate::upkeep::{
    Auditor, Cleaner, Healer, Pace, Reclaimer, Rescuer, Scrubber, Splitter, StorageLimits,
    Uploader, Worker,
};
use crate::usage::Meter;

/// All that requests and background work need. Nothing in it has to survive a restart.
pub struct Controller {
    pub node: Node,
    pub rows: Rows,
    pub admission: Admission,
    pub tokens: Tokens,
    pub audit_log: AuditLog,
    pub marks: Marks,
    pub nodes: Arc<Nodes>,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub logins: Arc<Logins>,
    pub branches: Arc<Branches>,
    pub tenants: Arc<Tenants>,
    pub transfers: Transfers,
    pub waker: Waker,
    pub foundation: Arc<Foundation>,
    pub backup: Arc<Backup>,
    pub uploader: Arc<Uploader>,
    pub rescuer: Rescuer,
    pub splitter: Arc<Splitter>,
    pub cleaner: Cleaner,
    pub auditor: Auditor,
    pub meter: Meter,
    pub scrubber: Arc<Scrubber>,
    pub healer: Healer,
    pub worker: Arc<Worker>,
}

/// The parts that several others are built from.
struct Shared {
    rows: Rows,
    objects: Objects,
    pace: Pace,
    backup: Arc<Backup>,
    nodes: Arc<Nodes>,
    shards: Arc<Shards>,
    memberships: Arc<Memberships>,
    wal_search: WalSearch,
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
        litter: Litter,
        options: &Options,
    ) -> Self {
        let witness =
            Witness::new(node.name(), &rows, objects.clone(), options.lost_catalog_edition);
        let foundation = Arc::new(Foundation::new(
            rows.clone(),
            objects.clone(),
            witness,
            options.default_postgres,
        ));
        let backup = Backup::new(node.name(), rows.clone(), objects.clone(), foundation.clone());
        let shared = Shared::new(&node, rows, objects, Arc::new(backup), options);
        let logins = Arc::new(shared.logins(&node, options));
        let uploader = Arc::new(shared.uploader(options));
        let splitter = Arc::new(shared.splitter(uploader.clone(), options));
        let waker = shared.waker(&node, logins.clone());
        Self {
            admission: Admission::new(options.requests_max),
            tokens: Tokens {
                rows: shared.rows.clone(),
                secrets: node.secrets().clone(),
                chosen: options.operator_token.clone(),
            },
            audit_log: from_shared!(shared, AuditLog { rows, objects }),
            marks: Marks::new(shared.rows.clone()),
            transfers: shared.transfers(),
            waker: waker.clone(),
            uploader: uploader.clone(),
            rescuer: from_shared!(shared, Rescuer { rows, nodes, shards, history, branches, objects, wal_search; uploader }),
            cleaner: shared.cleaner(),
            auditor: shared.auditor(),
            meter: from_shared!(shared, Meter { rows, history, objects }),
            scrubber: Arc::new(from_shared!(shared, Scrubber { rows, shards, history, objects })),
            healer: from_shared!(shared, Healer { rows, nodes, shards, memberships, computes }),
            worker: Arc::new(shared.worker(foundation.clone(), waker, splitter.clone(), litter)),
            rows: shared.rows,
            backup: shared.backup,
            nodes: shared.nodes,
            shards: shared.shards,
            history: shared.history,
            computes: shared.computes,
            branches: shared.branches,
            tenants: shared.tenants,
            node,
            logins,
            splitter,
            foundation,
        }
    }

    /// Whether clients should prefer this controller to one that is not fit.
    pub fn is_fit(&self) -> bool {
        let is_stopping = self.node.stopping().is_cancelled();
        let is_sound = !is_stopping && self.node.health().is_sound();
        let roster = self.nodes.roster();
        is_sound && roster.hears_its_share() && !roster.misses_what_others_hear()
    }
}

impl Shared {
    fn new(
        node: &Node,
        rows: Rows,
        objects: Objects,
        backup: Arc<Backup>,
        options: &Options,
    ) -> Self {
        let dialer = node.dialer().clone();
        let (acceptors, servers) = (Acceptors::new(&dialer), Servers::new(dialer.clone()));
        let nodes = Arc::new(Nodes::new(node, rows.clone(), options));
        let shards = Arc::new(Shards::new(rows.clone(), nodes.clone(), dialer.clone()));
        let wal_search = WalSearch {
            rows: rows.clone(),
            nodes: nodes.clone(),
            acceptors: acceptors.clone(),
            objects: objects.clone(),
        };
        let memberships = Arc::new(Memberships::new(wal_search.clone()));
        let history = Arc::new(History::new(rows.clone(), shards.clone(), acceptors, servers));
        let computes = Arc::new(Computes::new(rows.clone(), nodes.clone(), shards.clone(), dialer));
        let branches =
            Arc::new(Branches::new(rows.clone(), nodes.clone(), history.clone(), computes.clone()));
        Self {
            tenants: Arc::new(Tenants::new(rows.clone(), shards.clone(), branches.clone())),
            leases: Leases { rows: rows.clone(), objects: objects.clone() },
            pace: Pace { period_min: options.cleanup_period },
            rows,
            objects,
            backup,
            nodes,
            shards,
            memberships,
            wal_search,
            history,
            computes,
            branches,
        }
    }

    fn logins(&self, node: &Node, options: &Options) -> Logins {
        let (node, gateway_address) = (node.clone(), options.gateway_address.clone());
        from_shared!(self, Logins { nodes; node, gateway_address })
    }

    fn waker(&self, node: &Node, logins: Arc<Logins>) -> Waker {
        let secrets = node.secrets().clone();
        from_shared!(self, Waker {
            nodes, shards, computes, branches, history;
            rows: self.rows.guessing(), logins, secrets
        })
    }

    fn transfers(&self) -> Transfers {
        let places = Default::default();
        from_shared!(self, Transfers { rows, objects, leases, history, branches, tenants; places })
    }

    fn uploader(&self, options: &Options) -> Uploader {
        let (places, shard_size) = (Default::default(), options.shard_size);
        from_shared!(self, Uploader { rows, shards, history, objects, pace; places, shard_size })
    }

    fn auditor(&self) -> Auditor {
        from_shared!(self, Auditor { shards, history, objects })
    }

    fn splitter(&self, uploader: Arc<Uploader>, options: &Options) -> Splitter {
        let (auditor, shard_size) = (self.auditor(), options.shard_size);
        from_shared!(self, Splitter { rows, shards, history; uploader, auditor, shard_size })
    }

    fn cleaner(&self) -> Cleaner {
        from_shared!(self, Cleaner { rows, shards, history, computes, objects, pace, backup })
    }

    fn worker(
        &self,
        foundation: Arc<Foundation>,
        waker: Waker,
        splitter: Arc<Splitter>,
        litter: Litter,
    ) -> Worker {
        from_shared!(self, Worker {
            rows, nodes, tenants, branches, memberships, leases;
            foundation,
            waker,
            splitter,
            cleaner: self.cleaner(),
            reclaimer: self.reclaimer(litter),
            storage_limits: from_shared!(self, StorageLimits { rows, history, computes, objects, pace }),
            audit_log: from_shared!(self, AuditLog { rows, objects }),
        })
    }

    fn reclaimer(&self, litter: Litter) -> Reclaimer {
        from_shared!(self, Reclaimer { rows, history, computes, objects, shards, pace, backup; litter })
    }
}
