//! Lets work that nobody waits for share its requests to etcd.
//!
//! A request costs etcd far more than the keys in it. So such work makes its commits only at
//! common ticks, where they meet. That delays a request, and changes nothing that it means.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// The longest that a commit at leisure waits.
pub const COMMIT_TICK: Duration = Duration::from_millis(500);

static FIRST_TICK: LazyLock<Instant> = LazyLock::new(Instant::now);

tokio::task_local! {
    static AT_LEISURE: ();
}

/// Runs `work`, in which each commit to etcd may wait half a second.
/// It must hold nothing meanwhile that a client's request needs. Tasks that it spawns do not wait.
pub fn at_leisure<Work: Future>(work: Work) -> impl Future<Output = Work::Output> {
    AT_LEISURE.scope((), work)
}

pub fn is_at_leisure() -> bool {
    AT_LEISURE.try_with(|()| ()).is_ok()
}

/// Returns at once unless the task is at leisure.
pub async fn until_tick(tick: Duration) {
    if is_at_leisure() {
        let since_last = FIRST_TICK.elapsed().as_micros() % tick.as_micros();
        sleep(tick - Duration::from_micros(since_last as u64)).await;
    }
}
