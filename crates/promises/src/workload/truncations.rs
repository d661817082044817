//! The client that empties its tables between tests, as a test suite does, and so drops many files.

use std::sync::Arc;

use silt_api::StopCompute;
use silt_base::Result;

use super::Client;
use super::session::Session;
use super::world::Branch;
use crate::record::{Operation, now};

const SUITE_PAUSE_MS: u64 = 15_000;
const TABLES: u32 = 50;
const TESTS: u64 = 40;

impl Client {
    /// The fork stays, so that others fork it, and its examination shows whether ingest kept up.
    pub async fn truncate_often(mut self) {
        while self.rest(SUITE_PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(fork) = self.fork(&main, None).await else { continue };
            let _ = self.run_a_suite(&fork).await;
            self.share(fork).await;
        }
    }

    async fn run_a_suite(&mut self, fork: &Arc<Branch>) -> Result<()> {
        let (world, start) = (self.world.clone(), now());
        let tables: Vec<_> = (0..TABLES).map(|number| format!("fixture_{number}")).collect();
        let create = tables.iter().map(|table| format!("create table {table} (n int);"));
        let (create, truncate) =
            (create.collect::<String>(), format!("truncate {}", tables.join(",")));
        let session = world.attempt("connect", Session::connect(&world, &fork.url)).await?;
        world.attempt("create tables", session.rows(&create)).await?;
        for _ in 0..TESTS / world.bulk.0 {
            world.attempt("truncate", session.rows(&truncate)).await?;
        }
        world.record(start, Operation::Truncations { branch: fork.id });
        self.visit(fork).await?;
        let kill =
            world.api.stop_compute(&self.tenant().name, &fork.name, StopCompute { kill: true });
        world.attempt("stop", kill).await?;
        self.visit(fork).await
    }
}
