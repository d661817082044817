//! The page server: any key of any timeline, as of any kept position.
//!
//! It starts knowing nothing and keeps nothing that it could not get again. Each request brings a
//! lineage, from which the timelines that it needs are opened.
//!
//! - `service` answers calls, after `access` has said what the caller may reach.
//! - `connections` limits how many each compute has.
//! - `reads` finds the timeline that holds a position, and waits for it to be ingested.
//! - `open_timelines` keeps the timelines that are in use in memory, and no others.
//! - `ingest` turns committed log into versions of keys.
//! - `ownership` claims the right to upload and delete.
//! - `last_copies` uploads, in a drain, the log that acceptors have lost.
//! - `restores` ends a server that has outlived a restore of the whole cluster.
//! - `tenants` holds each tenant's share of the server.
//! - `housekeeping` evicts, uploads backlogs and reports, and `memory` keeps the memory limit.

mod access;
mod connections;
mod housekeeping;
mod ingest;
mod last_copies;
mod memory;
mod metrics;
mod open_timelines;
mod options;
mod ownership;
mod profiles;
mod reads;
mod restores;
mod scrubs;
mod service;
mod tenants;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use silt_base::Result;
use silt_layers::Store;
use silt_objects::{Objects, addresses};
use silt_postgres::Replayer;
use silt_wire::protocol::pages;
use silt_wire::{Incoming, Node, NodeEntry, Role};

use crate::connections::Connections;
use crate::ingest::IngestPool;
use crate::open_timelines::OpenTimelines;
pub use crate::options::Options;
use crate::reads::Reads;
use crate::restores::RestoreWatch;
use crate::service::PageServer;

const FIND_PAUSE_MIN: Duration = Duration::from_secs(1);
const FIND_PAUSE_MAX: Duration = Duration::from_secs(8);

/// Serves until the node is asked to stop.
pub fn run(node: Node, options: Options) -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(run_role(node, options))
}

async fn run_role(node: Node, options: Options) -> Result<()> {
    let objects = silt_objects::open_for_cluster(node.object_store()?, node.cluster_id())?;
    let store = Store::new(objects.clone(), Arc::new(Replayer), options.for_layers(node.dir()))?;
    let finding = find_acceptors(node.clone(), objects.clone());
    tokio::spawn(node.stopping().clone().run_until_cancelled_owned(finding));
    let (pool, _threads) = IngestPool::start(&node, objects.clone(), options.ingest_threads())?;
    let open_timelines = Arc::new(OpenTimelines::new(&node, store.clone(), pool, &options));
    let reads = Reads::new(Arc::clone(&open_timelines), options.ingest_wait);
    let server = Arc::new(PageServer::new(Arc::clone(&open_timelines), reads));
    let connections = Arc::new(Connections::default());
    let restores = Arc::new(RestoreWatch::new());
    let watch = Arc::clone(&restores);
    let answer = move |incoming: Incoming| {
        let (server, connections) = (Arc::clone(&server), Arc::clone(&connections));
        let (caller, watch) = (incoming.principal.clone(), Arc::clone(&watch));
        async move {
            watch.until_awake().await;
            connections.admit(&caller, pages::serve(incoming, server)).await
        }
    };
    let served = tokio::select! {
        served = node.serve(answer) => served,
        error = restores.until_restored(&node, &objects) => Err(error),
        never = housekeeping::run(&node, &open_timelines, &options) => match never {},
        never = memory::keep_below(options.memory_limit(), store.clone()) => match never {},
        never = follow_cluster_version(&node, &store) => match never {},
        never = housekeeping::shed(store.clone()) => match never {},
    };
    // Saves which shards have become resident in the last few seconds.
    let _ = tokio::task::spawn_blocking(move || store.shed()).await;
    served
}

/// Until a controller has answered, the store writes what every release reads.
async fn follow_cluster_version(node: &Node, store: &Store) -> Infallible {
    let mut version = node.controllers().watch_cluster_version();
    loop {
        store.set_cluster_version(version.borrow_and_update().unwrap_or_default());
        version.changed().await.expect("the node has the sender");
    }
}

/// Learns where the acceptors are, in case the disk is empty and no controller answers. Until one
/// does it looks again, since an acceptor may publish its address later than this server starts.
async fn find_acceptors(node: Node, objects: Objects) {
    let (directory, mut pause) = (node.dialer().directory(), FIND_PAUSE_MIN);
    let entry = |(name, address)| (name, NodeEntry { role: Role::Acceptor, address });
    loop {
        match addresses::all(&objects).await {
            Ok(all) => {
                directory.learn_hints(all.into_iter().map(entry));
                if directory.is_listed() {
                    return;
                }
            }
            Err(error) => tracing::debug!(%error, "cannot read the acceptors' addresses yet"),
        }
        tokio::time::sleep(pause).await;
        pause = FIND_PAUSE_MAX.min(2 * pause);
    }
}
