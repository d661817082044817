//! Asks for one timeline's changes once, for all of a host's computes that are waiting.
//!
//! A compute's token reads nothing beyond its own LSN, so each brings a call of its own. Only the one
//! that reaches furthest is made, since its answer serves the rest. So a compute waits for at most two.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_base::Lsn;
use tokio::sync::{Mutex as AsyncMutex, oneshot};
use tokio::time::sleep;

/// How long a call goes on once its compute has ended. Nobody updates its routes from then on.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(5);

/// The calls for one cache, which each give a `T`.
pub struct Listings<T>(Arc<Line<T>>);

struct Line<T> {
    /// Held while a call is under way.
    turn: AsyncMutex<()>,
    /// Invariant: at least as many tasks wait for the turn.
    waiting: Mutex<Vec<Listing<T>>>,
}

struct Listing<T> {
    upto: Lsn,
    call: BoxFuture<'static, T>,
    reply: oneshot::Sender<T>,
}

impl<T> Default for Listings<T> {
    fn default() -> Self {
        Self(Arc::new(Line { turn: AsyncMutex::default(), waiting: Mutex::default() }))
    }
}

impl<T: Send + 'static> Listings<T> {
    /// Makes `call`, which lists the changes up to `upto`, in its turn. Once begun, it outlives this
    /// future. `None` if another that reached as far has ended instead, whether or not with success.
    pub async fn ask(
        &self,
        upto: Lsn,
        call: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (reply, replied) = oneshot::channel();
        self.0.waiting.lock().push(Listing { upto, call: Box::pin(call), reply });
        tokio::spawn(self.0.clone().make_furthest_call());
        replied.await.ok()
    }
}

impl<T> Line<T> {
    async fn make_furthest_call(self: Arc<Self>) {
        let _turn = self.turn.lock().await;
        let Some(Listing { upto, call, mut reply }) = self.take_furthest() else { return };
        let abandoned = async {
            reply.closed().await;
            sleep(ORPHAN_TIMEOUT).await;
        };
        tokio::select! {
            answer = call => drop(reply.send(answer)),
            () = abandoned => {}
        }
        self.waiting.lock().retain(|other| other.upto > upto);
    }

    fn take_furthest(&self) -> Option<Listing<T>> {
        let mut waiting = self.waiting.lock();
        waiting.retain(|it| !it.reply.is_closed());
        waiting.sort_by_key(|it| it.upto);
        waiting.pop()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn computes_share_a_call_that_outlives_the_one_that_made_it() {
        let (listings, ended) = (Listings::default(), Arc::new(Mutex::new(Vec::new())));
        let ask = |upto| {
            let ended = ended.clone();
            listings.ask(Lsn(upto), async move {
                sleep(SECOND).await;
                ended.lock().push(upto);
            })
        };
        assert!(timeout(SECOND / 2, ask(20)).await.is_err());
        let began = Instant::now();
        let waits = [10, 20, 30, 50, 40].map(async |upto| (ask(upto).await, began.elapsed()));
        let (short, long) = (SECOND / 2, 3 * SECOND / 2);
        let expected = [(None, short), (None, short), (None, long), (Some(()), long), (None, long)];
        assert_eq!(join_all(waits).await, expected);
        assert_eq!(*ended.lock(), [20, 50]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_hangs_gives_way_once_its_compute_has_ended() {
        let listings = Listings::default();
        assert!(timeout(SECOND, listings.ask(Lsn(1), std::future::pending())).await.is_err());
        let began = Instant::now();
        assert_eq!(listings.ask(Lsn(2), async {}).await, Some(()));
        assert_eq!(began.elapsed(), ORPHAN_TIMEOUT);
    }
}
