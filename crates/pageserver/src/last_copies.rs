//! Before a server counts as drained, all that it has ingested must be elsewhere too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use silt_wire::protocol::pages::LastCopies;
use tokio::time::{Instant, timeout};

use crate::open_timelines::{OpenTimelines, Resident, SEARCH_PATIENCE, SEARCHES_AT_ONCE};

/// How long a search's outcome is the answer, so that callers see the end of a slow one.
const OUTCOME_KEPT_FOR: Duration = Duration::from_secs(1);

type Search = Shared<BoxFuture<'static, (LastCopies, Instant)>>;

/// Runs one search at a time, which outlives its callers.
#[derive(Default)]
pub(crate) struct LastCopySaver(Mutex<Option<Search>>);

impl LastCopySaver {
    pub async fn save(&self, timelines: &OpenTimelines) -> LastCopies {
        let search = {
            let mut latest = self.0.lock();
            latest.take_if(|it| it.peek().is_some_and(|(_, end)| end.elapsed() > OUTCOME_KEPT_FOR));
            let begin = || {
                let search = search(timelines.all()).boxed().shared();
                timelines.pool().spawn(search.clone());
                search
            };
            latest.get_or_insert_with(begin).clone()
        };
        timeout(SEARCH_PATIENCE, search).await.map_or(LastCopies::Unknown, |(left, _)| left)
    }
}

async fn search(all: Vec<Arc<Resident>>) -> (LastCopies, Instant) {
    let seek = |resident: Arc<Resident>| async move {
        let is_last = resident.may_be_last_copy() && !resident.seek_another_copy().await;
        let name = resident.layers.name();
        is_last.then_some((name.tenant, name.shard))
    };
    let left: Vec<_> =
        stream::iter(all).map(seek).buffer_unordered(SEARCHES_AT_ONCE).collect().await;
    let shards = BTreeSet::from_iter(left.into_iter().flatten());
    (LastCopies::In(Vec::from_iter(shards)), Instant::now())
}
