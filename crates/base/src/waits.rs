//! Counts the round trips that an operation waits for, one after another.
//!
//! The count belongs to the operation's own task, so background work is no part of it. Whoever
//! awaits another task passes its count on, with [`apart`] and [`Wait::end`]. Calls between nodes do
//! that by themselves.
//!
//! Each count is a logical clock: a wait ends at one more than the count at which it began, so
//! waits side by side count once. A retry, or unlucky timing of parallel work, can only raise it.

use std::cell::Cell;
use std::sync::LazyLock;

use futures::FutureExt;
use prometheus_client::metrics::family::Family;
use serde::{Deserialize, Serialize};

use crate::metrics::{Counter, register};

/// What is waited for. Replies to calls list counts in this order, so add only at the end.
#[derive(Clone, Copy, Debug)]
pub enum On {
    /// A majority of acceptors.
    Quorum,
    /// etcd.
    Catalog,
    /// S3.
    Objects,
    /// One other node.
    Node,
    /// A Postgres process waits for its compute host.
    Host,
}

const LABELS: [&str; 5] = ["quorum", "catalog", "objects", "node", "host"];
const KINDS: usize = LABELS.len();

type Counters = Family<Vec<(&'static str, String)>, Counter>;

static WAITS: LazyLock<Counters> = LazyLock::new(|| {
    let help = "Round trips that operations have waited for, one after another";
    register("operation_waits", help, Counters::default())
});
static OPERATIONS: LazyLock<Counters> =
    LazyLock::new(|| register("operations", "Operations that have ended", Counters::default()));

tokio::task_local! {
    static SCOPE: Scope;
}

/// A number of round trips of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct Waits([u64; KINDS]);

impl Waits {
    #[must_use]
    pub fn plus(mut self, count: u64, on: On) -> Self {
        self.0[on as usize] = self.of(on).saturating_add(count);
        self
    }

    pub fn of(self, on: On) -> u64 {
        self.0[on as usize]
    }
}

impl From<On> for Waits {
    fn from(on: On) -> Self {
        Self::default().plus(1, on)
    }
}

impl From<Vec<u64>> for Waits {
    fn from(counts: Vec<u64>) -> Self {
        Self(std::array::from_fn(|kind| counts.get(kind).copied().unwrap_or(0)))
    }
}

/// Without the zeros at its end, so that no waits take one byte and no allocation.
impl From<Waits> for Vec<u64> {
    fn from(Waits(counts): Waits) -> Self {
        counts[..counts.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1)].into()
    }
}

#[derive(Default)]
struct Scope {
    waits: Cell<Waits>,
    published: Option<Published>,
}

struct Published {
    waits: [Counter; KINDS],
    ended: Counter,
}

impl Drop for Published {
    fn drop(&mut self) {
        self.ended.inc();
    }
}

impl Scope {
    fn published(name: &str) -> Self {
        let operation = ("operation", name.to_owned());
        let counter =
            |on: &str| WAITS.get_or_create_owned(&vec![operation.clone(), ("on", on.into())]);
        let waits = LABELS.map(counter);
        let ended = OPERATIONS.get_or_create_owned(&vec![operation]);
        Self { waits: Cell::default(), published: Some(Published { waits, ended }) }
    }
}

fn so_far() -> Waits {
    SCOPE.try_with(|scope| scope.waits.get()).unwrap_or_default()
}

/// Runs `work`, and publishes each of its waits under `name`, which must be one of a fixed few.
pub fn operation<Work: Future>(
    name: &str,
    work: Work,
) -> impl Future<Output = Work::Output> + use<Work> {
    SCOPE.scope(Scope::published(name), work)
}

/// Like [`operation`], for a thread.
pub fn blocking_operation<T>(name: &str, work: impl FnOnce() -> T) -> T {
    SCOPE.sync_scope(Scope::published(name), work)
}

/// Runs `work`, and returns its waits instead of counting them.
pub fn apart<T>(work: impl Future<Output = T>) -> impl Future<Output = (T, Waits)> {
    SCOPE.scope(Scope::default(), work.map(|output| (output, so_far())))
}

/// For work beside an operation that delays no answer, such as a check on a peer that is slow.
pub fn uncounted<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    SCOPE.scope(Scope::default(), work)
}

/// Counts `request` as one round trip, whatever it does inside.
pub async fn on<T>(kind: On, request: impl Future<Output = T>) -> T {
    let wait = Wait::begin();
    let answer = uncounted(request).await;
    wait.end(kind);
    answer
}

/// Counts round trips that come after all so far.
pub fn add(took: impl Into<Waits>) {
    Wait::begin().end(took);
}

/// A wait that is under way. If it is given up, it counts for nothing.
#[derive(Clone, Copy)]
pub struct Wait(Waits);

impl Wait {
    pub fn begin() -> Self {
        Self(so_far())
    }

    pub fn end(self, took: impl Into<Waits>) {
        let (Waits(began), Waits(took)) = (self.0, took.into());
        let _ = SCOPE.try_with(|scope| {
            let Waits(mut now) = scope.waits.get();
            for kind in 0..KINDS {
                let rise = began[kind].saturating_add(took[kind]).saturating_sub(now[kind]);
                now[kind] += rise;
                if let Some(published) = scope.published.as_ref().filter(|_| rise > 0) {
                    published.waits[kind].inc_by(rise);
                }
            }
            scope.waits.set(Waits(now));
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn only_an_operation_s_own_waits_in_series_count() {
        let read = || on(On::Catalog, yield_now());
        operation("example", async {
            read().await;
            tokio::join!(read(), read(), on(On::Objects, read()));
            uncounted(read()).await;
            tokio::spawn(read()).await.unwrap();
            add(tokio::spawn(apart(on(On::Quorum, yield_now()))).await.unwrap().1);
        })
        .await;
        let metrics = crate::metrics::render();
        for (on, count) in LABELS.into_iter().zip([1, 2, 1, 0, 0]) {
            let line = format!("waits_total{{operation=\"example\",on=\"{on}\"}} {count}\n");
            assert!(metrics.contains(&line), "{line} in {metrics}");
        }
        assert!(metrics.contains("silt_operations_total{operation=\"example\"} 1\n"));
    }
}
