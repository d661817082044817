//! The right to upload and delete, claimed when it is first needed.
//!
//! The catalog numbers the owners of a tenant's shard, so the tenant's timelines share one claim.
//! Nothing here is trusted for safety: each manifest is confirmed with the catalog before anything
//! is deleted or trimmed, and a server whose claim is stale merely finds that out then.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use silt_base::{ErrorKind, Generation, Lsn, Result, Retention, Shard};
use silt_layers::{Confirm, Owner, Timeline, TimelineName};
use silt_wire::Node;
use silt_wire::health::Check;
use silt_wire::protocol::control::Upload;
use tokio::sync::Mutex;

use crate::metrics::METRICS;
use crate::tenants::Tenant;

/// A sibling's new claim supersedes ours too, so losing one does not yet mean that the shard moved.
const CLAIMS_PER_CHORE_MAX: usize = 4;
/// How long one call waits for a cleanup.
const CLEANUP_PATIENCE: Duration = Duration::from_secs(10);

/// One tenant's claims.
#[derive(Default)]
pub(crate) struct Claims(Mutex<HashMap<Shard, Generation>>);

impl Claims {
    /// A generation above `lost`. A new claim deposes the owners of the tenant's other timelines,
    /// and aborts their merges, so the present one serves for as long as it can.
    async fn take(
        &self,
        node: &Node,
        name: TimelineName,
        lost: Option<Generation>,
    ) -> Result<Generation> {
        let mut claims = self.0.lock().await;
        if let Some(&generation) = claims.get(&name.shard).filter(|&&held| Some(held) > lost) {
            return Ok(generation);
        }
        claims.remove(&name.shard);
        // A claim deposes the last owner, which is of no use to one that cannot upload.
        node.health().require(Check::ObjectStorage).await?;
        let generation = node.control().claim_shard(node.name(), name.tenant, name.shard).await?;
        tracing::info!(tenant = %name.tenant, shard = %name.shard, %generation, "claimed a shard");
        METRICS.generations_claimed.inc();
        claims.insert(name.shard, generation);
        Ok(generation)
    }
}

/// One timeline's part in its tenant's claim.
pub(crate) struct Ownership {
    node: Node,
    tenant: Arc<Tenant>,
    layers: Timeline,
    /// Held while ownership is being taken. Holds the last generation that was found superseded.
    lost: Mutex<Option<Generation>>,
}

impl Ownership {
    pub fn new(node: Node, tenant: Arc<Tenant>, layers: Timeline) -> Self {
        Self { node, tenant, layers, lost: Mutex::default() }
    }

    /// Fails with `Superseded` if the shard is another server's. This one then stays a reader.
    pub async fn ensure(&self) -> Result<()> {
        self.as_owner(|_| async { Ok(()) }).await
    }

    async fn acquire(&self) -> Result<Owner> {
        let mut lost = self.lost.lock().await;
        if let Some(owner) = self.layers.owner().filter(|owner| Some(owner.generation()) > *lost) {
            return Ok(owner);
        }
        let generation = self.tenant.claims.take(&self.node, self.layers.name(), *lost).await?;
        let owner = self.own(generation).await;
        if is_superseded(&owner) {
            *lost = Some(generation);
        }
        owner
    }

    async fn own(&self, generation: Generation) -> Result<Owner> {
        let (node, name) = (self.node.clone(), self.layers.name());
        let uploaded = confirm(node.clone(), name, generation, Upload::default()).await?;
        let still_stands: Confirm = Arc::new(move |generation, new_bytes| {
            let upload = Upload { reaches: Lsn::ZERO, new_bytes };
            confirm(node.clone(), name, generation, upload).map_ok(drop).boxed()
        });
        self.layers.own(generation, uploaded, still_stands).await
    }

    /// Uploads all that is ingested, and returns the position up to which log may now be trimmed.
    ///
    /// The proof: a put succeeds only once it is durable in the cluster's store, and this owner epoch's
    /// own manifest was put after every layer that it lists.
    pub async fn upload(&self) -> Result<Lsn> {
        self.as_owner(|owner| async move {
            let uploaded = owner.upload().await?;
            let upload = Upload { reaches: uploaded, new_bytes: 0 };
            confirm(self.node.clone(), self.layers.name(), owner.generation(), upload).await?;
            Ok(uploaded)
        })
        .await
    }

    pub async fn give_up_after(&self, last_kept: Lsn) -> Result<()> {
        self.as_owner(|owner| async move { owner.give_up_after(last_kept).await }).await
    }

    /// Returns false if the cleanup is still under way.
    pub async fn clean(&self, retention: &Retention, frees_image: bool) -> Result<bool> {
        let clean = |owner: Owner| async move {
            let has_ended = owner.clean_within(retention, CLEANUP_PATIENCE).await?.is_some();
            if has_ended && frees_image {
                owner.free_image().await?;
            }
            Ok(has_ended)
        };
        self.as_owner(clean).await
    }

    async fn as_owner<T, Work: Future<Output = Result<T>>>(
        &self,
        work: impl Fn(Owner) -> Work,
    ) -> Result<T> {
        let mut claims_left = CLAIMS_PER_CHORE_MAX;
        loop {
            claims_left -= 1;
            let outcome = match self.acquire().await {
                Ok(owner) => {
                    let generation = owner.generation();
                    let outcome = work(owner).await;
                    if is_superseded(&outcome) {
                        self.note_lost(generation).await;
                    }
                    outcome
                }
                Err(error) => Err(error),
            };
            if claims_left == 0 || !is_superseded(&outcome) {
                return outcome;
            }
        }
    }

    async fn note_lost(&self, generation: Generation) {
        let name = self.layers.name();
        tracing::info!(tenant = %name.tenant, shard = %name.shard, %generation, "lost a claim");
        METRICS.generations_lost.inc();
        let mut lost = self.lost.lock().await;
        *lost = Some(generation).max(*lost);
    }
}

fn is_superseded<T>(outcome: &Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Superseded)
}

async fn confirm(
    node: Node,
    name: TimelineName,
    generation: Generation,
    upload: Upload,
) -> Result<Lsn> {
    node.control().confirm_upload(name.tenant, name.shard, generation, name.timeline, upload).await
}
