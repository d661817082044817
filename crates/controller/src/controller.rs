//! Puts a controller together from its parts. Each part knows only those made before it.

use std::sync::Arc;

use silt_log_client::Acceptors;
use silt_objects::{Litter, Objects};
use silt_page_client::Servers;
use silt_wire::Node;

use crate::Options;
use crate::admission::Admission;
use crate::audit_log::AuditLog;
use crate::branches::{Branches, Logins, Waker};
use crate::cluster::{Clocks, Marks, Memberships, Nodes, Shards, WalSearch};
use crate::computes::Computes;
use crate::foundation::{Foundation, Witness};
use crate::history::History;
use crate::rows::Rows;
use crate::tenants::Tenants;
use crate::tokens::Tokens;
use crate::transfers::{Leases, Transfers};
use crate::upkeep::{
    Auditor, Cleaner, Healer, Pace, Reclaimer, Rescuer, StorageLimits, Uploader, Worker,
};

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
    pub uploader: Arc<Uploader>,
    pub rescuer: Rescuer,
    pub cleaner: Cleaner,
    pub auditor: Auditor,
    pub healer: Healer,
    pub worker: Arc<Worker>,
}

/// The parts that several others are built from.
struct Shared {
    rows: Rows,
    objects: Objects,
    pace: Pace,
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
        litter: Litter,
        options: &Options,
    ) -> Self {
        let witness = Witness::new(&rows, objects.clone(), options.lost_catalog_edition);
        let shared = Shared::new(&node, rows.clone(), objects.clone(), witness.clone(), options);
        let foundation =
            Arc::new(Foundation::new(node.clone(), rows, objects, shared.nodes.clone(), witness));
        let logins = Arc::new(shared.logins(&node, options));
        let uploader = Arc::new(shared.uploader());
        Self {
            admission: Admission::new(options.requests_max),
            tokens: Tokens {
                rows: shared.rows.clone(),
                clocks: shared.history.clocks.clone(),
                secrets: node.secrets().clone(),
            },
            audit_log: from_shared!(shared, AuditLog { rows, objects }),
            marks: Marks::new(shared.rows.clone()),
            transfers: shared.transfers(options),
            waker: shared.waker(&node, logins.clone()),
            uploader: uploader.clone(),
            rescuer: from_shared!(shared, Rescuer { rows, nodes, memberships, shards, history, computes, branches, objects; uploader }),
            cleaner: shared.cleaner(),
            auditor: from_shared!(shared, Auditor { rows, shards, history, objects }),
            healer: from_shared!(shared, Healer { rows, nodes, shards, memberships, computes }),
            worker: Arc::new(shared.worker(foundation.clone(), litter)),
            rows: shared.rows,
            nodes: shared.nodes,
            shards: shared.shards,
            history: shared.history,
            computes: shared.computes,
            branches: shared.branches,
            tenants: shared.tenants,
            node,
            logins,
            foundation,
        }
    }

    /// Whether clients should prefer this controller to one that is not fit.
    pub fn is_fit(&self) -> bool {
        let is_stopping = self.node.stopping().is_cancelled();
        !is_stopping && self.node.health().is_sound() && self.nodes.is_well_connected()
    }
}

impl Shared {
    fn new(node: &Node, rows: Rows, objects: Objects, witness: Witness, options: &Options) -> Self {
        let dialer = node.dialer().clone();
        let (acceptors, servers) = (Acceptors::new(&dialer), Servers::new(dialer.clone()));
        let nodes = Arc::new(Nodes::new(node, rows.clone(), options));
        let shards = Arc::new(Shards::new(rows.clone(), nodes.clone(), dialer.clone()));
        let search = Arc::new(WalSearch {
            rows: rows.clone(),
            nodes: nodes.clone(),
            acceptors: acceptors.clone(),
            objects: objects.clone(),
            witness,
        });
        let memberships = Arc::new(Memberships::new(
            rows.clone(),
            nodes.clone(),
            acceptors.clone(),
            search.clone(),
        ));
        let clocks = Arc::new(Clocks::new(rows.clone(), nodes.clone(), dialer.clone()));
        let history = Arc::new(History::new(
            rows.clone(),
            shards.clone(),
            clocks.clone(),
            acceptors,
            servers,
            search,
        ));
        let computes =
            Arc::new(Computes::new(rows.clone(), nodes.clone(), shards.clone(), clocks, dialer));
        let branches =
            Arc::new(Branches::new(rows.clone(), nodes.clone(), history.clone(), computes.clone()));
        Self {
            tenants: Arc::new(Tenants::new(rows.clone(), shards.clone(), branches.clone())),
            leases: Leases { rows: rows.clone(), objects: objects.clone() },
            pace: Pace { period_min: options.cleanup_period },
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

    fn waker(&self, node: &Node, logins: Arc<Logins>) -> Waker {
        let secrets = node.secrets().clone();
        from_shared!(self, Waker {
            nodes, memberships, shards, computes, branches, history;
            rows: self.rows.guessing(), logins, secrets
        })
    }

    fn transfers(&self, options: &Options) -> Transfers {
        let (places, directories_max) = (Default::default(), options.loaded_databases_max as usize);
        from_shared!(self, Transfers { rows, objects, leases, history, branches, tenants; places, directories_max })
    }

    fn uploader(&self) -> Uploader {
        let places = Default::default();
        from_shared!(self, Uploader { rows, shards, history, objects, pace; places })
    }

    fn cleaner(&self) -> Cleaner {
        from_shared!(self, Cleaner { rows, shards, history, computes, objects, pace })
    }

    fn worker(&self, foundation: Arc<Foundation>, litter: Litter) -> Worker {
        from_shared!(self, Worker {
            rows, nodes, tenants, branches, memberships, leases;
            foundation,
            cleaner: self.cleaner(),
            reclaimer: self.reclaimer(litter),
            storage_limits: from_shared!(self, StorageLimits { rows, history, computes, objects, pace }),
            audit_log: from_shared!(self, AuditLog { rows, objects }),
        })
    }

    fn reclaimer(&self, litter: Litter) -> Reclaimer {
        from_shared!(self, Reclaimer { rows, history, computes, objects, shards, pace; litter })
    }
}
