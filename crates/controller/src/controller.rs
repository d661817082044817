//! Puts a controller together from its parts. Each part knows only those made before it.

use std::sync::Arc;

use silt_log_client::Acceptors;
use silt_objects::{Litter, Objects};
use silt_page_client::Servers;
use silt_wire::Node;

use crate::Options;
use crate::admission::Admission;
use crate::branches::{Branches, Logins};
use crate::cluster::{Healer, Memberships, Nodes, Shards};
use crate::computes::{Computes, Waker};
use crate::foundation::{Foundation, Witness};
use crate::history::History;
use crate::rows::Rows;
use crate::tenants::Tenants;
use crate::tokens::Tokens;
use crate::transfers::{Leases, Transfers};
use crate::upkeep::{Auditor, Cleaner, Pace, Reclaimer, Uploader, Worker};

/// All that requests and background work need. Nothing in it has to survive a restart.
pub struct Controller {
    pub node: Node,
    pub rows: Rows,
    pub admission: Admission,
    pub tokens: Tokens,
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
    pub cleaner: Arc<Cleaner>,
    pub auditor: Auditor,
    pub healer: Healer,
    pub worker: Arc<Worker>,
}

/// Builds a part from clones of the variables that are named like its fields.
macro_rules! part {
    ($part:ident { $($field:ident),* $(; $($other:ident: $value:expr),*)? }) => {
        $part { $($field: $field.clone(),)* $($($other: $value),*)? }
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
        let (dialer, secrets) = (node.dialer().clone(), node.secrets().clone());
        let acceptors = Acceptors::new(&dialer);
        let pace = Pace { period_min: options.cleanup_period };
        let gateway_address = options.gateway_address.clone();

        let nodes = Arc::new(Nodes::new(&node, rows.clone(), options));
        let shards = Arc::new(Shards::new(rows.clone(), nodes.clone(), dialer.clone()));
        let memberships =
            Arc::new(Memberships::new(rows.clone(), nodes.clone(), acceptors.clone()));
        let history = Arc::new(History::new(
            rows.clone(),
            shards.clone(),
            acceptors,
            Servers::new(dialer.clone()),
        ));
        let computes = Arc::new(part!(Computes { rows, nodes, shards, dialer }));
        let logins = Arc::new(part!(Logins { node, nodes, gateway_address }));
        let branches = Arc::new(part!(Branches { rows, history, computes }));
        let tenants = Arc::new(part!(Tenants { rows, shards, branches }));
        let witness =
            Witness::new(node.name(), &rows, objects.clone(), options.lost_catalog_edition);
        let foundation = Arc::new(Foundation::new(rows.clone(), objects.clone(), witness));
        let cleaner = Arc::new(part!(Cleaner { rows, shards, history, computes, objects, pace }));
        let reclaimer = part!(Reclaimer { rows, history, computes, objects, litter, shards, pace });
        let leases = part!(Leases { rows, objects });
        Self {
            admission: Admission::new(options.requests_max),
            tokens: part!(Tokens { rows, secrets }),
            transfers: part!(Transfers {
                rows, objects, leases, history, branches, tenants;
                places: Default::default()
            }),
            waker: part!(Waker { computes, branches, history, logins, secrets }),
            uploader: Arc::new(part!(Uploader {
                rows, shards, history, objects, pace; running: Uploader::places()
            })),
            auditor: part!(Auditor { rows, shards, history, objects }),
            healer: part!(Healer { rows, nodes, shards, memberships, computes }),
            worker: Arc::new(part!(Worker {
                rows, nodes, foundation, tenants, branches, memberships, cleaner, leases;
                reclaimer: reclaimer
            })),
            node,
            rows,
            nodes,
            shards,
            history,
            computes,
            logins,
            branches,
            tenants,
            foundation,
            cleaner,
        }
    }
}
