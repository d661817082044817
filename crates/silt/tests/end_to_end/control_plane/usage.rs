//! Tenants' usage by the hour.

use std::time::Instant;

use silt_api::{CreateTenant, UsageQuery};
use silt_base::ErrorKind::Denied;
use silt_testkit::{Cluster, eventually, files_under, until};

use super::{Shop, assert_fails};

/// The compute time, WAL bytes and forks of all hours, since a test may span two. It waits until
/// they reach `least`, since a node that seems down on a busy machine is not asked.
async fn totals(shop: &Shop, least: (u64, u64)) -> (u64, (u64, u64)) {
    eventually("the usage is collected", async || {
        shop.api.collect_usage().await.unwrap();
        let hours = shop.api.usage("shop", &UsageQuery::default()).await.unwrap().hours;
        let (micros, wal, forks) = hours.iter().fold((0, 0, 0), |(micros, wal, forks), hour| {
            (micros + hour.compute_micros, wal + hour.wal_bytes, forks + hour.forks)
        });
        (wal >= least.0 && forks >= least.1).then_some((micros, (wal, forks)))
    })
    .await
}

#[tokio::test]
async fn usage_counts_once_across_restarts_and_goes_with_its_tenant() {
    let began = Instant::now();
    // A fork is not counted if etcd's answer to its commit is late.
    let shop = Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await;
    let start = shop.api.branch("shop", "main").await.unwrap().forked_at;
    let written = shop.write("main", 1).await;
    shop.api.create_tenant(&CreateTenant::named("idle")).await.unwrap();
    shop.fork("unused", "main", None).await.unwrap();
    assert!(totals(&shop, (written.since(start), 1)).await.0 > 0, "a running compute counts");

    shop.cluster.silt("compute stop shop/main").await;
    let fork = shop.fork("used", "main", None).await.unwrap();
    shop.write("used", 2).await;
    shop.cluster.silt("compute stop shop/used").await;
    let wal = shop.cluster.lsn("shop/main").await.since(start)
        + shop.cluster.lsn("shop/used").await.since(fork.forked_at);
    shop.cluster.silt("branch upload shop/main").await;
    let (micros, counts) = totals(&shop, (wal, 2)).await;
    assert!(micros < 2 * began.elapsed().as_micros() as u64);
    assert_eq!(counts, (wal, 2));
    let hours = shop.api.usage("shop", &UsageQuery::default()).await.unwrap().hours;
    assert!(hours.last().unwrap().stored_bytes > Some(0));

    for node in ["compute-1", "controller-1"] {
        shop.cluster.kill_node(node).await;
        shop.cluster.start_node(node).await;
    }
    shop.fork("later", "main", None).await.unwrap();
    assert_eq!(totals(&shop, (wal, 3)).await.1, (wal, 3));
    assert!(shop.cluster.silt("usage shop").await.contains("total"));
    assert!(shop.cluster.silt("usage idle --collect").await.contains("Nothing is recorded"));

    let all = UsageQuery::default();
    let own = shop.api.with_token(Some(&shop.token("").await));
    own.usage("shop", &all).await.unwrap();
    assert_fails(own.usage("idle", &all).await, Denied, "another tenant");
    assert_fails(own.collect_usage().await, Denied, "operator");
    let forks_only = shop.api.with_token(Some(&shop.token("--forks-only").await));
    assert_fails(forks_only.usage("shop", &all).await, Denied, "forks-only");

    let ledgers = || files_under(&shop.cluster.dir().join("objects/usage/tenants"));
    assert!(!ledgers().is_empty());
    shop.cluster.silt("tenant delete shop --purge").await;
    until("its usage is gone", async || ledgers().is_empty()).await;
}
