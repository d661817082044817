//! Decides which raise of the catalog's edition a caller waits for.
//!
//! A raise covers every commit that ended before its own began. Until then it is *open*, and all
//! callers share it. The next one opens without waiting for it to end.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use silt_base::waits::{self, Wait, Waits};
use silt_base::{Error, Result};
use tokio::sync::watch;

#[derive(Default)]
pub struct SharedRaises {
    turns: Mutex<Turns>,
    /// The number of the latest raise that has succeeded, and what it waited for.
    succeeded: watch::Sender<(u64, Waits)>,
}

#[derive(Default)]
struct Turns {
    opened: u64,
    /// The last raise that was opened, until it ends. No other is open, and none covers more.
    newest: Option<Turn>,
}

#[derive(Clone)]
struct Turn {
    number: u64,
    /// How many of this controller's commits it covers. `None` while it is open.
    commits: Option<u64>,
    outcome: Shared<BoxFuture<'static, (Result<()>, Waits)>>,
}

/// What a raise must cover.
#[derive(Clone, Copy)]
pub enum Need {
    /// Every commit so far, whoever made it.
    Everything,
    /// This many of the controller's own.
    Commits(u64),
}

impl SharedRaises {
    /// Returns once a raise that meets `need` has succeeded, and runs `raise` if none under way does.
    /// That must call [`Self::close`] before it reads the catalog.
    pub async fn cover<F>(self: &Arc<Self>, need: Need, raise: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (wait, opened_before) = (Wait::begin(), self.turns.lock().opened);
        let mut succeeded = self.succeeded.subscribe();
        loop {
            let Turn { number, outcome, .. } = self.join(need, &raise);
            let (outcome, took) = tokio::select! {
                biased;
                Ok(later) = succeeded.wait_for(|it| it.0 >= number) => (Ok(()), later.1),
                own = outcome => own,
            };
            // One that opened before this call may have met an outage that was over by then.
            if outcome.is_ok() || number > opened_before {
                wait.end(took);
                return outcome;
            }
        }
    }

    /// The open raise is about to commit, and so covers no later commit.
    pub fn close(&self, count_commits: impl FnOnce() -> u64) -> u64 {
        let mut turns = self.turns.lock();
        let open = turns.newest.as_mut().filter(|turn| turn.commits.is_none());
        *open.expect("a raise closes once").commits.insert(count_commits())
    }

    fn join<F>(self: &Arc<Self>, need: Need, raise: impl FnOnce() -> F) -> Turn
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let mut turns = self.turns.lock();
        let meets_need = |turn: &Turn| match (turn.commits, need) {
            (None, _) => true,
            (Some(covered), Need::Commits(needed)) => covered >= needed,
            (Some(_), Need::Everything) => false,
        };
        if let Some(turn) = turns.newest.clone().filter(meets_need) {
            return turn;
        }
        turns.opened += 1;
        let (raises, number, raise) = (self.clone(), turns.opened, raise());
        // In a task of its own, since others count on it even if this caller gives up.
        let task = tokio::spawn(async move {
            let (outcome, took) = waits::apart(raise).await;
            raises.turns.lock().newest.take_if(|turn| turn.number == number);
            if outcome.is_ok() {
                raises.succeeded.send_modify(|latest| *latest = (number.max(latest.0), took));
            }
            (outcome, took)
        });
        let failed = |error| (Err(Error::internal(error)), Waits::default());
        let outcome = task.map(move |ended| ended.unwrap_or_else(failed)).boxed().shared();
        turns.newest.insert(Turn { number, commits: None, outcome }).clone()
    }
}
