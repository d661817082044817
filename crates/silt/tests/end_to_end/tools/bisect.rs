//! `silt bisect`.

use serde_json::Value;
use silt_base::Lsn;
use silt_testkit::{Cluster, run};

#[tokio::test]
async fn bisect_finds_the_very_commit_that_broke_a_check() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table stock (n int); insert into stock values (100)").await;
    let good = cluster.lsn("shop/main").await;
    let sell =
        "do $$ begin for i in 1..200 loop update stock set n = n - 1; commit; end loop; end $$";
    session.execute(sell).await;
    let sold_out = cluster.lsn("shop/main").await;
    session.execute("drop table stock").await;
    session.execute("create table later as select generate_series(1, 1000)").await;

    let bisect = async |check: &str, range: &str| {
        run(cluster.command(&format!("bisect shop/main --json {range} --sql")).arg(check)).await
    };
    let found = async |check: &str, range: &str| {
        serde_json::from_str::<Value>(&bisect(check, range).await.success()).unwrap()
    };
    let stock_at = async |lsn: &Value| {
        let lsn: Lsn = lsn.as_str().unwrap().parse().unwrap();
        let url = cluster.silt(&format!("url shop/main --at {lsn}")).await;
        silt_testkit::Session::connect(&url).await.number("select n::int8 from stock").await
    };
    let since = format!("--good {good}");
    let negative = found("select n >= 0 from stock; ", &format!("{since} --bad {sold_out}")).await;
    assert_eq!(stock_at(&negative["last_good"]).await, 0);
    assert_eq!(stock_at(&negative["first_bad"]).await, -1);
    assert!(negative["error"].is_null() && negative["probes"].as_u64() < Some(20), "{negative}");

    let dropped = found("exists (table stock) -- an expression", &since).await;
    assert_eq!(stock_at(&dropped["last_good"]).await, -100);
    assert!(dropped["error"].as_str().unwrap().contains("does not exist"), "{dropped}");

    for (check, complaint) in [
        ("true", "still true"),
        ("select null::bool", "it is not true"),
        ("selct 1", "syntax error"),
        ("select n from stock", "must be type boolean"),
    ] {
        let outcome = bisect(check, &since).await;
        assert!(outcome.code != Some(0) && outcome.stderr.contains(complaint), "{outcome:?}");
    }
}
