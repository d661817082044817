//! The clients that say whether they were served, for faults that must not be felt.

use std::time::Duration;

use silt_base::Result;
use tokio::time::sleep;

use super::Client;
use super::lane_writer::LaneWriter;
use crate::record::{Operation, now};

const PAUSE_MS: u64 = 300;
/// Long enough for a controller to end a compute that it has taken for lost.
const IDLE: Duration = Duration::from_millis(1500);

impl Client {
    pub async fn stay_on_new_forks(mut self) {
        while self.rest(PAUSE_MS).await {
            let start = now();
            let problem = self.stay().await.err().map(|error| error.to_string());
            self.world.record(start, Operation::Stay { problem });
        }
    }

    /// Wakes a branch, and keeps a session there while another client logs in.
    async fn stay(&mut self) -> Result<()> {
        let (world, main) = (self.world.clone(), self.tenant().main.clone());
        let fork = self.fork(&main, None).await?;
        let stay = async {
            let mut first = LaneWriter::open(&world, &fork, 1).await?;
            sleep(IDLE).await;
            LaneWriter::open(&world, &fork, 2).await?;
            sleep(IDLE).await;
            first.commit(&world, &mut self.random).await
        };
        let outcome = stay.await;
        self.delete(&fork).await;
        outcome
    }
}
