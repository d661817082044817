//! Looks after a compute that was started beside its fork's commit, in case that controller fails.

use std::sync::Arc;
use std::time::Duration;

use silt_base::Error;
use silt_wire::Node;
use silt_wire::protocol::compute::ComputeSpec;
use tokio::time::sleep;

use super::roster::Entry;
use crate::standing::Stage;

/// A controller that is well has confirmed the fork long before this.
const ASK_AFTER: Duration = Duration::from_millis(500);

/// Asks any controller for a confirmation that does not come, since clients may be waiting at the
/// fork's gate. Ends the compute if it gets no lease.
pub async fn follow_up(node: Node, spec: ComputeSpec, entry: Arc<Entry>) {
    let (standing, tenant, timeline) =
        (&entry.standing, spec.lineage.tenant, spec.lineage.timeline.id);
    let ask = async {
        loop {
            sleep(ASK_AFTER).await;
            // "Not found" proves nothing, since the commit may still be on its way.
            match node.control().confirm_writer(tenant, timeline, spec.id).await {
                Ok(()) => return standing.raise(Stage::Confirmed),
                Err(error) => tracing::debug!(compute = spec.label, %error, "not confirmed"),
            }
        }
    };
    tokio::select! {
        () = standing.until(Stage::Confirmed) => {}
        () = entry.silenced.cancelled() => {}
        () = ask => {}
        _ = standing.overdue() => {
            if !standing.has_reached(Stage::Leased) {
                entry.dismiss(Error::unavailable("no controller has recorded it"), false);
            }
        }
    }
}
