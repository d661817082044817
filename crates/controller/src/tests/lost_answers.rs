//! A controller whose connection to a host fails, or falls silent, while the host is well.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_api::FIRST_BRANCH;
use silt_base::{ComputeId, Error};
use silt_wire::protocol::compute::{self, ComputeInfo};
use silt_wire::protocol::control::Heartbeat;
use silt_wire::transport::Encoding;
use silt_wire::transport::calls::{self, Call, Request};
use silt_wire::{Incoming, Node, NodeOptions, Role};
use tempfile::TempDir;

use super::fixture::{Fixture, START, heartbeat, name};
use crate::branches::{BranchPath, Occasion};
use crate::rows::{Announcement, RequestId, Timeline};

#[derive(Serialize, Deserialize)]
struct AdmitClients {
    id: ComputeId,
}

impl Call for AdmitClients {
    const NAME: &str = "admit_clients";
    const ENCODING: Encoding = Encoding::Tagged;
    type Answer = ComputeInfo;
}

#[derive(Serialize, Deserialize)]
struct CancelStart {
    id: ComputeId,
}

impl Call for CancelStart {
    const NAME: &str = "cancel_start";
    const ENCODING: Encoding = Encoding::Tagged;
    type Answer = Option<ComputeInfo>;
}

/// At first it does not know the compute. The start then works, but its caller sees a failure.
fn answer(request: Request<'_>) {
    let running = ComputeInfo {
        has_unlogged_data: false,
        stop_stalled_for: None,
        pid: 1,
        dir: "compute".into(),
        started_at: START,
        floor: START,
        scratch_bytes: 0,
        pages_fetched: 0,
        pages_refetched: 0,
        is_fork: false,
        idle_for: Duration::ZERO,
        timing: Box::default(),
    };
    match request.name() {
        AdmitClients::NAME => request.answer(|_: AdmitClients| ready(Err(Error::not_found("no")))),
        CancelStart::NAME => request.answer(|_: CancelStart| ready(Ok(Some(running)))),
        _ => request.refuse_as_unknown(),
    }
}

struct Host {
    heartbeat: Heartbeat,
    connections: Arc<AtomicUsize>,
    calls: Arc<Mutex<BTreeSet<String>>>,
    _dir: TempDir,
}

impl Host {
    fn join(fixture: &Fixture) -> Self {
        let dir = TempDir::new().unwrap();
        let place = NodeOptions::on_loopback(name("host"), dir.path().into());
        let node = Node::start(Role::Compute, place, fixture.secrets.of(Role::Compute)).unwrap();
        let heartbeat =
            Heartbeat { address: node.address().into(), ..heartbeat(Role::Compute, "host") };
        fixture.controller.nodes.hear(&heartbeat).unwrap();
        let host =
            Self { heartbeat, connections: Arc::default(), calls: Arc::default(), _dir: dir };
        let (connections, names) = (host.connections.clone(), host.calls.clone());
        let handle = move |incoming: Incoming| {
            connections.fetch_add((incoming.protocol == compute::PROTOCOL).into(), SeqCst);
            let names = names.clone();
            calls::serve(incoming.stream, incoming.version, move |request| {
                names.lock().insert(request.name().into());
                answer(request);
            })
        };
        tokio::spawn(async move { node.serve(handle).await });
        host
    }
}

#[tokio::test]
async fn a_start_whose_answer_is_lost_kills_no_compute_that_has_started() {
    let fixture = Fixture::with_a_compute().await;
    fixture.put(&Timeline { announcement: Some(Announcement::Made), ..fixture.main.clone() }).await;
    let host = Host::join(&fixture);
    let path = BranchPath { tenant: &fixture.tenant, name: FIRST_BRANCH };
    let woken = fixture.controller.waker.wake(path, Occasion::Start(RequestId::new(2))).await;
    let calls = host.calls.lock().clone();
    assert!(calls.contains("start") && !calls.contains("stop"), "{calls:?}");
    assert_eq!(woken.unwrap().0.id, ComputeId(1));
    assert!(fixture.has_lease().await);
}

#[tokio::test]
async fn a_host_that_is_back_from_silence_is_called_on_a_new_connection() {
    let fixture = Fixture::with_a_compute().await;
    let (host, controller) = (Host::join(&fixture), &fixture.controller);
    let writer = controller.computes.writer(fixture.main.id).await.unwrap().unwrap();
    for (silence, connections) in [(0, 1), (1, 1), (6, 2), (1, 2)] {
        controller.nodes.roster().tick(Duration::from_secs(silence));
        controller.nodes.hear(&host.heartbeat).unwrap();
        controller.computes.host(&writer).cancel_start(writer.id).await.unwrap();
        assert_eq!(host.connections.load(SeqCst), connections, "after {silence} s");
    }
}
