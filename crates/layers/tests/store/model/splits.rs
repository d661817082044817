//! The same histories on a tenant that is split again and again, with every shard at work. Old
//! owners go on as zombies, old and future shards are read, and collections are late or cut short.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use silt_base::{ErrorKind, Key, Lsn, Result, Shard};
use silt_layers::{collect_inherited, scrub_inherited, scrub_timeline};
use silt_objects::Objects;

use super::cluster::Cluster;
use super::{SERVERS, assert_caught_by, seeds, simulate, tolerate};
use crate::support::faults::Link;
use crate::support::quiesce;

const STEPS: usize = 400;
const SHARDS_MAX: u8 = 8;

#[test]
fn every_read_matches_the_model_across_splits() {
    run_seeds(seeds());
}

#[test]
fn deleting_a_layer_that_a_sibling_needs_is_caught() {
    let symptoms = ["was deleted", "stays unreadable"];
    for bug in ["shard-deletes-shared-layers", "collection-ignores-siblings"] {
        assert_caught_by(run_seeds, bug, "is missing", &symptoms);
    }
}

#[test]
fn a_split_that_forgets_the_old_layers_is_caught() {
    let (verdict, symptoms) = ("log was trimmed that no manifest holds", ["is missing"]);
    assert_caught_by(run_seeds, "split-forgets-old-layers", verdict, &symptoms);
}

fn run_seeds(seeds: Range<u64>) {
    for seed in seeds {
        simulate(seed, async {
            let mut cluster = Cluster::new(seed, false).await;
            cluster.uploads = Some(HashMap::new());
            cluster.world.split_count.store(cluster.shard.count, Relaxed);
            for _ in 0..STEPS {
                cluster.step_with_splits().await;
            }
            cluster.finish_splits().await;
        });
    }
}

impl Cluster {
    fn shards(&self) -> Vec<Shard> {
        Shard::all(self.world.split_count.load(Relaxed)).collect()
    }

    /// Notes that the step's shard has uploaded, and says how far the WAL may be trimmed.
    pub fn uploaded_everywhere(&mut self, branch: usize, uploaded: Lsn) -> Lsn {
        let shards = self.shards();
        let Some(uploads) = &mut self.uploads else { return uploaded };
        uploads.insert((branch, self.shard), uploaded);
        let of = |shard: Shard| {
            let line = shard.predecessors().chain([shard]);
            line.filter_map(|it| uploads.get(&(branch, it))).max().copied().unwrap_or_default()
        };
        shards.into_iter().map(of).min().unwrap()
    }

    async fn step_with_splits(&mut self) {
        self.shard = *self.shards().choose(&mut self.random).unwrap();
        let branch = self.pick_branch();
        match self.random.random_range(0..100) {
            0 => self.split(branch).await,
            1..7 => {
                for shard in self.shards() {
                    self.shard = shard;
                    tolerate(self.upload(self.usual_server(), branch).await);
                }
            }
            7..13 => tolerate(self.clean_every_shard(branch).await),
            13..20 => self.use_another_count(branch).await,
            20..23 => self.take_over(branch).await,
            _ => self.step().await,
        }
    }

    fn usual_server(&self) -> usize {
        usize::from(self.shard.number) % SERVERS
    }

    /// It falls amid a cleanup, and the old owner or the first new one may die at any request.
    async fn split(&mut self, branch: usize) {
        let count = self.shard.count * [2, 2, 4].choose(&mut self.random).unwrap();
        if count > SHARDS_MAX {
            return;
        }
        let server = self.usual_server();
        self.clean(server, branch).await;
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..100))).await;
        self.world.split_count.store(count, Relaxed);
        if self.random.random() {
            self.shard.count = if self.random.random() { count } else { self.shard.count };
            self.crash(server, branch, 40).await;
        }
    }

    /// As a controller does, in the background. It may pause for long, and die at any request.
    async fn clean_every_shard(&mut self, branch: usize) -> Result<()> {
        let mut owners = Vec::new();
        for shard in self.shards() {
            self.shard = shard;
            owners.push(self.owner(self.usual_server(), branch).await?);
        }
        let (name, retention) = (self.name(branch), self.truth.retention(branch));
        let link = Link::new(self.world.objects.clone(), self.random.random());
        link.faults.lock().steps_left = Some(self.random.random_range(0..200));
        let pause = Duration::from_millis(*[0, 0, 3000].choose(&mut self.random).unwrap());
        tokio::spawn(async move {
            try_join_all(owners.iter().map(|owner| owner.clean(&retention))).await?;
            let reports = try_join_all(owners.iter().map(|owner| owner.inherited())).await?;
            drop(owners);
            tokio::time::sleep(pause).await;
            let objects: Objects = Arc::new(link);
            collect_inherited(&objects, name.tenant, name.timeline, &reports).await
        });
        Ok(())
    }

    /// A client that has not heard of a split may be refused, but never be told anything wrong. An
    /// owner that has not heard of it is never confirmed. A split's new shards are read before it.
    async fn use_another_count(&mut self, branch: usize) {
        let future = Shard { count: 2 * self.shard.count, ..self.shard };
        let others = self.shard.predecessors().chain([future]);
        self.shard = others.choose(&mut self.random).unwrap();
        let (server, at) = (self.usual_server(), self.pick_kept(branch));
        let keys = Vec::from_iter((0..8).map(|_| self.pick_key()));
        if self.shard == future {
            return self.check(server, branch, at, &keys).await;
        }
        let read = self.try_check(server, branch, at, &keys, &(Key::MIN..=Key::MAX), 5).await;
        tolerate(read.or_else(|it| if it.kind() == ErrorKind::Damaged { Ok(()) } else { Err(it) }));
        let timeline = self.servers[server].open.get(&(branch, self.shard));
        if let Some(zombie) = timeline.and_then(|timeline| timeline.owner()) {
            assert!(zombie.clean(&self.truth.retention(branch)).await.is_err());
        }
    }

    /// As in a rescue, a new shard goes on from what the old one has in the same server's memory.
    async fn take_over(&mut self, branch: usize) {
        let server = self.random.random_range(0..SERVERS);
        let open = &self.servers[server].open;
        let old = self.shard.predecessors().find_map(|it| open.get(&(branch, it)).cloned());
        let Some(old) = old else { return };
        let outcome = async {
            self.prepare(server, branch, old.start()).await?.take_over(&old).await?;
            self.upload(server, branch).await
        };
        tolerate(outcome.await);
    }

    /// Once the faults end, every shard reads all that is kept, and just what they list is stored.
    async fn finish_splits(mut self) {
        self.servers.drain(..).for_each(|server| server.node.cut_after(0));
        quiesce().await;
        self.servers = vec![self.start_server()];
        let read = (0..self.truth.branches.len()).filter(|it| self.truth.is_read(*it));
        for branch in Vec::from_iter(read) {
            self.check_every_shard(branch).await;
            let truth = &mut self.truth.branches[branch];
            truth.horizon = truth.horizon.max(truth.head());
            let (retention, mut reports) = (self.truth.retention(branch), Vec::new());
            for shard in self.shards() {
                self.shard = shard;
                let owner = self.owner(0, branch).await.unwrap();
                owner.clean(&retention).await.unwrap();
                quiesce().await;
                owner.clean(&retention).await.unwrap();
                reports.push(owner.inherited().await.unwrap());
            }
            let (name, objects) = (self.name(branch), &self.world.objects);
            collect_inherited(objects, name.tenant, name.timeline, &reports).await.unwrap();
            let (mut stored, present) = (0, format!("-of-{}/", self.shard.count));
            for object in self.world.list(&format!("{}/{}/", name.tenant, name.timeline)).await {
                let path = object.location.as_ref();
                let is_layer = path.contains("/layers/") && !path.contains("-part-");
                assert!(is_layer || path.contains(&present), "{path} was never freed");
                stored += if is_layer { object.size } else { 0 };
            }
            assert_eq!(stored, self.check_every_shard(branch).await, "orphans remain");
        }
    }

    /// Returns the bytes that the scrubs have read.
    async fn check_every_shard(&mut self, branch: usize) -> u64 {
        let (keys, objects) = (self.truth.keys.clone(), &self.world.objects.clone());
        let (name, count) = (self.name(branch), self.shards()[0].count);
        let mut scrubs =
            vec![scrub_inherited(objects, name.tenant, name.timeline, count).await.unwrap()];
        for shard in self.shards() {
            self.shard = shard;
            scrubs.push(scrub_timeline(objects, self.name(branch)).await.unwrap());
            let points = self.truth.retention(branch).points;
            for at in points.into_iter().chain([self.pick_kept(branch)]) {
                self.check(0, branch, at, &keys).await;
            }
        }
        scrubs.iter().for_each(|scrub| assert_eq!(scrub.problems, [""; 0]));
        scrubs.iter().map(|scrub| scrub.bytes).sum()
    }
}
