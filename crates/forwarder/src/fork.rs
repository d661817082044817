//! From the request for a run's fork to a URL, for `silt run` and for the benchmark that times it.

use silt_api::{Branch, Client, Confirmation, CreateBranch};
use silt_base::{Error, Result};

use crate::{Forwarder, Options, Port};

/// How a run's sessions reach its fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Through a forwarder on loopback.
    Forwarded,
    /// Straight to a gateway.
    Direct,
}

/// A fork that clients can connect to at once.
pub struct Fork {
    /// As the controller answered.
    pub branch: Branch,
    /// The gateways' URL.
    pub direct_url: String,
    /// `None` on the direct route.
    pub forwarder: Option<Forwarder>,
    /// No session gets an answer before the fork is confirmed. The run has failed if this does.
    pub confirmation: Confirmation,
}

impl Fork {
    /// Asks for the fork, and opens the forwarder's port while the request is on its way.
    pub async fn begin(
        client: &Client,
        tenant: &str,
        request: &CreateBranch,
        route: Route,
    ) -> Result<Self> {
        let open = async {
            // The request leaves from a task of its own.
            tokio::task::yield_now().await;
            (route == Route::Forwarded).then(|| Port::open(Options::default())).transpose()
        };
        let (created, port) = tokio::join!(biased; client.begin_fork(tenant, request), open);
        let (branch, confirmation) = created?;
        let direct_url = branch.url.clone();
        let direct_url =
            direct_url.ok_or_else(|| Error::unavailable("the cluster has no gateway"))?;
        let forwarder = port?.map(|port| port.forward_to(&direct_url)).transpose()?;
        Ok(Self { branch, direct_url, forwarder, confirmation })
    }

    /// The URL for the run's clients.
    pub fn url(&self) -> &str {
        self.forwarder.as_ref().map_or(&self.direct_url, Forwarder::url)
    }
}
