//! The clients that do what an operator does to a running cluster.

use silt_api::{CreateBranch, NodeState};

use super::Client;
use super::session::Session;
use crate::record::{Operation, now};

const STATUS_PAUSE_MS: u64 = 500;
const PULSE_PAUSE_MS: u64 = 500;
const FORK_PULSE_PAUSE_MS: u64 = 2500;
const FORK_TIME_TO_LIVE_SECONDS: u64 = 20;
const EVICTION_PAUSE_MS: u64 = 40_000;

impl Client {
    pub async fn watch_status(mut self) {
        while self.rest(STATUS_PAUSE_MS).await {
            let (world, start) = (&self.world, now());
            let Ok(nodes) = world.attempt("list the nodes", world.api.nodes()).await else {
                continue;
            };
            let not_up = nodes.iter().filter(|node| node.state != NodeState::Up);
            let describe =
                |it: &silt_api::Node| format!("{} {:?} {:?}", it.name, it.state, it.problem);
            world.record(start, Operation::Status { not_up: not_up.map(describe).collect() });
        }
    }

    /// Its forks are left to expire.
    pub async fn take_pulses(mut self, is_on_fork: bool) {
        while self.rest(if is_on_fork { FORK_PULSE_PAUSE_MS } else { PULSE_PAUSE_MS }).await {
            let (world, tenant, start) = (&self.world, self.tenant(), now());
            let pulse = async {
                let mut url = tenant.main.url.clone();
                if is_on_fork {
                    let name = format!("pulse-{}", world.next_branch_id());
                    let ttl_seconds = Some(FORK_TIME_TO_LIVE_SECONDS);
                    let request = CreateBranch::fork(name, &tenant.main.name);
                    let request = CreateBranch { ttl_seconds, start: true, ..request };
                    url = world
                        .api
                        .create_branch(&tenant.name, &request)
                        .await?
                        .url
                        .unwrap_or_default();
                }
                Session::connect(world, &url).await?.rows("insert into pulses values (now())").await
            };
            if world.attempt("take the pulse", pulse).await.is_ok() {
                world.record(start, Operation::Pulse { main: tenant.main.id, is_on_fork });
            }
        }
    }

    /// Empties the caches of page servers and hosts under the computes that read them.
    pub async fn evict_caches(mut self) {
        while self.rest(EVICTION_PAUSE_MS).await {
            let _ = self.world.attempt("evict", self.world.api.evict(&self.tenant().name)).await;
        }
    }
}
