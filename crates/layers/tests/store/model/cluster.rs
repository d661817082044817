//! Drives several nodes as page servers would, and checks every answer against the model.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use silt_base::{Error, ErrorKind, Key, KeyRange, Lsn, Result, Shard};
use silt_layers::{Backlog, Batch, Origin, Owner, Read, Timeline, TimelineName, Tuning};

use super::Setting;
use super::truth::Truth;
use crate::support::{IMAGE, Node, World, name};

/// Faults are random, so an operation that keeps failing this often is stuck.
const ATTEMPTS_MAX: usize = 200;
/// On cramped disks, housekeeping runs each time that this many have failed.
const ATTEMPTS_PER_RELIEF: usize = 20;

pub struct Cluster {
    pub world: World,
    pub truth: Truth,
    pub random: ChaCha8Rng,
    pub shard: Shard,
    pub chain_max: u8,
    pub checks_replay_bound: bool,
    pub setting: Setting,
    pub servers: Vec<Server>,
    /// For each branch, the last server that a step had claim it.
    pub moved: HashMap<usize, usize>,
}

pub struct Server {
    pub node: Node,
    pub open: BTreeMap<usize, Timeline>,
    spill_bytes: u64,
}

impl Cluster {
    pub fn name(&self, branch: usize) -> TimelineName {
        TimelineName { shard: self.shard, ..name(branch as u128) }
    }

    /// A server with sizes of its own, from absurdly small to ample.
    pub fn start_server(&mut self) -> Server {
        let (random, mut spill_bytes) = (&mut self.random, 0);
        let node = self.world.node_with(random.random(), |options| {
            let mut pick = |sizes: &[usize]| *sizes.choose(random).unwrap();
            options.memory_cache_bytes = pick(&[0, 20_000, 4 << 20]) as u64;
            options.disk_cache_bytes = pick(&[0, 10_000, 4 << 20]) as u64;
            options.unflushed_bytes = pick(&[60_000, 4 << 20]) as u64;
            options.tuning = Tuning {
                chain_max: self.chain_max,
                memtable_bytes: pick(&[1, 20_000, 200_000]),
                block_bytes: pick(&[100, 700, 8_000]),
                page_bytes: 0,
                layer_bytes: pick(&[1_000, 5_000, 1 << 20]),
                chunk_bytes: pick(&[500, 4_096]),
                merge_width: pick(&[2, 3, 6]),
                section_layers: pick(&[1, 4, 128]),
                part_layers: 0,
            };
            options.tuning.part_layers = options.tuning.merge_width - 1;
            options.free_bytes = |_| Some(1 << 40);
            options.tuning.page_bytes = options.tuning.block_bytes / 20;
            if self.setting == Setting::Cramped {
                options.free_bytes = |_| Some(0);
                options.tuning.memtable_bytes = pick(&[1, 5_000]);
                options.spill_bytes = pick(&[60_000, 200_000]) as u64;
            }
            if self.setting == Setting::SlowPuts {
                let tuning = &mut options.tuning;
                (tuning.layer_bytes, tuning.section_layers) =
                    (pick(&[1_000, 5_000]), pick(&[1, 4]));
                tuning.merge_width = pick(&[2, 3]);
            }
            spill_bytes = options.spill_bytes;
        });
        // A flush overflows on a blocked thread, and the simulated clock stands still for that.
        let delays: &[u64] = if self.setting == Setting::Cramped { &[0] } else { &[0, 3, 20] };
        node.link.faults.lock().delay_max_ms = *delays.choose(random).unwrap();
        node.link.faults.lock().delay_min_ms = u64::from(self.setting == Setting::SlowPuts);
        Server { node, open: BTreeMap::new(), spill_bytes }
    }

    /// Opens a branch, and ingests it up to `at` and its ancestors up to their forks.
    pub async fn prepare(&mut self, server: usize, branch: usize, at: Lsn) -> Result<Timeline> {
        let (parent, start) =
            (self.truth.branches[branch].parent, self.truth.branches[branch].start);
        let origin = match parent {
            Some(parent) => {
                let parent = Box::pin(self.prepare(server, parent, start)).await?;
                Origin::Fork { parent, at: start }
            }
            None => Origin::Image(self.servers[server].node.store.image(IMAGE).await?),
        };
        let name = self.name(branch);
        let Server { node, open, .. } = &mut self.servers[server];
        let timeline = match open.get(&branch) {
            Some(timeline) => timeline.clone(),
            None => node.store.timeline(name, origin).await?,
        };
        open.insert(branch, timeline.clone());
        if self.setting == Setting::Cramped {
            timeline.allow_overflow(self.random.random_bool(0.9));
        }
        if server > 0 {
            timeline.prefetch();
        }
        self.ingest(&timeline, branch, at).await?;
        Ok(timeline)
    }

    async fn ingest(&mut self, timeline: &Timeline, branch: usize, at: Lsn) -> Result<()> {
        let branch = &self.truth.branches[branch];
        while timeline.ingested() < at {
            if timeline.ingested() < branch.trimmed {
                let stored = timeline.refresh().await?;
                assert!(stored >= branch.trimmed, "log was trimmed that no manifest holds");
                continue;
            }
            let mut batch = Batch::new(timeline.ingested());
            let next = branch.log.partition_point(|(position, _)| *position <= batch.end());
            if self.random.random_bool(0.03) {
                let (position, changes) = &branch.log[next];
                // Writes ascend, and only the last change may be an erasure.
                let (rest, first) = changes.split_at(changes.len().saturating_sub(2));
                let mut draft = timeline.draft(batch.end(), *position, first).await?;
                for part in rest.chunks(1) {
                    draft.add(part).await?;
                }
                draft.commit().await?;
                continue;
            }
            for (position, changes) in
                branch.log[next..].iter().take(self.random.random_range(1..40))
            {
                batch.extend(*position, changes.iter().cloned());
            }
            timeline.append(&batch).await?;
        }
        Ok(())
    }

    pub async fn owner(&mut self, server: usize, branch: usize) -> Result<Owner> {
        let head = self.truth.branches[branch].head();
        let timeline = self.prepare(server, branch, head).await?;
        let node = &self.servers[server].node;
        let mut owner = timeline.owner();
        if owner.is_none() && self.random.random_bool(0.3) {
            owner = node.own_again(&timeline).await.ok();
        }
        let owner = match owner {
            Some(owner) => owner,
            None => {
                self.moved.insert(branch, server);
                node.try_own(&timeline).await?
            }
        };
        self.ingest(&timeline, branch, head).await?;
        Ok(owner)
    }

    pub async fn upload(&mut self, server: usize, branch: usize) -> Result<()> {
        let uploaded = self.owner(server, branch).await?.upload().await?;
        let branch = &mut self.truth.branches[branch];
        branch.trimmed = branch.trimmed.max(uploaded);
        Ok(())
    }

    /// An owner cannot overflow, so it waits for the room that other timelines hold. Then every server
    /// does a round of housekeeping, and the controller has the owners of those timelines upload them.
    /// A reader that is stuck by itself gets no such help.
    async fn relieve(&mut self, server: usize) {
        let open = &self.servers[server].open;
        if !open.values().any(|it| it.owner().is_some() && it.backlog().is_behind) {
            return;
        }
        let mut held = Vec::from_iter(open.keys().copied());
        held.retain(|it| open[it].backlog().spilled_bytes > 0 && self.place(*it) != server);
        for branch in held {
            let owner = self.place(branch);
            self.servers[owner].node.link.faults.lock().failure_chance /= 2.0;
            super::tolerate(self.upload(owner, branch).await);
        }
        for server in 0..self.servers.len() {
            self.keep_house(server).await;
        }
    }

    /// The server to which the catalog grants a claim. Only a step of the history moves a branch.
    fn place(&self, branch: usize) -> usize {
        self.moved.get(&branch).copied().unwrap_or(branch % self.servers.len())
    }

    /// As `housekeeping.rs` of the page server, whose limit for one backlog is never reached here.
    async fn keep_house(&self, server: usize) {
        let Server { node, open, spill_bytes } = &self.servers[server];
        let spilled: u64 = open.values().map(|it| it.backlog().spilled_bytes).sum();
        for (&branch, timeline) in open {
            let Backlog { unflushed_bytes, spilled_bytes, is_behind, .. } = timeline.backlog();
            let must_make_room = spilled > spill_bytes / 2 && unflushed_bytes + spilled_bytes > 0;
            let upload = async {
                let owner = match timeline.owner() {
                    Some(owner) => owner,
                    None if self.place(branch) == server => node.try_own(timeline).await?,
                    None => return Err(Error::superseded("the shard is another server's")),
                };
                owner.upload().await
            };
            if (is_behind || must_make_room)
                && let failure @ Err(_) = upload.await
            {
                super::tolerate(failure);
                super::tolerate(timeline.refresh().await);
            }
        }
    }

    /// Reads some keys and a range. At a kept position that must succeed in the end; at any other
    /// it may be refused, but never be wrong.
    pub async fn check(&mut self, server: usize, branch: usize, at: Lsn, keys: &[Key]) {
        let bounds = [(); 2].map(|()| *self.truth.keys.choose(&mut self.random).unwrap());
        let range = bounds[0].min(bounds[1])..=bounds[0].max(bounds[1]);
        let limit = self.random.random_range(1..40);
        for attempt in 1..=ATTEMPTS_MAX {
            if self.setting == Setting::Cramped && attempt.is_multiple_of(ATTEMPTS_PER_RELIEF) {
                self.relieve(server).await;
            }
            let Err(error) = self.try_check(server, branch, at, keys, &range, limit).await else {
                return;
            };
            match error.kind() {
                ErrorKind::NotKept if !self.truth.retention(branch).keeps(at) => return,
                ErrorKind::Unavailable | ErrorKind::Busy | ErrorKind::Conflict => {
                    assert!(
                        attempt < ATTEMPTS_MAX,
                        "branch {branch} stays unreadable at {at}: {error}"
                    );
                    self.servers[server].node.link.faults.lock().failure_chance /= 2.0;
                    // The paused clock waits for blocking threads, so a slow one uses up no attempts.
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                _ => panic!("reading branch {branch} at {at} failed: {error:?}"),
            }
        }
    }

    async fn try_check(
        &mut self,
        server: usize,
        branch: usize,
        at: Lsn,
        keys: &[Key],
        range: &KeyRange,
        limit: usize,
    ) -> Result<()> {
        let timeline = self.prepare(server, branch, at).await?;
        let keys: Vec<_> = keys.iter().copied().filter(|key| self.shard.holds(*key)).collect();
        for (key, read) in keys.iter().zip(timeline.get_many(&keys, at).await?) {
            let Read { value, version, records_replayed, .. } = read;
            let expected = self.truth.read(branch, *key, at);
            let is_right = value.map(|value| (version, value)) == expected;
            assert!(is_right, "wrong answer for {key} of branch {branch} at {at}");
            // Nodes that measured a chain on either side of a cleanup may cut it at different places.
            assert!(
                !self.checks_replay_bound || records_replayed <= 2 * u32::from(self.chain_max),
                "{records_replayed} replayed"
            );
        }
        self.check_changes(&timeline, branch, at).await?;
        let live = self.truth.keys.iter().filter(|it| range.contains(it) && self.shard.holds(**it));
        let live = live.filter_map(|key| Some((*key, self.truth.read(branch, *key, at)?.1)));
        let is_right =
            timeline.scan(range.clone(), at, limit).await?.into_iter().eq(live.take(limit));
        assert!(is_right, "wrong answer for a scan of branch {branch} at {at}");
        Ok(())
    }

    /// Asks as one who has cached every key at some earlier LSN, which may no longer be kept.
    async fn check_changes(&mut self, timeline: &Timeline, branch: usize, at: Lsn) -> Result<()> {
        let start = timeline.start();
        if at < start {
            return Ok(());
        }
        let after = Lsn(self.random.random_range(start.0..=at.0));
        let ranges_max = *[4, 1000, 1000].choose(&mut self.random).unwrap();
        let changed = timeline.changes(after, at, ranges_max).await?;
        assert!(changed.ranges().len() <= ranges_max);
        for &key in self.truth.keys.iter().filter(|key| self.shard.holds(**key)) {
            let is_right = changed.contains(key)
                || self.truth.read(branch, key, after) == self.truth.read(branch, key, at);
            assert!(is_right, "wrong answer for changes of {key} on {branch}, {after} to {at}");
        }
        Ok(())
    }
}
