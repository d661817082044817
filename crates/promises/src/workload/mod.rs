//! Real clients that record what they send and what comes back, and judge nothing.

mod asynchronous;
mod branches;
mod forwarders;
mod history;
mod lane_writer;
mod log;
mod migrations;
mod naps;
mod passwords;
mod readers;
mod recovery;
mod repeats;
mod rewinds;
mod runs;
mod session;
mod stays;
mod truncations;
mod waiters;
mod world;
mod writers;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use silt_base::Result;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::forwarders::Route;
use self::lane_writer::LaneWriter;
pub use self::migrations::Bulk;
use self::world::{SET_UP_PATIENCE, Shape, World};
use crate::record::{LANES, MIGRATING_LANE, Operation, now};

/// The first is busy, larger than its compute's buffers, and forgets its past almost at once.
const TENANTS: [Shape; 3] = [
    Shape { slots: 4096, shards: 2, history_seconds: 5, pause_ms: 6 },
    Shape { slots: 256, shards: 1, history_seconds: 400, pause_ms: 20 },
    Shape { slots: 16, shards: 4, history_seconds: 20, pause_ms: 150 },
];
const SMALLEST_TENANT: usize = 2;

const UNWRITTEN_FORKS: usize = 6;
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

    pub fn token(&self) -> Result<String> {
        Ok(std::fs::read_to_string(self.secrets.join("operator.token"))?)
    }

    pub fn authority(&self) -> PathBuf {
        self.secrets.join("authority.pem")
    }

    pub fn api(&self) -> Result<silt_api::Client> {
        let mut options = silt_api::ClientOptions::new(&self.url);
        options.token = Some(self.token()?);
        options.ca_file = Some(self.authority());
        options.retry_for = RETRY_FOR;
        silt_api::Client::new(options)
    }
}

pub struct Workload {
    world: Arc<World>,
    clients: TaskTracker,
    stop: CancellationToken,
    /// Those of the clients that [`Self::resume_waking`] has started, each with what stops it alone.
    wakers: Vec<(CancellationToken, JoinHandle<()>)>,
    seeds: ChaCha8Rng,
}

impl Workload {
    /// Makes the tenants, which needs a healthy cluster, and starts their clients.
    pub async fn start(target: &Target, seed: u64, bulk: Bulk, out: &Path) -> Result<Self> {
        let world = Arc::new(World::create(target, seed, bulk, out, &TENANTS).await?);
        world.record(now(), Operation::Begin { seed });
        let (stop, seeds) = (CancellationToken::new(), ChaCha8Rng::seed_from_u64(seed));
        let mut workload =
            Self { world, clients: TaskTracker::new(), stop, wakers: Vec::new(), seeds };
        workload.resume_writing();
        for tenant in 0..TENANTS.len() {
            workload.spawn(tenant, |client| client.rival_main(MIGRATING_LANE));
            workload.spawn(tenant, Client::maintain_main);
            workload.spawn(tenant, Client::fork_and_delete);
            workload.spawn(tenant, Client::run_pull_requests);
            workload.spawn(tenant, Client::query_the_past);
            workload.spawn(tenant, Client::read_pages);
            workload.spawn(tenant, Client::ask_for_heads);
            workload.spawn(tenant, Client::contend_for_logs);
            workload.spawn(tenant, Client::reset_and_restore);
            workload.spawn(tenant, Client::rotate_passwords);
        }
        workload.spawn(SMALLEST_TENANT, Client::repeat_requests);
        workload.spawn(SMALLEST_TENANT, Client::truncate_often);
        workload.spawn(SMALLEST_TENANT, Client::take_naps);
        workload.spawn(SMALLEST_TENANT, Client::commit_asynchronously);
        workload.spawn(SMALLEST_TENANT, Client::stop_among_waiters);
        (0..TENANTS.len()).for_each(|tenant| workload.spawn(tenant, Client::fork_early));
        for route in [Route::Direct, Route::Forwarded] {
            workload.spawn(SMALLEST_TENANT, |client| client.read_main(route));
        }
        Ok(workload)
    }

    /// Starts the clients that write to the branches that exist. An old catalog undoes none of that.
    pub fn resume_writing(&mut self) {
        for tenant in 0..TENANTS.len() {
            for lane in (0..LANES).filter(|&lane| lane != MIGRATING_LANE) {
                self.spawn(tenant, |client| client.write_to_main(lane));
            }
            self.spawn(tenant, Client::revisit_forks);
        }
    }

    /// Starts clients that wake new forks, and record whether they were served.
    pub fn resume_waking(&mut self) {
        for tenant in 0..TENANTS.len() {
            let client = Client { stop: self.stop.child_token(), ..self.client(tenant) };
            self.wakers.push((client.stop.clone(), self.clients.spawn(client.stay_on_new_forks())));
        }
    }

    /// Lets those clients end their runs. Call it before faults that are allowed to fail a run.
    pub async fn pause_waking(&mut self) {
        let (stops, tasks): (Vec<_>, Vec<_>) = self.wakers.drain(..).unzip();
        stops.iter().for_each(CancellationToken::cancel);
        join_all(tasks).await;
    }

    /// Makes forks that get their first writer only when writing resumes.
    pub async fn add_unwritten_forks(&mut self) -> Result<()> {
        for tenant in 0..TENANTS.len() {
            let mut client = self.client(tenant);
            for _ in 0..UNWRITTEN_FORKS {
                let fork = client.fork(&self.world.tenants[tenant].main, None).await?;
                client.share(fork).await;
            }
        }
        Ok(())
    }

    /// Opens a session on a first branch. It commits there once the result is awaited.
    pub async fn ready_a_commit(&mut self) -> Result<impl Future<Output = ()>> {
        let mut client = self.client(SMALLEST_TENANT);
        let deadline = Instant::now() + SET_UP_PATIENCE;
        let mut writer = loop {
            match LaneWriter::open(&client.world, &client.tenant().main, MIGRATING_LANE).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_FOR).await,
                opened => break opened?,
            }
        };
        Ok(async move { drop(writer.commit(&client.world, &mut client.random).await) })
    }

    fn client(&mut self, tenant: usize) -> Client {
        let (world, random) = (self.world.clone(), ChaCha8Rng::from_rng(&mut self.seeds));
        Client { world, tenant, random, stop: self.stop.clone() }
    }

    fn spawn<Work>(&mut self, tenant: usize, work: impl FnOnce(Client) -> Work)
    where
        Work: Future<Output = ()> + Send + 'static,
    {
        let client = self.client(tenant);
        self.clients.spawn(work(client));
    }

    /// Stops the clients and examines every branch. All faults must have ended.
    pub async fn finish(&mut self) {
        std::mem::take(&mut self.stop).cancel();
        let clients = std::mem::take(&mut self.clients);
        clients.close();
        clients.wait().await;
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
