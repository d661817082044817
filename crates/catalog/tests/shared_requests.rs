//! Commits that share a request to etcd mean what they would mean alone, and reads share none.

use futures::future::join_all;
use silt_catalog::{Catalog, EtcdOptions, TRANSACTION_KEYS_MAX, at_leisure};
use silt_testkit::{Etcd, until};

async fn start() -> ([Etcd; 3], Catalog) {
    let members = Etcd::start_members::<3>();
    let endpoints = members.iter().map(|it| it.url().to_owned()).collect();
    let options = EtcdOptions { endpoints, namespace: "test/".into(), tls: None };
    let catalog = Catalog::etcd(options).await.unwrap();
    until("etcd serves", async || put(&catalog, "ready", 0).await).await;
    (members, catalog)
}

async fn put(catalog: &Catalog, key: &str, value: u8) -> bool {
    let transaction = catalog.begin();
    transaction.put(key.into(), vec![value]);
    transaction.commit().await == Ok(true)
}

async fn value(catalog: &Catalog, key: &str) -> Option<u8> {
    catalog.get(key).await.unwrap().map(|entry| entry.value[0])
}

fn requests(kind: &str) -> u64 {
    let (metrics, name) = (silt_base::metrics::render(), format!("silt_etcd_{kind}_total "));
    metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
}

#[tokio::test]
async fn reads_side_by_side_share_no_request_and_each_gets_its_own_rows() {
    let (_members, catalog) = start().await;
    for number in (0..200).step_by(3) {
        assert!(put(&catalog, &format!("row/{number:03}"), number).await);
    }
    let before = requests("reads");
    let get = async |number| value(&catalog, &format!("row/{number:03}")).await;
    let (rows, range) = tokio::join!(join_all((0..200).map(get)), catalog.range("row/", "", 2));
    assert_eq!(rows, Vec::from_iter((0..200).map(|it| (it % 3 == 0).then_some(it))));
    assert!(range.unwrap().iter().map(|it| &it.key).eq(["row/000", "row/003"]));
    // Only a transaction could carry several, and some releases of etcd crash if that is given up.
    assert!(requests("reads") - before >= 402, "{}", requests("reads") - before);
}

#[tokio::test]
async fn commits_at_leisure_share_requests_and_each_stands_or_falls_alone() {
    let (_members, catalog) = start().await;
    let mut transactions = Vec::new();
    for number in 0..40 {
        let (transaction, read) = (catalog.begin(), format!("read/{number}"));
        assert_eq!(transaction.get(&read).await.unwrap(), None);
        transaction.put(format!("written/{number}"), vec![number]);
        if number % 3 == 0 {
            assert!(put(&catalog, &read, 0).await);
        }
        transactions.push(transaction);
    }
    (1..TRANSACTION_KEYS_MAX).for_each(|it| transactions[1].put(format!("large/{it}"), vec![1]));
    let before = requests("commits");
    let outcomes = at_leisure(join_all(transactions.iter().map(|it| it.commit()))).await;
    assert!(requests("commits") - before <= 10, "{}", requests("commits") - before);
    for (number, outcome) in (0..).zip(outcomes) {
        let stands = number % 3 != 0;
        assert_eq!(outcome, Ok(stands), "{number}");
        assert_eq!(value(&catalog, &format!("written/{number}")).await, stands.then_some(number));
    }
}

#[tokio::test]
async fn of_two_commits_at_one_tick_that_each_change_what_the_other_read_only_one_stands() {
    let (_members, catalog) = start().await;
    let mut transactions = Vec::new();
    for (read, written) in [("a", "b"), ("b", "a")] {
        let transaction = catalog.begin();
        assert_eq!(transaction.get(read).await.unwrap(), None);
        transaction.put(written.into(), vec![1]);
        transactions.push(transaction);
    }
    let outcomes = at_leisure(join_all(transactions.iter().map(|it| it.commit()))).await;
    assert_eq!(outcomes.into_iter().filter(|it| *it.as_ref().unwrap()).count(), 1);
    assert_ne!(value(&catalog, "a").await, value(&catalog, "b").await);
}
