//! The controller: keeps the catalog, decides where things run and how long they are kept, and
//! serves the HTTP API.
//!
//! It holds no state of its own, so several can run at once and any can be killed. Every decision
//! that an answer depends on is a catalog transaction.
//!
//! | Module | Job |
//! |---|---|
//! | `http`, `service` | requests from users, and from other nodes |
//! | `admission` | how many requests may run at once |
//! | `tenants`, `branches`, `tokens` | what users create, wake and delete |
//! | `audit_log` | who changed what, and when |
//! | `server_logs` | the logs of a branch's Postgres |
//! | `transfers` | imports and exports |
//! | `computes` | stopping computes, and ending their leases |
//! | `history` | lineages, heads, positions, pins |
//! | `background` | uploads, cleanup, reclaiming, healing, rescues, scrubs, the queue of tasks |
//! | `cluster` | liveness, placement, shards' owners, logs' members |
//! | `snapshots` | backups of the catalog, and their restore |
//! | `rollback` | detecting a catalog that has gone back in time, and recovering from one |
//! | `bootstrap` | the catalog's tie to object storage, and the empty database |
//! | `migrations`, `legacy` | the cluster version, and what earlier releases stored |
//! | `rows` | the catalog's tables |
//! | `controller`, `options`, `metrics` | how the parts are put together, configured and watched |

// Proving a background task `Send` descends through nested transactions into etcd's client.
#![recursion_limit = "256"]

mod admission;
mod audit_log;
mod background;
mod bootstrap;
mod branches;
mod cluster;
mod computes;
mod controller;
mod history;
mod http;
mod legacy;
mod metrics;
mod migrations;
mod options;
mod rollback;
mod rows;
mod server_logs;
mod service;
pub mod snapshots;
mod tenants;
#[cfg(test)]
mod tests;
mod tokens;
mod transfers;

use std::sync::Arc;

use controller::Controller;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub use options::{CatalogOptions, Options};
use rows::{Edition, Key};
use silt_base::Result;
use silt_wire::Node;
use silt_wire::health::Check;

/// Serves until the node is asked to stop.
pub fn run(node: Node, options: Options) -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(run_role(node, options))
}

async fn run_role(node: Node, options: Options) -> Result<()> {
    let catalog = options.catalog.open(node.dir(), node.options().advertise.as_deref()).await?;
    let rows = rows::Rows::new(catalog.clone());
    let objects = silt_objects::open_for_cluster(node.object_store()?, node.cluster_id())?;
    let staging_files = silt_objects::StagingFiles::of(node.object_store()?);
    let controller =
        Arc::new(Controller::new(node.clone(), rows, objects.clone(), staging_files, &options));
    let checked = match controller.bootstrap.check_catalog().await {
        Err(error) if bootstrap::is_refusal(&error) => return Err(error),
        checked => checked,
    };
    let tls = silt_wire::security::PublicTls::start(&node, &options.public_tls)?;
    let (listener, address) = node.bind_public(options.http_listen)?;
    node.update_status(|status| status.public_address = Some(address));

    if options.catalog.etcd.is_empty() {
        node.watch_disk();
    }
    let background = async {
        let Controller { nodes, healer, worker, .. } = &*controller;
        let figures = metrics::METRICS.keep_publishing(&node);
        let read_a_row = || async { controller.rows.get(&Key::<Edition>::all()).await.map(drop) };
        let probe = node.health().watch(Check::Catalog, read_a_row);
        // `join!` would poll them all whenever one is woken.
        let loops = FuturesUnordered::from_iter([
            probe.boxed_local(),
            node.health()
                .watch(Check::ObjectWrites, || silt_objects::check_writes(&objects))
                .boxed_local(),
            nodes.keep_time(&node).boxed_local(),
            nodes.keep_in_sync().boxed_local(),
            controller.history.search.acceptor_names.keep_current(nodes).boxed_local(),
            controller.history.search.keep_collecting_records().boxed_local(),
            controller.history.search.keep_checking_unwritten().boxed_local(),
            controller.rows.keep_counting_time(node.health()).boxed_local(),
            controller.history.clocks.keep_comparing().boxed_local(),
            controller.version.run().boxed_local(),
            migrations::in_background(&controller).boxed_local(),
            controller.snapshot_taker.run(&node).boxed_local(),
            controller.deletions.keep_publishing(&node).boxed_local(),
            catalog.avoid_slow_members().boxed_local(),
            background::keep_catalog_from_filling(catalog.clone(), options.etcd_quota)
                .boxed_local(),
            healer.run().boxed_local(),
            healer.keep_zones_apart().boxed_local(),
            controller.rescuer.keep_counting().boxed_local(),
            worker.run().boxed_local(),
            figures.boxed_local(),
        ]);
        loops.count().await;
    };
    let service = controller.clone();
    let calls =
        node.serve(move |incoming| silt_wire::protocol::control::serve(incoming, service.clone()));
    let drain = async {
        node.until_relieved().await;
        // By then every node has heard that it should call another controller.
        tokio::time::sleep(2 * silt_wire::protocol::control::Heartbeat::INTERVAL).await;
        controller.open_requests.until_none_is_old().await;
        node.stopping().cancel();
    };
    tokio::select! {
        stopped = calls => stopped,
        () = drain => Ok(()),
        error = controller.bootstrap.uphold(checked) => Err(error),
        () = silt_wire::http::serve(node.clone(), listener, tls, http::router(controller.clone())) => Ok(()),
        () = background => Ok(()),
    }
}
