//! Sends the requests that are made together as one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::Result;
use tokio::sync::oneshot;

use super::member::unavailable;
use crate::leisure::is_at_leisure;

/// Long enough for all the tasks that one tick or one reply has woken.
const WAIT_FOR_COMPANY: Duration = Duration::from_millis(5);

/// One part of a request to etcd.
pub trait Part: Send + Sized + 'static {
    type Reply: Send;
    type Client: Clone + Send + 'static;

    /// Whether it has the same effect and reply beside `others` as it has alone.
    fn may_join(&self, others: &[Self]) -> bool;

    /// Gives a reply for each, in their order.
    fn send(
        client: Self::Client,
        parts: Vec<Self>,
    ) -> impl Future<Output = Result<Vec<Self::Reply>>> + Send;
}

type Asker<P> = oneshot::Sender<Result<<P as Part>::Reply>>;

struct Batch<P: Part> {
    identity: Arc<()>,
    parts: Vec<P>,
    askers: Vec<Asker<P>>,
}

/// The batches that have not been sent yet.
pub struct Batches<P: Part> {
    client: P::Client,
    open: Mutex<Vec<Batch<P>>>,
}

impl<P: Part> Batches<P> {
    pub fn new(client: P::Client) -> Self {
        Self { client, open: Mutex::default() }
    }

    /// A task that is not at leisure waits only for its own parts that run side by side.
    pub async fn ask(&self, part: P) -> Result<P::Reply> {
        let (asker, reply) = oneshot::channel();
        let identity = self.join(part, asker);
        match is_at_leisure() {
            true => tokio::time::sleep(WAIT_FOR_COMPANY).await,
            false => tokio::task::yield_now().await,
        }
        let own = |batch: &mut Batch<P>| Arc::ptr_eq(&batch.identity, &identity);
        let unsent = self.open.lock().extract_if(.., own).next();
        if let Some(batch) = unsent {
            // In a task of its own, since others count on it even if this caller gives up.
            tokio::spawn(batch.send(self.client.clone()));
        }
        reply.await.map_err(unavailable)?
    }

    fn join(&self, part: P, asker: Asker<P>) -> Arc<()> {
        let mut open = self.open.lock();
        // A commit that was given up must not leave with the next one, which may be much later.
        open.retain(|batch| !batch.askers.iter().all(Asker::<P>::is_closed));
        let place =
            open.iter().position(|batch| part.may_join(&batch.parts)).unwrap_or_else(|| {
                open.push(Batch {
                    identity: Arc::default(),
                    parts: Vec::new(),
                    askers: Vec::new(),
                });
                open.len() - 1
            });
        open[place].parts.push(part);
        open[place].askers.push(asker);
        open[place].identity.clone()
    }
}

impl<P: Part> Batch<P> {
    async fn send(mut self, client: P::Client) {
        let all_gone = futures::future::join_all(self.askers.iter_mut().map(Asker::<P>::closed));
        let replies = tokio::select! {
            replies = P::send(client, self.parts) => replies,
            _ = all_gone => return,
        };
        match replies {
            Ok(replies) => {
                self.askers.into_iter().zip(replies).for_each(|(to, it)| drop(to.send(Ok(it))));
            }
            Err(error) => self.askers.into_iter().for_each(|to| drop(to.send(Err(error.clone())))),
        }
    }
}
