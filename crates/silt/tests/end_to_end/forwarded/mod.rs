//! What gateways, hosts and backends do for a forwarder, and for a client that poses as one.

pub mod by_hand;
mod counts;
mod holds;
mod logins_ahead;
mod moves;
mod wakes;

use silt_forwarder::{Forwarder, Options};
use silt_testkit::Cluster;

use self::by_hand::ByHand;

/// Returns once new sessions of the branch get a pass.
pub async fn start_forwarder(cluster: &Cluster, branch: &str, options: Options) -> Forwarder {
    let url = cluster.url(branch).await;
    ByHand::connect(&url).await;
    Forwarder::start(&url, options).await.unwrap()
}
