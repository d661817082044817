//! Gives a turn to a controller that keeps losing the race for the edition.
//!
//! Every raise rewrites the same rows, so one that is further from etcd would lose to the others for
//! as long as they are busy. A turn only delays them: each raise is checked as it is without one.

use std::time::Duration;

use silt_base::{ClusterVersion, Error, Result};
use tokio::time::{Instant, sleep};

use super::{CONFIRM_PATIENCE, CatalogRollbackGuard};
use crate::rows::{Edition, Key, RaiseTurn, Raises, Row, Transaction, Version};

/// After this long a turn is taken from its holder, which may have died.
pub const TURN_PATIENCE: Duration = Duration::from_millis(500);
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// Or controllers that pass the turn among themselves would starve another.
const TURNS_AWAITED_MAX: u32 = 2;
/// Only the first two attempts guess their rows. A later one takes so long that it needs the turn.
const ATTEMPTS_WITHOUT_TURN: u32 = 2;
const ATTEMPTS_WITH_TURN: u32 = 3;

enum Round<T> {
    Won(T),
    Lost,
    Yielded(RaiseTurn),
}

impl CatalogRollbackGuard {
    /// Like [`crate::rows::Rows::transact`], for a `body` that raises the edition.
    pub(crate) async fn transact_in_turn<T, F>(&self, body: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (began, mut awaited, mut attempts) = (Instant::now(), 0, ATTEMPTS_WITHOUT_TURN);
        loop {
            match self.round(&body, attempts).await? {
                Round::Won(value) => return Ok(value),
                _ if attempts == ATTEMPTS_WITH_TURN && began.elapsed() >= CONFIRM_PATIENCE => {
                    return Err(Error::busy(
                        "other controllers keep raising the catalog's edition",
                    ));
                }
                Round::Yielded(turn)
                    if awaited < TURNS_AWAITED_MAX && self.ends_in_time(turn).await? =>
                {
                    awaited += 1;
                }
                Round::Lost | Round::Yielded(_) => {
                    self.take_turn().await?;
                    (awaited, attempts) = (0, ATTEMPTS_WITH_TURN);
                }
            }
        }
    }

    async fn round<T, F>(&self, body: &impl Fn(Transaction) -> F, count: u32) -> Result<Round<T>>
    where
        F: Future<Output = Result<T>>,
    {
        let (mut attempts, key) = (self.rows.speculative().attempts(), Key::<RaiseTurn>::all());
        for _ in 0..count {
            let transaction = attempts.begin().await?;
            let (turn, outcome) = tokio::join!(transaction.get(&key), body(transaction.clone()));
            match turn? {
                Some(turn) if turn.start != self.start => return Ok(Round::Yielded(turn)),
                Some(own) => transaction.delete(own.key()),
                None => {}
            }
            if let Some(value) = attempts.unless_stale(&transaction, outcome).await?
                && attempts.commit(&transaction).await?
            {
                return Ok(Round::Won(value));
            }
        }
        Ok(Round::Lost)
    }

    async fn ends_in_time(&self, turn: RaiseTurn) -> Result<bool> {
        let (deadline, key) = (Instant::now() + TURN_PATIENCE, &turn.key());
        let look = || self.rows.transact_single_member(|it| async move { it.get(key).await });
        while look().await? == Some(turn) {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(LOOK_INTERVAL).await;
        }
        Ok(true)
    }

    /// It reads nothing that a raise writes, so it cannot lose a race itself.
    async fn take_turn(&self) -> Result<()> {
        let rows = self.rows.speculative();
        let take = rows.transact(|transaction| async move {
            if Version::has_reached(&transaction, ClusterVersion::CHECKED_STATE).await? {
                transaction.put(&RaiseTurn { start: self.start, id: rand::random() });
                transaction.refresh_guess(Key::<Edition>::all());
                transaction.refresh_guess(Key::<Raises>::all());
            }
            Ok(())
        });
        take.await
    }
}
