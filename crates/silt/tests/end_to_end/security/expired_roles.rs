//! `VALID UNTIL` ends a role's logins, as in stock Postgres.

use silt_testkit::{Builder, Cluster, postgres_program, run, until};

#[tokio::test]
async fn an_expired_role_cannot_log_in() {
    refuses_expired_roles(Cluster::builder()).await;
}

#[tokio::test]
async fn an_expired_role_cannot_log_in_through_tls_to_another_machine() {
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "host-seems-remote");
    refuses_expired_roles(builder.arguments("--tls")).await;
}

async fn refuses_expired_roles(builder: Builder) {
    let cluster = builder.start().await;
    cluster.silt("tenant create shop").await;
    let psql =
        async |url: &str, sql: &str| run(postgres_program("psql").args(["-qAtc", sql, url])).await;
    let url_of = async |role: &str, branch: &str| {
        cluster.url(branch).await.replace("//app.", &format!("//{role}."))
    };
    let assert_refused = async |role: &str, url: &str| {
        let refusal = psql(url, "select").await.failure();
        let expected = format!("FATAL:  password authentication failed for user \"{role}\"");
        assert!(refusal.contains(&expected), "{refusal}");
    };
    let (app, admin) = (cluster.url("shop/main").await, cluster.url("shop/main --admin").await);
    let roles = "create role past login valid until '2001-01-01';
        create role never login valid until '-infinity';
        create role future login valid until '2999-01-01';
        create role forever login valid until 'infinity';
        create role undated login";
    psql(&app, roles).await.success();
    cluster.silt("branch create shop/fork").await;
    let past = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    for branch in ["shop/main", "shop/fork", &past] {
        for role in ["past", "never"] {
            assert_refused(role, &url_of(role, branch).await).await;
        }
        for role in ["future", "forever", "undated"] {
            assert_eq!(psql(&url_of(role, branch).await, "select user").await.success(), role);
        }
    }

    // The date passes with no change to the role. An operator still gets in, even to a new compute.
    let soon = "do $$ begin
        execute format('alter role app valid until %L', now() + '2 s');
        alter role admin valid until '2001-01-01'; end $$";
    psql(&admin, soon).await.success();
    until("the role has expired", async || psql(&app, "select").await.code != Some(0)).await;
    assert_refused("app", &app).await;
    cluster.silt("compute stop shop/main").await;
    assert_refused("app", &app).await;
    psql(&admin, "alter role app valid until 'infinity'").await.success();
    psql(&app, "select").await.success();
}
