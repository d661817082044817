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

/// Is in a transaction from its start until [`Reader::end`].
pub struct Reader {
    session: Session,
    /// Takes no snapshot, so that locks and an exported one can follow.
    begin: String,
}

impl Reader {
    pub async fn connect(server: &Server) -> Result<Self> {
        let connect = async {
            let session = server.log_in().await?;
            let settings = session.settings().chain([SERIAL]);
            let settings = String::from_iter(settings.map(|it| format!("SET LOCAL {it}; ")));
            let begin = format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {settings}\
                 SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS}"
            );
            session.run(&begin).await.map(|()| Self { session, begin })
        };
        connect.await.context("connecting to the source")
    }

    /// Gives up its snapshot and its locks, and begins the next transaction.
    pub async fn begin_anew(&self) -> Result<()> {
        self.run(&format!("ROLLBACK; {}", self.begin)).await
    }

    /// Nothing may be sent after this.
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
