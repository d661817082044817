//! The client that changes a branch's password while the old one is in use, and then tries the old.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use silt_base::Result;
use tokio::time::sleep;

use super::Client;
use super::lane_writer::LaneWriter;
use super::session::Session;
use super::world::Branch;
use crate::record::{LANES, Trespass};

const ROTATION_PAUSE_MS: u64 = 3000;
const RETRY_PAUSE_MS: u64 = 500;
/// About as long as a rotation takes, so that logins come before, within and after it.
const RACE_MS_MAX: u64 = 40;
/// A gateway treats a look-up differently once it is this old.
const STALE_LOOKUP: Duration = Duration::from_secs(1);

impl Client {
    pub async fn rotate_passwords(mut self) {
        while self.rest(ROTATION_PAUSE_MS * self.world.bulk.0).await {
            let main = self.tenant().main.clone();
            let Ok(branch) = self.fork(&main, None).await else { continue };
            match self.rotate(&branch).await {
                Ok(renewed) => self.share(renewed).await,
                Err(_) => self.delete(&branch).await,
            }
        }
    }

    /// Returns the branch with its new URL. No other client knows the old one.
    async fn rotate(&mut self, old: &Arc<Branch>) -> Result<Arc<Branch>> {
        let world = self.world.clone();
        let mut writers = Vec::new();
        if self.random.random() {
            let mut writer = LaneWriter::open(&world, old, 0).await?;
            writer.commit(&world, &mut self.random).await?;
            writers.push(writer);
        }
        let renewed = self.rotate_among_logins(old, &mut writers).await?;
        // The old password is tried both on a sleeping branch and on one that the new has woken.
        if self.random.random() {
            let _ = self.visit(&renewed).await;
        }
        let has_old_sessions = !writers.is_empty();
        for writer in writers {
            writer.trespass(&world, &mut self.random).await;
        }
        if self.random.random() {
            sleep(STALE_LOOKUP).await;
        }
        let log_in = || Session::connect(&world, &old.url);
        while !world.trespass(old.id, Trespass::OldPassword, log_in()).await
            && self.rest(RETRY_PAUSE_MS).await
        {}
        // A commit that got an error may have taken effect all the same, which only an audit shows.
        while has_old_sessions
            && LaneWriter::open(&world, &renewed, 0).await.is_err()
            && self.rest(RETRY_PAUSE_MS).await
        {}
        Ok(renewed)
    }

    /// Adds to `writers` the sessions that got in meanwhile.
    async fn rotate_among_logins(
        &mut self,
        old: &Arc<Branch>,
        writers: &mut Vec<LaneWriter>,
    ) -> Result<Arc<Branch>> {
        let delays = [(); LANES].map(|()| self.random.random_range(0..RACE_MS_MAX));
        let until_turn = |number: usize| sleep(Duration::from_millis(delays[number]));
        let (world, tenant) = (&self.world, &self.tenant().name);
        let rotate = async {
            until_turn(0).await;
            world.attempt("rotate", world.api.rotate_password(tenant, &old.name)).await
        };
        let logins = (1..LANES).map(|lane| async move {
            until_turn(lane).await;
            LaneWriter::open(world, old, lane).await
        });
        let (made, logins) = tokio::join!(rotate, join_all(logins));
        writers.extend(logins.into_iter().flatten());
        made.map(|made| Branch::new(old.id, made.name, made.url.unwrap_or_default()))
    }
}
