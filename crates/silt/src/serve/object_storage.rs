//! Checks that an acceptor's or a page server's object storage is the cluster's.
//!
//! Neither waits for this to start, since commits and reads must go on while object storage or the
//! controllers are down. The check tells the operator and the controllers. It guards no data: each
//! request does that for itself.

use std::sync::{Arc, OnceLock};

use silt_base::{Error, ErrorKind, Result};
use silt_objects::Objects;
use silt_wire::Node;
use silt_wire::health::Check;
use tokio::sync::SetOnce;

struct Probe {
    node: Node,
    location: String,
    objects: OnceLock<Objects>,
    /// The first verdict that was reached with a controller's word on the cluster's id.
    first_verdict: SetOnce<Result<()>>,
}

/// The future ends only if the store turns out, at the node's start, not to be the cluster's. If it
/// goes wrong later, the node stays and reports the symptom.
pub fn watch(node: &Node) -> Result<impl Future<Output = Error> + use<>> {
    let location = node.object_store()?.to_owned();
    silt_objects::check_settings(&location)?;
    let (objects, first_verdict) = Default::default();
    let probe = Arc::new(Probe { node: node.clone(), location, objects, first_verdict });
    let repeated = probe.clone();
    let checks = node.health().watch(Check::ObjectStorage, move || repeated.clone().run());
    let writer = probe.clone();
    let writes = node.health().watch(Check::ObjectWrites, move || writer.clone().check_writes());
    Ok(async move {
        let refusal = async {
            // Until now, another cluster's store would have passed.
            let _ = probe.node.controllers().cluster_id().wait_for(Option::is_some).await;
            let _ = probe.clone().run().await;
            match probe.first_verdict.wait().await {
                Ok(()) => std::future::pending().await,
                Err(error) => error.clone(),
            }
        };
        tokio::select! {
            _ = futures::future::join(checks, writes) => unreachable!("a check is watched until it is dropped"),
            error = refusal => error,
        }
    })
}

impl Probe {
    async fn run(self: Arc<Self>) -> Result<()> {
        let cluster_id = *self.node.controllers().cluster_id().borrow();
        let outcome = match silt_objects::check_identity(&self.open().await?, cluster_id).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Conflict) => {
                Err(Error::invalid(format_args!(
                    "{} is not this cluster's object storage: {error}. Give this node the \
                     controllers' --object-store and AWS_ENDPOINT",
                    self.location
                )))
            }
            Err(error) => return Err(error),
            Ok(()) => Ok(()),
        };
        if cluster_id.is_some() {
            let _ = self.first_verdict.set(outcome.clone());
        }
        outcome
    }

    async fn check_writes(self: Arc<Self>) -> Result<()> {
        silt_objects::check_writes(&self.open().await?).await
    }

    /// Setting up a client for S3 reads files.
    async fn open(&self) -> Result<Objects> {
        if let Some(objects) = self.objects.get() {
            return Ok(objects.clone());
        }
        let (location, cluster_id) = (self.location.clone(), self.node.cluster_id());
        let open = move || silt_objects::open_for_cluster(&location, cluster_id);
        let opened = tokio::task::spawn_blocking(open).await;
        let opened = opened.map_err(Error::internal)??;
        Ok(self.objects.get_or_init(|| opened).clone())
    }
}
