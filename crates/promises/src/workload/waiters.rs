//! The client whose writes wait for another session's locks while their compute is stopped.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use silt_api::StopCompute;
use silt_base::Result;

use super::Client;
use super::lane_writer::LaneWriter;
use super::session::Session;
use super::world::Branch;
use crate::record::LANES;

const PAUSE_MS: u64 = 8000;
const RETRY_PAUSE_MS: u64 = 500;
/// Long enough for the writes to reach the locks, and well within their lock timeout.
const QUEUEING: Duration = Duration::from_millis(300);

impl Client {
    pub async fn stop_among_waiters(mut self) {
        while self.rest(PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(fork) = self.fork(&main, None).await else { continue };
            if self.queue_and_stop(&fork).await.is_ok() {
                // Only an audit shows what became of the writes.
                while LaneWriter::open(&self.world, &fork, 0).await.is_err()
                    && self.rest(RETRY_PAUSE_MS).await
                {}
            }
            self.delete(&fork).await;
        }
    }

    async fn queue_and_stop(&mut self, fork: &Arc<Branch>) -> Result<()> {
        let world = &self.world.clone();
        let holder = world.attempt("connect", Session::connect(world, &fork.url)).await?;
        let writers = (0..LANES).map(|lane| LaneWriter::open(world, fork, lane));
        let writers = try_join_all(writers).await?;
        world.attempt("lock the lanes", holder.rows("begin; select from lanes for update")).await?;
        let commits = join_all(writers.into_iter().map(|mut writer| {
            let mut random = self.twin().random;
            async move { writer.commit(world, &mut random).await }
        }));
        let stop = async {
            tokio::time::sleep(QUEUEING).await;
            let (tenant, request) = (&self.tenant().name, StopCompute { kill: false });
            world.attempt("stop", world.api.stop_compute(tenant, &fork.name, request)).await
        };
        let _ = tokio::join!(commits, stop);
        Ok(())
    }
}
