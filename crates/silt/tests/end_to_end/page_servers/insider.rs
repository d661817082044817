//! A compute that has been taken over: it holds real credentials, and sends what it likes.

use silt_base::{ErrorKind, Key, Lsn};
use silt_log_client::{Acceptors, WriterOptions};
use silt_testkit::Credentials;
use silt_wire::protocol::pages::{PROFILE_BYTES_MAX, Subject};

use super::support::*;

const OWN: Subject = Subject { lineage: None, shard: 0 };

#[tokio::test(flavor = "multi_thread")]
async fn a_compute_reaches_no_other_tenant_and_no_position_that_is_not_saved() {
    let cluster = without_host_cache().setting("SILT_INGEST_WAIT", "1s").start().await;
    create_table(&cluster.create_tenant("shop").await, 100).await;
    create_table(&cluster.create_tenant("other").await, 100).await;
    let (insider, victim) = (
        Credentials::of_writer(&cluster, "shop").await,
        Credentials::of_writer(&cluster, "other").await,
    );
    let (server, head) = (insider.server(SERVERS[0]), cluster.lsn("shop/main").await);
    silt_testkit::until("the head can be read", async || {
        server.read(OWN, head, vec![Key::MIN], false).await.is_ok()
    })
    .await;

    let theirs = Subject { lineage: Some(victim.lineage.clone()), shard: 0 };
    let (own_id, their_id) = (insider.lineage.timeline.id, victim.lineage.timeline.id);
    let profile = |bytes| vec![1; bytes].into();
    let too_long = profile(PROFILE_BYTES_MAX + 1);
    server.store_profile(OWN, own_id, profile(PROFILE_BYTES_MAX)).await.unwrap();
    let refusals = [
        (server.store_profile(OWN, own_id, too_long).await.err(), ErrorKind::Invalid),
        (server.store_profile(OWN, their_id, profile(1)).await.err(), ErrorKind::Denied),
        (server.load_profile(OWN, their_id).await.err(), ErrorKind::Denied),
        (server.load_profile(theirs.clone(), their_id).await.err(), ErrorKind::Denied),
        (server.read(theirs, head, vec![Key::MIN], false).await.err(), ErrorKind::Denied),
        (server.upload(OWN, head).await.err(), ErrorKind::Denied),
        (server.clean(OWN, Default::default(), false).await.err(), ErrorKind::Denied),
        (server.forget(victim.lineage.tenant, None).await.err(), ErrorKind::Denied),
        (server.read(OWN, Lsn::MAX, vec![Key::MIN], false).await.err(), ErrorKind::Unavailable),
        (server.read(OWN, Lsn::ZERO, vec![Key::MIN], false).await.err(), ErrorKind::NotKept),
        (server.read(OWN, head, vec![Key::MIN; 100_000], false).await.err(), ErrorKind::Invalid),
        (server.scan(OWN, head, Key::MIN..=Key::MAX, u32::MAX).await.err(), ErrorKind::Invalid),
    ];
    for (number, (refusal, kind)) in refusals.into_iter().enumerate() {
        assert_eq!(refusal.map(|error| error.kind()), Some(kind), "call {number}");
    }
    assert_eq!(server.load_profile(OWN, own_id).await.unwrap(), Some(profile(PROFILE_BYTES_MAX)));
    let backwards = server.scan(OWN, head, Key::MAX..=Key::MIN, 10).await;
    assert_eq!(backwards.unwrap().found.pages, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compute_that_keeps_connecting_loses_its_oldest_connections() {
    let cluster = without_host_cache().setting("SILT_INGEST_WAIT", "1m").start().await;
    cluster.create_tenant("shop").await;
    let insider = Credentials::of_writer(&cluster, "shop").await;
    let oldest = insider.server(SERVERS[0]).with_timeout(silt_testkit::PATIENCE);
    oldest.ping().await.unwrap();

    let newer = [(); 16].map(|()| insider.connect_anew(SERVERS[0]));
    let crowd = async {
        for connection in &newer {
            connection.ping().await.unwrap();
        }
    };
    let waiting = oldest.ingest(OWN, Lsn::MAX, silt_testkit::PATIENCE);
    let error = tokio::join!(biased; waiting, crowd).0.unwrap_err();
    assert!(error.to_string().contains("closed"), "{error:?}");
    oldest.ping().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_record_stops_its_own_timeline_and_nothing_else() {
    let cluster = without_host_cache().start().await;
    create_table(&cluster.create_tenant("shop").await, 1000).await;
    create_table(&cluster.create_tenant("other").await, 1000).await;
    cluster.silt("compute stop shop/main").await;
    let insider = Credentials::of_writer(&cluster, "shop").await;

    let log =
        Acceptors::new(&insider.dialer).log(insider.lineage.tenant, &insider.lineage.timeline);
    let (writer, last_good) = log.elect(WriterOptions::default()).await.unwrap();
    let end = writer.append(vec![0x5A; 256].into()).unwrap();
    writer.wait_saved(end).await.unwrap();
    writer.close().await;

    for server in SERVERS {
        let error = insider.server(server).read(OWN, end, vec![Key::MIN], false).await.unwrap_err();
        assert!(!error.is_retryable(), "{error:?}");
        assert!(error.to_string().contains(&format!("past {last_good}")), "{error}");
    }
    cluster.silt(&format!("branch create shop/rescued --from main --at {last_good}")).await;
    set_version(&cluster.connect("shop/rescued").await, 1).await;
    assert_eq!(stored_version(&cluster, "shop/rescued").await, 1);
    assert_eq!(stored_version(&cluster, "other/main").await, 0);
}
