//! Before a timeline leaves memory or a server counts as drained, all that was ingested must be
//! elsewhere too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use silt_base::Lsn;
use silt_wire::protocol::pages::LastCopies;
use tokio::time::timeout;

use crate::open_timelines::{OpenTimelines, Resident, SEARCH_PATIENCE, SEARCHES_AT_ONCE};

/// How long a search's outcome is the answer, so that callers see the end of a slow one.
const OUTCOME_KEPT_FOR: Duration = Duration::from_secs(1);
/// How long another copy is relied on once it was found.
const OTHER_COPY_TRUSTED_FOR: Duration = Duration::from_secs(5);

/// What one search found of a timeline's WAL, on the acceptors or in object storage.
#[derive(Clone, Copy)]
pub(crate) struct OtherCopy {
    pub reaches: Lsn,
    pub began: Instant,
    pub ended: Instant,
}

impl OtherCopy {
    /// Whether a timeline that has `ingested` so much may leave. Disks can be lost while it stays
    /// for a use, so a search from before that use does not count.
    pub fn stands_in_for(self, ingested: Lsn, last_used: Option<Instant>) -> bool {
        ingested <= self.reaches
            && self.ended.elapsed() <= OTHER_COPY_TRUSTED_FOR
            && last_used.is_none_or(|used| used <= self.began)
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_does_not_vouch_for_what_an_earlier_read_ingests_after_it() {
        let (read_began, now) = (Instant::now(), Instant::now() + Duration::from_secs(60));
        let found = OtherCopy { reaches: Lsn(100), began: now, ended: now };
        assert!(found.stands_in_for(Lsn(100), Some(read_began)));
        assert!(!found.stands_in_for(Lsn(101), Some(read_began)));
        assert!(!found.stands_in_for(Lsn(101), None));
        assert!(!found.stands_in_for(Lsn(100), Some(now + Duration::from_secs(1))));
    }
}
