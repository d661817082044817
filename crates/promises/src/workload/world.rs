//! What the clients share: the way to the cluster, the record, and the branches that exist.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use silt_api::{At, CreateTenant, FIRST_BRANCH, Timestamp, UrlQuery};
use silt_base::{Error, ErrorKind, Lsn, PostgresVersion, Result, TenantId};
use silt_postgres::Binaries;
use silt_wire::{Role, Secrets};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::forwarders::Forwarders;
use super::session::Session;
use super::{Bulk, Target};
use crate::record::*;

/// After this long a client gives up on a request, whose outcome is then unknown.
pub const PATIENCE: Duration = Duration::from_secs(15);
pub const SET_UP_PATIENCE: Duration = Duration::from_secs(120);
const DEFAULT_TABLESPACE: &str = "1663/";
const LANDMARKS_MAX: usize = 100_000;

#[derive(Clone, Copy)]
pub struct Shape {
    /// Rows of `cells` for each lane.
    pub slots: u64,
    pub shards: u8,
    pub history_seconds: u64,
    /// The mean pause between a lane's commits.
    pub pause_ms: u64,
}

pub struct World {
    pub api: silt_api::Client,
    pub tls: MakeRustlsConnect,
    pub forwarders: Forwarders,
    pub target: Target,
    pub bulk: Bulk,
    pub tenants: Vec<Tenant>,
    recorder: Recorder,
    branches_made: AtomicU32,
}

pub struct Tenant {
    pub name: String,
    pub id: TenantId,
    pub shape: Shape,
    pub main: Arc<Branch>,
    pub forks: Mutex<Vec<Arc<Branch>>>,
    /// The key of the `lanes` table, less the block. No client rewrites that table.
    pub lanes_file: String,
}

pub struct Branch {
    pub id: BranchId,
    pub name: String,
    pub url: String,
    /// Its own acknowledged writes, newest first.
    landmarks: Mutex<VecDeque<Landmark>>,
}

/// An acknowledged write, which marks positions whose contents are known.
#[derive(Clone, Copy)]
pub struct Landmark {
    pub write: WriteId,
    pub positions: Positions,
    pub block: u32,
    /// The time just after its commit was acknowledged, by a clock that no fault sets wrong.
    pub clock: Timestamp,
}

impl World {
    pub async fn create(
        target: &Target,
        seed: u64,
        bulk: Bulk,
        out: &Path,
        shapes: &[Shape],
    ) -> Result<Self> {
        let tls = Secrets::load(&target.secrets, Role::Gateway)?.tls_client()?;
        let mut world = Self {
            api: target.api()?,
            tls: MakeRustlsConnect::new((*tls).clone()),
            forwarders: Forwarders::default(),
            target: target.clone(),
            bulk,
            tenants: Vec::new(),
            recorder: Recorder::create(&out.join(OPERATIONS_FILE))?,
            branches_made: AtomicU32::new(0),
        };
        // The tenants differ in their versions, as far as this machine has several.
        let installed = Binaries::installed().unwrap_or_default();
        let newest_first = installed.iter().rev().map(Binaries::version).cycle();
        let mut versions =
            newest_first.skip(seed.wrapping_add(1) as usize % installed.len().max(1));
        for (number, &shape) in shapes.iter().enumerate() {
            let name = format!("promises-{seed}-{number}");
            let tenant = world.create_tenant(name, shape, versions.next()).await?;
            world.tenants.push(tenant);
        }
        Ok(world)
    }

    async fn create_tenant(
        &self,
        name: String,
        shape: Shape,
        postgres: Option<PostgresVersion>,
    ) -> Result<Tenant> {
        let Shape { slots, shards, history_seconds, .. } = shape;
        let (api, start) = (self.api.retrying_for(SET_UP_PATIENCE), now());
        let request = CreateTenant {
            postgres,
            shards: Some(shards),
            history_seconds: Some(history_seconds),
            ..CreateTenant::named(&name)
        };
        let id = api.create_tenant(&request).await?.id;
        let url = api.url(&name, FIRST_BRANCH, UrlQuery::default()).await?.url;
        let main = Branch::new(self.next_branch_id(), FIRST_BRANCH.to_owned(), url);
        let schema = include_str!("schema.sql")
            .replace(":lanes", &LANES.to_string())
            .replace(":slots", &slots.to_string())
            .replace(":stocked", &FIRST_ITEMS.to_string())
            .replace(":kept", &ENTRIES_KEPT.to_string());
        let session = Session::connect(self, &main.url).await?;
        let rows = session.rows(&format!("{schema} select pg_relation_filepath('lanes')")).await?;
        self.record(start, Operation::Tenant { main: main.id, slots, history_seconds });
        let lanes_file = rows.concat().concat().replace("base/", DEFAULT_TABLESPACE) + "/main";
        Ok(Tenant { name, id, shape, main, forks: Mutex::default(), lanes_file })
    }

    /// A parent's id is below those of its children.
    pub fn next_branch_id(&self) -> BranchId {
        self.branches_made.fetch_add(1, Ordering::Relaxed)
    }

    pub fn record(&self, start: Time, operation: Operation) {
        self.record_span(Span::since(start), operation);
    }

    pub fn record_span(&self, span: Span, operation: Operation) {
        self.recorder.append(&Event { span, operation });
    }

    /// The position that `at` means. For a time that is Silt's `answer`, which is recorded.
    pub fn position_of(&self, start: Time, landmark: Landmark, at: At, answer: Lsn) -> Lsn {
        let At::Position(position) = at else {
            let write = landmark.write;
            self.record(start, Operation::Time { write, next: None, position: answer });
            return answer;
        };
        position
    }

    /// Runs `work` for at most [`PATIENCE`], and records it if it fails.
    pub async fn attempt<T>(
        &self,
        doing: &str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let start = now();
        within(PATIENCE, work).await.inspect_err(|error| self.record_failure(start, doing, error))
    }

    pub fn record_failure(&self, start: Time, doing: &str, error: &Error) {
        let (doing, error) = (doing.to_owned(), format!("{error:?}"));
        self.record(start, Operation::Failed { doing, error });
    }

    /// Tries what must be denied, and says whether it got an answer. Any other error, a timeout
    /// too, shows nothing about the client's rights.
    pub async fn trespass<T>(
        &self,
        branch: BranchId,
        way: Trespass,
        work: impl Future<Output = Result<T>>,
    ) -> bool {
        let start = now();
        let has_succeeded = match within(PATIENCE, work).await {
            Ok(_) => true,
            Err(error) if error.kind() == ErrorKind::Denied => false,
            Err(error) => {
                self.record_failure(start, &format!("trespass by {way:?}"), &error);
                return false;
            }
        };
        self.record(start, Operation::Trespass { branch, way, has_succeeded });
        true
    }

    /// Like [`Self::attempt`], for work at a position of `landmark`, which may be too old, or else
    /// at the head, which never is.
    pub async fn attempt_at<T>(
        &self,
        doing: &str,
        landmark: Option<Landmark>,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (start, result) = (now(), self.attempt(doing, work).await);
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotKept) {
            let refusal = match landmark {
                Some(Landmark { write, .. }) => Operation::NotKept { write },
                None => Operation::HeadNotKept { doing: doing.to_owned() },
            };
            self.record(start, refusal);
        }
        result
    }
}

pub async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(limit, work).await;
    result.unwrap_or_else(|_| Err(Error::unavailable("timed out")))
}

impl Tenant {
    /// `main` more often than not, so that lineages grow deep only now and then.
    pub fn any_branch(&self, random: &mut impl Rng) -> Arc<Branch> {
        let fork = self.any_fork(random).filter(|_| random.random_ratio(2, 5));
        fork.unwrap_or_else(|| self.main.clone())
    }

    pub fn any_fork(&self, random: &mut impl Rng) -> Option<Arc<Branch>> {
        self.forks.lock().choose(random).cloned()
    }
}

impl Branch {
    pub fn new(id: BranchId, name: String, url: String) -> Arc<Self> {
        Arc::new(Self { id, name, url, landmarks: Mutex::default() })
    }

    pub fn remember(&self, landmark: Landmark) {
        let mut landmarks = self.landmarks.lock();
        landmarks.truncate(LANDMARKS_MAX - 1);
        landmarks.push_front(landmark);
    }

    /// The last two, the older first.
    pub fn newest_landmarks(&self) -> Option<[Landmark; 2]> {
        let landmarks = self.landmarks.lock();
        Some([*landmarks.get(1)?, *landmarks.front()?])
    }

    /// Ages are spread evenly over orders of magnitude, so the newest writes get many of the reads.
    pub fn any_landmark(&self, random: &mut impl Rng) -> Option<Landmark> {
        let landmarks = self.landmarks.lock();
        let age = (landmarks.len() as f64 + 1.0).powf(random.random()) as usize - 1;
        landmarks.get(age).copied()
    }
}

impl Landmark {
    /// Just before the write, in the middle of it, or just after it.
    pub fn any_position(&self, random: &mut impl Rng) -> Lsn {
        let Positions { begun, changed, committed } = self.positions;
        [begun, changed, committed][random.random_range(0..3)]
    }

    /// One of those, or any byte among its changes, or the time of its commit.
    pub fn any_moment(&self, random: &mut impl Rng) -> At {
        let Positions { begun, changed, .. } = self.positions;
        match random.random_range(0..5) {
            0 => At::Time(self.clock),
            1 => At::Position(Lsn(random.random_range(begun.0..=changed.0))),
            _ => At::Position(self.any_position(random)),
        }
    }
}
