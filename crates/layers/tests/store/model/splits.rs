//! The same histories on a tenant that is split again and again, with every shard at work. Old
//! owners go on as zombies, old shards are still read, and collections are late or cut short.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::{ErrorKind, Key, Lsn, Result, Shard};
use silt_layers::{collect_inherited, scrub_timeline};
use silt_objects::Objects;

use super::cluster::Cluster;
use super::{SERVERS, assert_caught_by, seeds, simulate, tolerate};
use crate::support::faults::Link;
use crate::support::quiesce;

const STEPS: usize = 400;
const SHARDS_MAX: u8 = 6;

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
            let mut cluster = Cluster::new(seed).await;
            cluster.uploads = Some(HashMap::new());
            *cluster.world.shard_count.lock() = cluster.first_shard_count;
            for _ in 0..STEPS {
                cluster.step_with_splits().await;
            }
            cluster.finish_splits().await;
        });
    }
}

impl Cluster {
    fn shards(&self) -> Vec<Shard> {
        Shard::all(*self.world.shard_count.lock()).collect()
    }

    /// Notes that the step's shard has uploaded, and says how far the WAL may be trimmed.
    pub fn uploaded_everywhere(&mut self, branch: usize, uploaded: Lsn) -> Lsn {
        let shards = self.shards();
        let Some(uploads) = &mut self.uploads else { return uploaded };
        uploads.insert((branch, self.shard), uploaded);
        let of = |shard| uploads.get(&(branch, shard)).copied().unwrap_or_default();
        shards.into_iter().map(of).min().unwrap()
    }

    async fn step_with_splits(&mut self) {
        self.shard = *self.shards().choose(&mut self.random).unwrap();
        let branch = self.pick_branch();
        match self.random.random_range(0..100) {
            0 => {
                let count = self.shard.count * self.random.random_range(2..=3);
                if count <= SHARDS_MAX {
                    *self.world.shard_count.lock() = count;
                }
            }
            1..7 => {
                for shard in self.shards() {
                    self.shard = shard;
                    tolerate(self.upload(self.usual_server(), branch).await);
                }
            }
            7..13 => tolerate(self.clean_every_shard(branch).await),
            13..20 => self.use_an_old_shard(branch).await,
            _ => self.step().await,
        }
    }

    fn usual_server(&self) -> usize {
        usize::from(self.shard.number) % SERVERS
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
        link.faults.lock().steps_left = Some(self.random.random_range(0..100));
        let pause = Duration::from_millis(*[0, 0, 3000].choose(&mut self.random).unwrap());
        tokio::spawn(async move {
            let cleanups = owners.iter().map(|owner| owner.clean(&retention));
            let cleaned = futures::future::try_join_all(cleanups).await?;
            let reports = Vec::from_iter(cleaned.into_iter().map(|it| it.inherited));
            drop(owners);
            tokio::time::sleep(pause).await;
            let objects: Objects = Arc::new(link);
            collect_inherited(&objects, name.tenant, name.timeline, &reports).await
        });
        Ok(())
    }

    /// A client that has not heard of the split may be refused, but never be told anything wrong.
    /// An owner that has not heard of it is never confirmed.
    async fn use_an_old_shard(&mut self, branch: usize) {
        let earlier = Vec::from_iter(self.shard.predecessors(self.first_shard_count));
        let Some(&shard) = earlier.choose(&mut self.random) else { return };
        self.shard = shard;
        let (server, at) = (self.usual_server(), self.pick_kept(branch));
        let keys = Vec::from_iter((0..8).map(|_| self.pick_key()));
        let read = self.try_check(server, branch, at, &keys, &(Key::MIN..=Key::MAX), 5).await;
        tolerate(read.or_else(|it| if it.kind() == ErrorKind::Damaged { Ok(()) } else { Err(it) }));
        let timeline = self.servers[server].open.get(&(branch, shard));
        if let Some(zombie) = timeline.and_then(|timeline| timeline.owner()) {
            assert!(zombie.clean(&self.truth.retention(branch)).await.is_err());
        }
    }

    /// Once the faults end, every shard reads all that is kept. Once the horizon has passed the
    /// splits, nothing is left of the old shards, and each layer is listed by exactly one new one.
    async fn finish_splits(mut self) {
        self.servers.drain(..).for_each(|server| server.node.cut_after(0));
        quiesce().await;
        self.servers = vec![self.start_server()];
        let read = (0..self.truth.branches.len()).filter(|it| self.truth.is_read(*it));
        for branch in Vec::from_iter(read) {
            self.check_every_shard(branch).await;
            let truth = &mut self.truth.branches[branch];
            truth.horizon = truth.horizon.max(truth.head());
            let (retention, mut reports, mut listed) = (self.truth.retention(branch), vec![], 0);
            for shard in self.shards() {
                self.shard = shard;
                let owner = self.owner(0, branch).await.unwrap();
                owner.clean(&retention).await.unwrap();
                quiesce().await;
                let cleaned = owner.clean(&retention).await.unwrap();
                listed += cleaned.stored_bytes_after;
                reports.push(cleaned.inherited);
            }
            let (name, objects) = (self.name(branch), &self.world.objects);
            collect_inherited(objects, name.tenant, name.timeline, &reports).await.unwrap();
            let (mut stored, present) = (0, format!("-of-{}/", self.shard.count));
            for object in self.world.list(&format!("{}/{}/", name.tenant, name.timeline)).await {
                let path = object.location.as_ref();
                assert!(path.contains(&present), "{path} was never freed");
                stored += if path.contains("/layers/") { object.size } else { 0 };
            }
            assert_eq!(stored, listed, "orphans remain");
            self.check_every_shard(branch).await;
        }
    }

    async fn check_every_shard(&mut self, branch: usize) {
        let keys = self.truth.keys.clone();
        for shard in self.shards() {
            self.shard = shard;
            let scrub = scrub_timeline(&self.world.objects, self.name(branch)).await.unwrap();
            assert_eq!(scrub.problems, [""; 0]);
            let points = self.truth.retention(branch).points;
            for at in points.into_iter().chain([self.pick_kept(branch)]) {
                self.check(0, branch, at, &keys).await;
            }
        }
    }
}
