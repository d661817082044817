//! A session with the source, which leaves the source as it found it.
//!
//! Behind a pooler, production shares our connections between transactions. So a reader sends no
//! statement outside one, sets all that it needs in each, and commits none.

use std::ops::Deref;

use silt_base::{Context, Result};

use crate::connection::{Server, Session};

/// A migration that waits for the snapshot's locks makes our readers wait for it in turn, and all of
/// production with them. Postgres cannot see that deadlock, so the copy gives way after this long.
pub const LOCK_TIMEOUT_MS: u32 = 10_000;
/// Each session takes one of the source's processors at most.
const SERIAL: &str = "max_parallel_workers_per_gather = 0";

/// May be sent statements only between [`Reader::begin`] and [`Reader::end`].
pub struct Reader {
    server: Server,
    session: Session,
}

impl Reader {
    pub async fn connect(server: &Server) -> Result<Self> {
        let session = server.log_in().await.context("connecting to the source")?;
        Ok(Self { server: server.clone(), session })
    }

    /// Takes no snapshot, so that locks and an exported one can follow.
    pub async fn begin(&mut self) -> Result<()> {
        let settings = self.settings().chain([SERIAL]);
        let settings = String::from_iter(settings.map(|it| format!("SET LOCAL {it}; ")));
        let begin = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {settings}\
             SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS}"
        );
        // Between transactions, the source's `idle_session_timeout` applies.
        if self.run(&begin).await.is_err() {
            *self = Self::connect(&self.server).await?;
            self.run(&begin).await.context("beginning a transaction on the source")?;
        }
        Ok(())
    }

    /// Gives up its snapshot, its locks and its place in a pool.
    pub async fn end(&self) -> Result<()> {
        self.run("ROLLBACK").await
    }
}

impl Deref for Reader {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}
