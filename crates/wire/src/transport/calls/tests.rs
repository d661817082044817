//! Calls over real sockets, to peers that misbehave.

use serde::{Deserialize, Serialize};

use super::server::{HOARDED_BY_ALL_MAX, HOARDED_BYTES_MAX};
use super::*;
use crate::transport::{Encoding, Stream, channel, frame};

#[derive(Serialize, Deserialize)]
struct Fetch;

impl Call for Fetch {
    const NAME: &str = "fetch";
    const ENCODING: Encoding = Encoding::Compact;
    type Answer = Bytes;
}

const ANSWER_BYTES: usize = 1 << 20;
const CALLS: usize = 4 * HOARDED_BYTES_MAX / ANSWER_BYTES;

/// A caller that has made many calls, and read none of the answers.
async fn hoarder() -> Stream {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let caller = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (mut caller, server) = (Stream::Left(caller), listener.accept().await.unwrap().0);
    let all_running = Arc::new(tokio::sync::Barrier::new(CALLS + 1));
    let barrier = all_running.clone();
    tokio::spawn(serve(
        Stream::Left(server),
        crate::transport::Versions::SUPPORTED.newest,
        move |request| {
            let barrier = barrier.clone();
            request.answer(|Fetch| async move {
                barrier.wait().await;
                Ok(Bytes::from(vec![0; ANSWER_BYTES]))
            });
        },
    ));
    for id in 0..CALLS as u64 {
        frame::write_message(&mut caller, &(id, Fetch::NAME)).await.unwrap();
    }
    all_running.wait().await;
    caller
}

#[tokio::test]
async fn a_failure_that_may_be_one_peer_s_own_is_not_the_answer() {
    use crate::security::ClusterSecrets;
    use crate::{Node, NodeOptions, Role};

    let (secrets, dir) = (ClusterSecrets::generate(&[]).unwrap(), tempfile::tempdir().unwrap());
    let start = |answer: Result<Bytes>| {
        let options = NodeOptions::on_loopback("peer".parse().unwrap(), dir.path().into());
        let node = Node::start(Role::Controller, options, secrets.of(Role::Controller)).unwrap();
        let server = node.clone();
        tokio::spawn(async move {
            let handle = move |incoming: crate::Incoming| {
                let answer = answer.clone();
                serve(incoming.stream, incoming.version, move |request| {
                    request.answer(|Fetch| std::future::ready(answer.clone()))
                })
            };
            server.serve(handle).await
        });
        node
    };
    let ask = async |answers: [Result<Bytes>; 2]| {
        let nodes = answers.map(start);
        let peers = nodes.iter().map(|node| Peer::At(node.address().into())).collect();
        let protocol = Protocol { role: Role::Controller, number: 0 };
        nodes[0].dialer().caller_of_any(peers, protocol).call(&Fetch).await
    };
    let [away, denied] = [Error::unavailable("no catalog"), Error::denied("old secrets")];
    for error in [away.clone(), denied.clone(), Error::internal("a bad disk")] {
        assert_eq!(ask([Err(error), Ok(Bytes::new())]).await, Ok(Bytes::new()));
    }
    assert_eq!(ask([Err(away.clone()), Err(denied)]).await, Err(away));
    assert_eq!(
        ask([Err(Error::not_found("gone")), Ok(Bytes::new())]).await,
        Err(Error::not_found("gone"))
    );
}

#[tokio::test]
async fn callers_that_do_not_read_pin_only_so_much_memory() {
    let mut callers = Vec::new();
    for _ in 0..8 {
        callers.push(hoarder().await);
    }
    let mut answered_in_all = 0;
    for caller in callers {
        let (_sender, mut replies) = channel::<(), (u64, Waits, Result<Bytes>)>(caller);
        let mut answered = 0;
        for _ in 0..CALLS {
            answered += usize::from(replies.receive().await.unwrap().2.is_ok());
        }
        assert!((1..CALLS / 2).contains(&answered), "{answered} of {CALLS}");
        answered_in_all += answered;
    }
    assert!(answered_in_all * ANSWER_BYTES < 3 * HOARDED_BY_ALL_MAX, "{answered_in_all}");
}
