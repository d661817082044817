//! Calls that only wait, beside one that could be answered at once.

use std::time::Duration;

use silt_base::Result;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::*;
use crate::Principal;
use crate::transport::calls::connections::ABANDONED_CALLS_MAX;
use crate::transport::calls::server::RUNNING_CALLS_MAX;

const PATIENCE: Duration = Duration::from_secs(30);

#[allow(dead_code, reason = "not all that `service!` makes is used here")]
mod protocol {
    crate::service! {
        super::ANY_PROTOCOL;

        fn wait() -> ();
        fn ping() -> ();
    }
}

#[derive(Default)]
struct Node {
    begun: watch::Sender<usize>,
    release: CancellationToken,
    connections: TaskTracker,
}

impl protocol::Service for Node {
    async fn wait(&self, _: &Principal) -> Result<()> {
        self.begun.send_modify(|count| *count += 1);
        self.release.cancelled().await;
        Ok(())
    }

    async fn ping(&self, _: &Principal) -> Result<()> {
        Ok(())
    }
}

async fn start() -> (Arc<Node>, protocol::Client) {
    let node = Arc::<Node>::default();
    let served = node.clone();
    let serve = move |it| served.connections.track_future(protocol::serve(it, served.clone()));
    let server = Server::start(Versions::SUPPORTED, serve).await;
    (node, protocol::Client::new(&server.dialer(Versions::SUPPORTED), server.name))
}

/// Returns once all are running. Dropping the set gives them up.
async fn begin_waits(node: &Node, client: &protocol::Client, count: usize) -> JoinSet<Result<()>> {
    let wait = |client: protocol::Client| async move { client.wait().await };
    let waits = JoinSet::from_iter(std::iter::repeat_n(client.clone(), count).map(wait));
    let mut begun = node.begun.subscribe();
    assert!(timeout(PATIENCE, begun.wait_for(|&it| it == count)).await.is_ok(), "some are queued");
    node.begun.send_replace(0);
    waits
}

#[tokio::test]
async fn calls_that_wait_keep_no_other_from_running_even_once_they_are_given_up() {
    let (node, client) = start().await;
    begin_waits(&node, &client, RUNNING_CALLS_MAX).await.shutdown().await;
    let waits = begin_waits(&node, &client, 2 * RUNNING_CALLS_MAX).await;
    client.ping().await.unwrap();
    assert_eq!(node.connections.len(), 4);

    node.release.cancel();
    assert!(waits.join_all().await.iter().all(Result::is_ok));
    let shrinks = async {
        while node.connections.len() > 1 {
            client.ping().await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(PATIENCE, shrinks).await.expect("idle connections stay open");
}

#[tokio::test]
async fn a_stuck_peer_is_not_made_to_run_ever_more_calls() {
    let (node, client) = start().await;
    begin_waits(&node, &client, ABANDONED_CALLS_MAX).await.shutdown().await;
    client.with_timeout(Duration::from_millis(200)).ping().await.unwrap_err();
    node.release.cancel();
    client.ping().await.unwrap();
}
