//! The steps of a history: writes, reads, uploads, cleanups, forks and faults.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{Change, ClusterVersion, Key, Lsn, Result, Retention, Shard, Value};
use silt_layers::{Owner, Tuning, delete_timeline, scrub_image, scrub_timeline};

use super::cluster::Cluster;
use super::truth::Truth;
use super::{Setting, tolerate};
use crate::support::{IMAGE, START, VERSION, World, noise, quiesce};

pub const SERVERS: usize = 3;

/// The first branch is the only one that forks from the image, as in a tenant that was imported.
async fn clean(owner: Owner, branch: usize, retention: Retention) -> Result<()> {
    owner.clean(&retention).await?;
    if branch == 0 { owner.free_image().await } else { Ok(()) }
}

impl Cluster {
    pub async fn new(seed: u64, setting: Setting, version: ClusterVersion) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let objects = (0..2).flat_map(|kind| (0..3).map(move |object| (kind, object)));
        let blocks = |(kind, object)| (0..8).map(move |it| (kind, object, it * 700));
        let keys = objects.flat_map(blocks);
        let keys: Vec<_> =
            keys.map(|(kind, object, block)| Key { kind, object, block, ..Key::MIN }).collect();
        let inherited = keys.iter().filter(|_| random.random_bool(0.5));
        let image = inherited.zip(0..).map(|(key, seed)| (*key, noise(seed, 100))).collect();
        let mut truth = Truth { keys, image, branches: Vec::new() };
        truth.fork(None, START);
        let tiny_layers = Tuning { block_bytes: 1, layer_bytes: 1, ..Tuning::default() };
        let objects = Arc::new(InMemory::new());
        let chains_max = if setting == Setting::SlowPuts { [5, 64, 64] } else { [2, 5, 64] };
        let mut cluster = Self {
            world: World::tuned(objects, truth.image.clone(), version, tiny_layers).await,
            truth,
            shard: *[Shard::WHOLE, Shard { number: 0, count: 2 }].choose(&mut random).unwrap(),
            chain_max: *chains_max.choose(&mut random).unwrap(),
            random,
            setting,
            checks_replay_bound: true,
            servers: Vec::new(),
            moved: HashMap::new(),
        };
        cluster.servers = (0..SERVERS).map(|_| cluster.start_server()).collect();
        cluster
    }

    pub fn finish_upgrade(&mut self) {
        self.world.version = VERSION;
        self.servers.iter().for_each(|server| server.node.store.set_cluster_version(VERSION));
    }

    pub async fn step(&mut self) {
        if self.setting == Setting::SlowPuts && self.random.random_bool(0.2) {
            return self.overlap().await;
        }
        let branch = self.pick_branch();
        // Each branch has a usual server, so that an owner lasts long enough to merge.
        let anyone = self.random.random_range(0..SERVERS);
        let usual = if self.random.random_bool(0.8) { branch % SERVERS } else { anyone };
        match self.random.random_range(0..100) {
            0..28 => self.write(branch),
            28..56 => self.read(anyone, branch).await,
            56..66 => tolerate(self.upload(usual, branch).await),
            66..76 => self.clean(usual, branch).await,
            76..81 => self.fork_or_lease(branch),
            81..84 => self.give_up(branch).await,
            84..88 => self.crash(usual, branch, 80).await,
            88..92 => {
                let chance = *[0.0, 0.0, 0.01, 0.1].choose(&mut self.random).unwrap();
                self.servers[anyone].node.link.faults.lock().failure_chance = chance;
            }
            92..94 => self.servers[anyone].open.clear(),
            94..96 => self.damage_local_files(anyone),
            96 => self.clean_in_relays(usual, branch).await,
            _ => tokio::time::sleep(Duration::from_millis(self.random.random_range(0..500))).await,
        }
    }

    pub fn pick_branch(&mut self) -> usize {
        let read: Vec<_> =
            (0..self.truth.branches.len()).filter(|it| self.truth.is_read(*it)).collect();
        let busiest = &read[..read.len().min(2)];
        let among = if self.random.random_bool(0.5) { busiest } else { &read };
        *among.choose(&mut self.random).unwrap()
    }

    fn pick_key(&mut self) -> Key {
        let skewed = self.random.random::<f64>().powi(3) * self.truth.keys.len() as f64;
        self.truth.keys[skewed as usize * 7 % self.truth.keys.len()]
    }

    pub fn pick_kept(&mut self, branch: usize) -> Lsn {
        let (kept, head) = (self.truth.retention(branch), self.truth.branches[branch].head());
        let mut choices = kept.points;
        if kept.horizon <= head {
            choices.extend([
                kept.horizon,
                head,
                Lsn(self.random.random_range(kept.horizon.0..=head.0)),
            ]);
        }
        *choices.choose(&mut self.random).unwrap()
    }

    pub fn write(&mut self, branch: usize) {
        if self.truth.branches[branch].horizon == Lsn::MAX {
            return;
        }
        for _ in 0..self.random.random_range(1..60) {
            let mut keys: Vec<_> =
                (0..self.random.random_range(0..4)).map(|_| self.pick_key()).collect();
            keys.sort();
            keys.dedup();
            let mut changes: Vec<_> =
                keys.into_iter().map(|key| Change::Write(key, self.value())).collect();
            if self.random.random_bool(0.02 / f64::from(self.rarity_of_fresh_starts())) {
                let first = self.pick_key();
                let last = [first, Key { block: u32::MAX, ..first }, self.pick_key()];
                changes.push(Change::Erase(first..=*last.choose(&mut self.random).unwrap()));
            }
            let position = self.truth.branches[branch].head() + self.random.random_range(1..50);
            self.truth.write(branch, position, changes);
        }
    }

    /// A later image or erasure would hide what an overlap has done wrong.
    fn rarity_of_fresh_starts(&self) -> u32 {
        if self.setting == Setting::SlowPuts { 10 } else { 1 }
    }

    fn value(&mut self) -> Value {
        let length = *[0, 8, 8, 40, 40, 40, 300, 1500].choose(&mut self.random).unwrap();
        let bytes = noise(self.random.random(), length);
        match self.random.random_range(0..40 * self.rarity_of_fresh_starts()) {
            0 => Value::Image(bytes),
            1 => Value::Seed(bytes),
            _ => Value::Delta(bytes),
        }
    }

    async fn read(&mut self, server: usize, branch: usize) {
        let truth = &self.truth.branches[branch];
        let anywhere = Lsn(self.random.random_range(truth.start.0..=truth.head().0));
        let at = if self.random.random_bool(0.8) { self.pick_kept(branch) } else { anywhere };
        let keys: Vec<_> = (0..8).map(|_| self.pick_key()).collect();
        self.check(server, branch, at, &keys).await;
    }

    fn fork_or_lease(&mut self, branch: usize) {
        let at = self.pick_kept(branch);
        match self.random.random_bool(0.7) {
            true => self.truth.fork(Some(branch), at),
            false => self.truth.branches[branch].leases.push(at),
        }
    }

    /// Ends a lease or deletes the branch, and then deletes the objects of those nobody reads.
    async fn give_up(&mut self, branch: usize) {
        let named = self.truth.branches.iter().filter(|it| it.horizon != Lsn::MAX).count();
        if self.truth.branches[branch].leases.pop().is_none() && named > 1 {
            self.truth.branches[branch].horizon = Lsn::MAX;
        }
        for unread in (0..self.truth.branches.len()).filter(|it| !self.truth.is_read(*it)) {
            self.servers.iter_mut().for_each(|server| drop(server.open.remove(&unread)));
            delete_timeline(&self.world.objects, self.name(unread)).await.unwrap();
        }
    }

    async fn clean(&mut self, server: usize, branch: usize) {
        let truth = &self.truth.branches[branch];
        let horizon = Lsn(self.random.random_range(truth.start.0..=truth.head().0));
        self.clean_upto(server, branch, horizon).await;
    }

    /// Cleans in the background, so that the steps that follow race with it.
    pub async fn clean_upto(&mut self, server: usize, branch: usize, horizon: Lsn) {
        let stale = self.truth.retention(branch);
        let truth = &mut self.truth.branches[branch];
        truth.horizon = truth.horizon.max(horizon);
        let retention =
            if self.random.random_bool(0.1) { stale } else { self.truth.retention(branch) };
        match self.owner(server, branch).await {
            Ok(owner) => drop(tokio::spawn(clean(owner, branch, retention))),
            failure => tolerate(failure),
        }
    }

    /// Kills a server at some step of an upload or a cleanup.
    async fn crash(&mut self, server: usize, branch: usize, steps_max: u64) {
        if let Ok(owner) = self.owner(server, branch).await {
            let steps = self.random.random_range(0..steps_max);
            self.servers[server].node.cut_after(steps);
            tolerate(self.upload(server, branch).await);
            tolerate(clean(owner, branch, self.truth.retention(branch)).await);
        }
        self.servers[server].node.cut_after(0);
        self.servers[server] = self.start_server();
    }

    /// Gives up history, and has one owner after another die amid the cleanup. Each leaves some
    /// sections folded and others not, and all of that must read right.
    async fn clean_in_relays(&mut self, server: usize, branch: usize) {
        let (horizon, keys) = (self.pick_kept(branch), self.truth.keys.clone());
        let truth = &mut self.truth.branches[branch];
        truth.horizon = truth.horizon.max(horizon);
        for turn in 0..SERVERS {
            self.crash((server + turn) % SERVERS, branch, 300).await;
            let at = self.pick_kept(branch);
            self.check((server + turn) % SERVERS, branch, at, &keys).await;
        }
    }

    fn damage_local_files(&mut self, server: usize) {
        crate::damage::scribble(self.servers[server].node.directory.path(), &mut self.random);
    }

    /// Once the faults end, a new server takes over. It must read all that is kept, and leave no
    /// object that its manifests do not list.
    pub async fn finish(&mut self) {
        self.servers.drain(..).for_each(|server| server.node.cut_after(0));
        quiesce().await;
        self.setting = Setting::Plain;
        self.servers = vec![self.start_server()];
        let keys = self.truth.keys.clone();
        for branch in
            (0..self.truth.branches.len()).filter(|it| self.truth.is_read(*it)).collect::<Vec<_>>()
        {
            let retention = self.truth.retention(branch);
            let owner = self.owner(0, branch).await.unwrap();
            owner.clean(&retention).await.unwrap();
            quiesce().await;
            let listed = owner.clean(&retention).await.unwrap().stored_bytes_after;
            let runs = || self.servers[0].open[&branch].backlog().runs;
            let (runs_before, stored) = (runs(), self.world.stored_bytes(self.name(branch)).await);
            // That cleanup may have made a merge due, whose layers no manifest lists until it ends.
            quiesce().await;
            // Only while all that is listed exists does another sum of sizes show an orphan.
            let listed_now = self.assert_intact(branch).await;
            assert!(stored == listed || runs() < runs_before, "the cleanup left orphans");
            assert_eq!(
                self.world.stored_bytes(self.name(branch)).await,
                listed_now,
                "orphans remain"
            );
            self.world.assert_no_part_is_an_orphan(self.name(branch)).await;
            for at in retention.points.into_iter().chain([self.pick_kept(branch)]) {
                self.check(0, branch, at, &keys).await;
            }
            self.assert_intact(branch).await;
        }
    }

    /// Returns the bytes of the layers that the branch lists.
    async fn assert_intact(&self, branch: usize) -> u64 {
        let scrub = scrub_timeline(&self.world.objects, self.name(branch)).await.unwrap();
        assert_eq!(scrub.problems, [""; 0]);
        assert_eq!(scrub_image(&self.world.objects, IMAGE).await.unwrap().problems, [""; 0]);
        scrub.bytes
    }
}
