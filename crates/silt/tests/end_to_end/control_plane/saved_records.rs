//! A time shows what a fork of the head would have shown then, including what no commit followed.

use std::time::Duration;

use silt_api::{At, Timestamp};
use silt_base::Lsn;
use silt_testkit::{Cluster, Session};

const PROGRESS: &str = "SELECT pg_replication_origin_progress('feed', false)::text";
const STATE: &str = "SELECT last_value || ' ' || is_called FROM ids";

async fn admin(cluster: &Cluster, branch_and_options: &str) -> Session {
    Session::connect(&cluster.url(&format!("{branch_and_options} --admin")).await).await
}

async fn resolve(cluster: &Cluster, time: Timestamp) -> silt_base::Result<Lsn> {
    cluster.api().await.resolve("shop", "main", Some(At::Time(time))).await
}

#[tokio::test]
async fn a_time_has_the_records_that_no_commit_followed() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let session = admin(&cluster, "shop/main").await;
    session.execute("CREATE SEQUENCE ids; SELECT pg_replication_origin_create('feed')").await;
    let committed = Timestamp::now();
    session.execute("BEGIN; SELECT setval('ids', 7); ROLLBACK").await;
    session.execute("SELECT pg_replication_origin_advance('feed', '0/5000')").await;
    cluster.silt("compute stop shop/main").await;
    let (head, time) = (cluster.lsn("shop/main").await, Timestamp::now());
    admin(&cluster, "shop/main").await.execute("SELECT setval('ids', 8)").await;

    assert_eq!(resolve(&cluster, time).await, Ok(head));
    let view = admin(&cluster, &format!("shop/main --at {time}")).await;
    assert_eq!(view.value(STATE).await, "7 true");
    cluster.silt(&format!("branch create shop/fork --at {time}")).await;
    cluster.silt(&format!("branch restore shop/main --at {time} --keep-as later")).await;
    for branch in ["shop/fork", "shop/main"] {
        let session = admin(&cluster, branch).await;
        assert_eq!(
            [session.value(STATE).await, session.value(PROGRESS).await],
            ["7 true", "0/5000"]
        );
    }

    // A restore that leaves those records behind leaves their time behind too.
    cluster.silt(&format!("branch restore shop/main --at {committed} --keep-as between")).await;
    assert_eq!(admin(&cluster, "shop/main").await.value(STATE).await, "1 false");
    let refusal = resolve(&cluster, time).await.unwrap_err().to_string();
    assert!(refusal.contains("shop/later has it"), "{refusal}");
    assert!(resolve(&cluster, committed).await.is_ok());
}

#[tokio::test]
async fn a_time_at_which_only_one_acceptor_had_a_commit_does_not_show_it() {
    let cluster = Cluster::start_embedded().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("CREATE TABLE orders ()").await;
    cluster.kill_node("acceptor-3").await;
    for _ in 0..3 {
        cluster.pause_node("acceptor-2");
        let note_time = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let time = Timestamp::now();
            tokio::time::sleep(Duration::from_millis(50)).await;
            cluster.resume_node("acceptor-2");
            time
        };
        let insert =
            "INSERT INTO orders DEFAULT VALUES RETURNING pg_current_wal_insert_lsn()::text";
        let (inserted, waiting) = tokio::join!(session.value(insert), note_time);
        let (inserted, saved) = (inserted.parse::<Lsn>().unwrap(), Timestamp::now());
        match resolve(&cluster, waiting).await {
            Ok(found) => assert!(found <= inserted, "shows a commit that was saved later"),
            Err(refusal) => assert!(refusal.to_string().contains("ambiguous"), "{refusal}"),
        }
        assert!(resolve(&cluster, saved).await.unwrap() > inserted);
    }
}

#[tokio::test]
async fn the_command_line_reads_a_time_without_a_zone_in_the_users_and_the_api_refuses_it() {
    let cluster = Cluster::start_embedded().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("CREATE TABLE orders AS SELECT 1 AS id").await;
    let time = Timestamp::now();
    session.execute("DELETE FROM orders").await;
    let on_the_clock = (time - Duration::from_secs(5 * 3600)).to_string().replace('Z', "");

    for line in
        ["url shop/main --at ", "diff shop/main shop/main@", "branch restore shop/main --at "]
    {
        let mut command = cluster.command(&format!("{line}{on_the_clock}"));
        let output = command.env("TZ", "EST5").output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && said.contains(&format!("as {time}")), "{line}: {said}");
    }
    assert_eq!(cluster.connect("shop/main").await.number("SELECT count(*) FROM orders").await, 1);

    let url =
        format!("{}/v1/tenants/shop/branches/main/lsn?at={on_the_clock}", cluster.api_url().await);
    let reply = reqwest::Client::new()
        .get(url)
        .bearer_auth(cluster.secret("operator.token"))
        .send()
        .await
        .unwrap();
    assert_eq!(reply.status(), 400);
    assert!(reply.text().await.unwrap().contains("with a zone"));
}
