//! Rival writers and a reader that speak to the acceptors directly, with no Postgres between.
//!
//! Their entries are not Postgres records, so the branch is useless afterwards. That it harms no
//! other branch is part of the check.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_api::{NodeRole, StartCompute, StopCompute};
use silt_base::{ComputeId, Error, ImageId, Lineage, Lsn, PostgresVersion, Result, TimelineSpec};
use silt_log_client::{Acceptors, Log, WriterOptions};
use silt_wire::protocol::control;
use silt_wire::{ComputeMode, Dialer, Directory, NodeEntry, Principal, Role, Secrets};

use super::Client;
use super::world::{Branch, Tenant, World};
use crate::record::{BranchId, LogStep, Operation, Time, now};

const CONTEST_PAUSE_MS: u64 = 6000;
const CONTEST_LENGTH: Duration = Duration::from_secs(8);
const APPEND_PAUSE: Duration = Duration::from_millis(5);
const RIVAL_PAUSE_MS_MAX: u64 = 1500;
const READ_PAUSE: Duration = Duration::from_millis(100);

impl Client {
    pub async fn contend_for_logs(mut self) {
        while self.rest(CONTEST_PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(branch) = self.fork(&main, None).await else { continue };
            let [first, second] = [(); 2].map(|()| ChaCha8Rng::from_rng(&mut self.random));
            let open = Contest::open(&self.world, self.tenant(), &branch);
            if let Ok(contest) = self.world.attempt("open a log", open).await {
                tokio::join!(contest.write(first), contest.write(second), contest.follow());
                contest.read_from(contest.first).await;
            }
            self.delete(&branch).await;
        }
    }
}

struct Contest<'a> {
    world: &'a World,
    branch: BranchId,
    as_writer: Log,
    as_reader: Log,
    /// Where Postgres's log ends and the entries begin.
    first: Lsn,
    deadline: Instant,
}

impl<'a> Contest<'a> {
    /// Has a compute run once, which gives the branch its acceptors, and signs a writer's token.
    async fn open(world: &'a World, tenant: &Tenant, branch: &Branch) -> Result<Self> {
        let api = &world.api;
        api.start_compute(&tenant.name, &branch.name, StartCompute { takeover: false }).await?;
        api.stop_compute(&tenant.name, &branch.name, StopCompute { kill: true }).await?;
        let described = api.branch(&tenant.name, &branch.name).await?;
        let (dialer, controller) = dial_as_page_server(world).await?;
        let membership = controller.membership(tenant.id, described.timeline).await?;
        let timeline =
            TimelineSpec { id: described.timeline, start: described.forked_at, membership };
        let lineage = Arc::new(Lineage {
            tenant: tenant.id,
            shard_count: tenant.shape.shards,
            timeline: timeline.clone(),
            // Acceptors look at neither.
            ancestors: Vec::new(),
            image: ImageId::generate(),
            postgres: PostgresVersion::V15,
        });
        let writer = Principal::Compute {
            id: ComputeId::generate(),
            lineage,
            mode: ComputeMode::Writer,
            issued_at: SystemTime::now(),
        };
        let token = Secrets::load(&world.target.secrets, Role::Controller)?.sign(&writer)?;
        let as_writer = Acceptors::new(&dialer.with_token(token)).log(tenant.id, &timeline);
        let as_reader = Acceptors::new(&dialer).log(tenant.id, &timeline);
        let (_, first) = as_writer.elect(WriterOptions::default()).await?;
        let deadline = Instant::now() + CONTEST_LENGTH;
        Ok(Self { world, branch: branch.id, as_writer, as_reader, first, deadline })
    }

    fn record(&self, start: Time, step: LogStep) {
        self.world.record(start, Operation::Log { branch: self.branch, step });
    }

    async fn write(&self, mut random: ChaCha8Rng) {
        while Instant::now() < self.deadline {
            let _ = self.write_for_a_term(&mut random).await;
            let pause = Duration::from_millis(random.random_range(0..RIVAL_PAUSE_MS_MAX));
            tokio::time::sleep(pause).await;
        }
    }

    async fn write_for_a_term(&self, random: &mut ChaCha8Rng) -> Result<()> {
        let (start, elect) = (now(), self.as_writer.elect(WriterOptions::default()));
        let (writer, end) = self.world.attempt("elect", elect).await?;
        let term = writer.term().0;
        self.record(start, LogStep::Elected { term, end });
        while Instant::now() < self.deadline {
            let (start, id) = (now(), random.random::<u64>());
            let entry = id.to_le_bytes().repeat(LogStep::ENTRY_BYTES as usize / size_of::<u64>());
            let end = tokio::task::block_in_place(|| writer.append(entry.into()))?;
            let saved = self.world.attempt("append", writer.wait_saved(end)).await;
            self.record(start, LogStep::Appended { term, end, id, is_saved: saved.is_ok() });
            saved?;
            tokio::time::sleep(APPEND_PAUSE).await;
        }
        Ok(())
    }

    async fn follow(&self) {
        let mut position = self.first;
        while Instant::now() < self.deadline {
            position = self.read_from(position).await.unwrap_or(position);
            tokio::time::sleep(READ_PAUSE).await;
        }
    }

    /// Reads up to the head, and returns how far it came.
    async fn read_from(&self, from: Lsn) -> Option<Lsn> {
        let read = async {
            let start = now();
            let head = self.as_reader.head().await?;
            self.record(start, LogStep::Head { position: head });
            // With no archive to look in, log that has left the acceptors is a failed read.
            let mut reader =
                self.as_reader.reader(from, Arc::new(object_store::memory::InMemory::new()));
            while reader.position() < head {
                let (start, from) = (now(), reader.position());
                let bytes = reader.read(head).await?;
                let ids = bytes.chunks(LogStep::ENTRY_BYTES as usize).map(id_of).collect();
                self.record(start, LogStep::Read { from, ids });
            }
            Ok(reader.position())
        };
        self.world.attempt("read a log", read).await.ok()
    }
}

/// The id that an entry repeats, or zero if it is no whole entry.
fn id_of(entry: &[u8]) -> u64 {
    let (words, _) = entry.as_chunks();
    let is_whole = entry.len() as u64 == LogStep::ENTRY_BYTES;
    let is_intact = is_whole && words.iter().all(|word| *word == words[0]);
    if is_intact { u64::from_le_bytes(words[0]) } else { 0 }
}

async fn dial_as_page_server(world: &World) -> Result<(Dialer, control::Client)> {
    let nodes = world.api.nodes().await?;
    let controller = nodes
        .iter()
        .find(|node| node.role == NodeRole::Controller && node.state == silt_api::NodeState::Up);
    let controller = controller.ok_or_else(|| Error::unavailable("no controller is up"))?.name;
    let directory = Directory::default();
    directory.learn(nodes.into_iter().filter_map(|node| {
        let role = Role::ALL.into_iter().find(|role| role.as_str() == node.role.to_string())?;
        Some((node.name, NodeEntry { role, address: node.address }))
    }));
    let secrets = Secrets::load(&world.target.secrets, Role::PageServer)?;
    let dialer = Dialer::new(directory, &secrets, world.target.has_tls())?;
    let controller = control::Client::new(&dialer, controller);
    Ok((dialer, controller))
}
