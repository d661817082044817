//! Real clients that record what they send and what comes back, and judge nothing.

mod branches;
mod history;
mod lane_writer;
mod log;
mod migrations;
mod operator;
mod passwords;
mod recovery;
mod rewinds;
mod runs;
mod session;
mod splits;
mod world;
mod writers;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use silt_base::Result;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::migrations::Bulk;
use self::world::{Shape, World};
use crate::record::{LANES, MIGRATING_LANE, Operation, now};

/// The first is busy, larger than its compute's buffers, and forgets its past almost at once.
const TENANTS: [Shape; 4] = [
    Shape { slots: 4096, shards: 2, history_seconds: 5, pause_ms: 6 },
    Shape { slots: 256, shards: 1, history_seconds: 400, pause_ms: 20 },
    Shape { slots: 16, shards: 4, history_seconds: 20, pause_ms: 150 },
    Shape { slots: 1024, shards: 1, history_seconds: 12, pause_ms: 40 },
];
/// The tenant that is split under load. Its history is short, so its old layers are soon freed.
const SPLIT_TENANT: usize = 3;

const RETRY_FOR: Duration = Duration::from_secs(1);

/// How to reach a cluster.
#[derive(Clone, clap::Args)]
pub struct Target {
    /// The controllers' URLs, separated by commas
    #[arg(long, env = "SILT_URL")]
    pub url: String,
    /// The directory that `silt secrets init` made
    #[arg(long, env = "SILT_SECRETS")]
    pub secrets: PathBuf,
}

impl Target {
    pub fn has_tls(&self) -> bool {
        self.url.starts_with("https:")
    }

    pub fn api(&self) -> Result<silt_api::Client> {
        let mut options = silt_api::ClientOptions::new(&self.url);
        options.token = Some(std::fs::read_to_string(self.secrets.join("operator.token"))?);
        options.ca_file = Some(self.secrets.join("authority.pem"));
        options.retry_for = RETRY_FOR;
        silt_api::Client::new(options)
    }
}

pub struct Workload {
    world: Arc<World>,
    clients: TaskTracker,
    stop: CancellationToken,
}

impl Workload {
    /// Makes the tenants, which needs a healthy cluster, and starts their clients.
    pub async fn start(target: &Target, seed: u64, bulk: Bulk, out: &Path) -> Result<Self> {
        let world = Arc::new(World::create(target, seed, bulk, out, &TENANTS).await?);
        world.record(now(), Operation::Begin { seed });
        let workload = Self { world, clients: TaskTracker::new(), stop: CancellationToken::new() };
        let mut seeds = ChaCha8Rng::seed_from_u64(seed);
        for tenant in 0..TENANTS.len() {
            let mut client = || Client {
                world: workload.world.clone(),
                tenant,
                random: ChaCha8Rng::from_rng(&mut seeds),
                stop: workload.stop.clone(),
            };
            for lane in (0..LANES).filter(|&lane| lane != MIGRATING_LANE) {
                workload.clients.spawn(client().write_to_main(lane));
            }
            workload.clients.spawn(client().rival_main(MIGRATING_LANE));
            workload.clients.spawn(client().maintain_main());
            workload.clients.spawn(client().fork_and_delete());
            workload.clients.spawn(client().run_pull_requests());
            workload.clients.spawn(client().revisit_forks());
            workload.clients.spawn(client().query_the_past());
            workload.clients.spawn(client().read_pages());
            workload.clients.spawn(client().ask_for_heads());
            workload.clients.spawn(client().contend_for_logs());
            workload.clients.spawn(client().reset_and_restore());
            workload.clients.spawn(client().rotate_passwords());
            workload.clients.spawn(client().evict_caches());
            workload.clients.spawn(client().take_pulses(false));
            workload.clients.spawn(client().take_pulses(true));
            if tenant == 0 {
                workload.clients.spawn(client().watch_status());
            }
            if tenant == SPLIT_TENANT {
                workload.clients.spawn(client().split_shards());
            }
        }
        Ok(workload)
    }

    /// Stops the clients and examines every branch. All faults must have ended.
    pub async fn finish(self) {
        self.stop.cancel();
        self.clients.close();
        self.clients.wait().await;
        let tenants = self.world.tenants.iter();
        join_all(tenants.map(|tenant| recovery::examine(&self.world, tenant))).await;
    }
}

/// One sequential client of one tenant. It is never cancelled, so all that it sends is recorded.
struct Client {
    world: Arc<World>,
    tenant: usize,
    random: ChaCha8Rng,
    stop: CancellationToken,
}

impl Client {
    fn tenant(&self) -> &world::Tenant {
        &self.world.tenants[self.tenant]
    }

    /// A second client, for work beside this one's.
    fn twin(&mut self) -> Self {
        let random = ChaCha8Rng::from_rng(&mut self.random);
        Self { world: self.world.clone(), tenant: self.tenant, random, stop: self.stop.clone() }
    }

    /// Waits for about `mean_ms`, unevenly, and says whether to go on.
    async fn rest(&mut self, mean_ms: u64) -> bool {
        let share = -(1.0 - rand::Rng::random::<f64>(&mut self.random)).ln();
        let pause = Duration::from_millis(mean_ms).mul_f64(share);
        self.stop.run_until_cancelled(tokio::time::sleep(pause)).await.is_some()
    }
}
