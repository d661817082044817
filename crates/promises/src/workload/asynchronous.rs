//! The client that commits under `synchronous_commit = off`, and forks at once.

use silt_base::Result;

use super::Client;
use super::session::{Session, field};
use super::world::Branch;
use crate::record::{Operation, Span, now};

const PAUSE_MS: u64 = 2000;
const COMMITS_PER_PARENT: u64 = 8;

const CREATE: &str = "create table seeds (n bigint)";
const READ: &str = "select count(*), max(n) from seeds";

impl Client {
    pub async fn commit_asynchronously(mut self) {
        while self.rest(PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(parent) = self.fork(&main, None).await else { continue };
            let _ = self.seed_and_fork(&parent).await;
            self.delete(&parent).await;
        }
    }

    /// One session makes all the commits, so no crash lies between them.
    async fn seed_and_fork(&mut self, parent: &Branch) -> Result<()> {
        let world = self.world.clone();
        let session = world.attempt("connect", Session::connect(&world, &parent.url)).await?;
        world.attempt("create tables", session.rows(CREATE)).await?;
        for committed in 1..=COMMITS_PER_PARENT {
            let seed =
                format!("set synchronous_commit = off; insert into seeds values ({committed})");
            let start = now();
            world.attempt("commit asynchronously", session.rows(&seed)).await?;
            let fork = self.fork(parent, None).await?;
            let span = Span::since(start);
            if let Ok((rows, last)) = self.read_seeds(&fork).await {
                let parents_last =
                    if last < committed { self.last_seed(parent).await } else { None };
                let found = Operation::AsynchronousCommit { committed, rows, last, parents_last };
                world.record_span(span, found);
            }
            self.delete(&fork).await;
            if !self.rest(PAUSE_MS).await {
                break;
            }
        }
        Ok(())
    }

    /// How many there are, and the last.
    async fn read_seeds(&self, branch: &Branch) -> Result<(u64, u64)> {
        let read = async {
            let answer = Session::connect(&self.world, &branch.url).await?.rows(READ).await?;
            Ok((field(&answer, 0, 0)?, field(&answer, 0, 1)?))
        };
        self.world.attempt("read asynchronous commits", read).await
    }

    /// Asks until it gets an answer, or the run ends.
    async fn last_seed(&mut self, branch: &Branch) -> Option<u64> {
        loop {
            match self.read_seeds(branch).await {
                Ok((_, last)) => return Some(last),
                Err(_) if self.rest(PAUSE_MS).await => {}
                Err(_) => return None,
            }
        }
    }
}
