//! A compute that has been taken over: it holds real credentials, and sends what it likes.

use std::sync::Arc;

use silt_base::{ComputeId, ErrorKind, Key, Lineage, Lsn, TimelineSpec};
use silt_log_client::{Acceptors, WriterOptions};
use silt_testkit::Cluster;
use silt_wire::protocol::control;
use silt_wire::protocol::pages::{self, Subject};
use silt_wire::{Access, Dialer, Directory, NodeEntry, Principal, Role, Secrets};

use crate::support::*;

const OWN: Subject = Subject { lineage: None, shard: 0 };

/// The credentials of a writer of a tenant's first branch.
struct Insider {
    dialer: Dialer,
    lineage: Arc<Lineage>,
}

impl Insider {
    async fn of(cluster: &Cluster, tenant: &str) -> Self {
        let api = cluster.api().await;
        let directory = Directory::default();
        directory.learn(api.nodes().await.unwrap().into_iter().map(|node| {
            let role = Role::ALL.into_iter().find(|role| role.as_str() == node.role.to_string());
            (node.name, NodeEntry { role: role.unwrap(), address: node.address })
        }));
        let secrets = |role| Secrets::load(&cluster.dir().join("secrets"), role).unwrap();
        let dialer = Dialer::new(directory, &secrets(Role::PageServer), false).unwrap();

        let branch = api.branch(tenant, "main").await.unwrap();
        let tenant = api.tenant(tenant).await.unwrap().id;
        let controller = control::Client::new(&dialer, "controller-1".parse().unwrap());
        let membership = controller.membership(tenant, branch.timeline).await.unwrap();
        let image = cluster.dir().join("objects/images").read_dir().unwrap().next().unwrap();
        let lineage = Arc::new(Lineage {
            tenant,
            shard_count: 1,
            timeline: TimelineSpec { id: branch.timeline, start: branch.forked_at, membership },
            ancestors: Vec::new(),
            image: image.unwrap().file_name().to_str().unwrap().parse().unwrap(),
        });
        let (id, access) = (ComputeId::generate(), Access::Write);
        let compute = Principal::Compute { id, lineage: lineage.clone(), access };
        let token = secrets(Role::Controller).sign(&compute).unwrap();
        Self { dialer: dialer.with_token(token), lineage }
    }

    fn server(&self, name: &str) -> pages::Client {
        pages::Client::new(&self.dialer, name.parse().unwrap())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compute_reaches_no_other_tenant_and_no_position_that_is_not_saved() {
    let cluster = Cluster::builder().setting("SILT_INGEST_WAIT", "1s").start().await;
    create_table(&cluster.create_tenant("shop").await, 100).await;
    create_table(&cluster.create_tenant("other").await, 100).await;
    let (insider, victim) =
        (Insider::of(&cluster, "shop").await, Insider::of(&cluster, "other").await);
    let (server, head) = (insider.server(SERVERS[0]), cluster.lsn("shop/main").await);
    silt_testkit::until("the head can be read", async || {
        server.read(OWN, head, vec![Key::MIN]).await.is_ok()
    })
    .await;

    let theirs = Subject { lineage: Some(victim.lineage.clone()), shard: 0 };
    let refusals = [
        (server.read(theirs, head, vec![Key::MIN]).await.err(), ErrorKind::Denied),
        (server.upload(OWN, head).await.err(), ErrorKind::Denied),
        (server.clean(OWN, Default::default()).await.err(), ErrorKind::Denied),
        (server.forget(victim.lineage.tenant, None).await.err(), ErrorKind::Denied),
        (server.read(OWN, Lsn::MAX, vec![Key::MIN]).await.err(), ErrorKind::Unavailable),
        (server.read(OWN, Lsn::ZERO, vec![Key::MIN]).await.err(), ErrorKind::NotKept),
        (server.read(OWN, head, vec![Key::MIN; 100_000]).await.err(), ErrorKind::Invalid),
        (server.scan(OWN, head, Key::MIN..=Key::MAX, u32::MAX).await.err(), ErrorKind::Invalid),
    ];
    for (number, (refusal, kind)) in refusals.into_iter().enumerate() {
        assert_eq!(refusal.map(|error| error.kind()), Some(kind), "call {number}");
    }
    let backwards = server.scan(OWN, head, Key::MAX..=Key::MIN, 10).await;
    assert_eq!(backwards.unwrap().pages, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_record_stops_its_own_timeline_and_nothing_else() {
    let cluster = Cluster::start().await;
    create_table(&cluster.create_tenant("shop").await, 1000).await;
    create_table(&cluster.create_tenant("other").await, 1000).await;
    cluster.silt("compute stop shop/main").await;
    let insider = Insider::of(&cluster, "shop").await;

    let log =
        Acceptors::new(&insider.dialer).log(insider.lineage.tenant, &insider.lineage.timeline);
    let (writer, last_good) = log.elect(WriterOptions::default()).await.unwrap();
    let end = writer.append(vec![0x5A; 256].into()).unwrap();
    writer.wait_saved(end).await.unwrap();
    writer.close().await;

    for server in SERVERS {
        let error = insider.server(server).read(OWN, end, vec![Key::MIN]).await.unwrap_err();
        assert!(!error.is_retryable(), "{error:?}");
        assert!(error.to_string().contains(&format!("past {last_good}")), "{error}");
    }
    cluster.silt(&format!("branch create shop/rescued --from main --at {last_good}")).await;
    set_version(&cluster.connect("shop/rescued").await, 1).await;
    assert_eq!(stored_version(&cluster, "shop/rescued").await, 1);
    assert_eq!(stored_version(&cluster, "other/main").await, 0);
}
