//! Secrets can be replaced while the cluster runs, and the old ones then open nothing.

use std::time::Duration;

use silt_api::{At, RestoreBranch};
use silt_base::ErrorKind;
use silt_testkit::{Cluster, PATIENCE, Session, eventually, postgres_program, run};
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

#[tokio::test]
async fn a_new_password_ends_the_old_ones_sessions_and_leaves_other_branches_alone() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table notes as select 'kept' as note").await;
    cluster.silt("branch create shop/fork").await;
    let past = cluster.url(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    let reader = Session::connect(&past).await;
    let old = [cluster.url("shop/main").await, cluster.url("shop/main --admin").await, past];
    let fork = cluster.url("shop/fork").await;

    cluster.silt("branch rotate-password shop/main").await;
    session.try_rows("select").await.unwrap_err();
    reader.try_rows("select").await.unwrap_err();
    assert_eq!(cluster.connect("shop/main").await.value("table notes").await, "kept");
    for url in old {
        let refusal = Session::try_connect(&url).await.err().unwrap();
        assert!(refusal.contains("password authentication failed"), "{refusal}");
    }
    Session::connect(&fork).await;
}

#[tokio::test]
async fn a_new_password_fences_a_writer_that_no_controller_reaches() {
    let cluster = Cluster::builder().embedded().keeping_frozen_sessions().start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table notes (note text)").await;
    let old = cluster.url("shop/main").await;
    cluster.lose_touch_with_host("compute-1").await;

    cluster.silt("branch rotate-password shop/main").await;
    // The gateway now goes by what it remembers, and nobody tells the host to stop.
    cluster.kill_node("controller-1").await;
    cluster.resume_node("compute-1");
    let has_written = session.try_rows("insert into notes values ('late')").await.is_ok();
    let has_logged_in = Session::try_connect(&old).await.is_ok();
    assert_eq!((has_written, has_logged_in), (false, false));
}

#[tokio::test]
async fn a_rotation_succeeds_only_once_it_has_reached_every_read_only_compute() {
    // So that the gateway does not happen to ask about the password between the steps below.
    let cluster = Cluster::builder().embedded().setting("SILT_REMEMBER_LOGINS_FOR", "1day");
    let cluster = cluster.start().await;
    cluster.create_tenant("shop").await;
    let old = cluster.url(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    let reader = Session::connect(&old).await;
    cluster.lose_touch_with_host("compute-1").await;

    let api = cluster.api().await.retrying_for(Duration::ZERO);
    // The second finds no lease any more.
    for _ in 0..2 {
        let refusal = api.rotate_password("shop", "main").await.unwrap_err();
        assert!(refusal.to_string().contains("may still work on compute-1"), "{refusal}");
    }
    cluster.resume_node("compute-1");
    api.retrying_for(PATIENCE).rotate_password("shop", "main").await.unwrap();
    cluster.kill_node("controller-1").await;
    reader.try_rows("select").await.unwrap_err();
    assert!(Session::try_connect(&old).await.is_err(), "the old password opens the past");
}

#[tokio::test]
async fn whatever_voids_a_read_only_url_succeeds_only_once_it_has_reached_that_compute() {
    let cluster = Cluster::builder().embedded().setting("SILT_REMEMBER_LOGINS_FOR", "1day");
    let cluster = cluster.start().await;
    cluster.create_tenant("shop").await;
    cluster.silt("tenant create closed").await;
    for name in ["deleted", "reset", "restored", "unread"] {
        cluster.silt(&format!("branch create shop/{name}")).await;
    }
    let mut readers = Vec::new();
    for branch in ["shop/deleted", "shop/reset", "shop/restored", "closed/main"] {
        let url = cluster.url(&format!("{branch} --at {}", cluster.lsn(branch).await)).await;
        readers.push((Session::connect(&url).await, url));
    }
    let restore =
        RestoreBranch { at: At::Position(cluster.lsn("shop/restored").await), keep_as: None };
    cluster.lose_touch_with_host("compute-1").await;

    // Each is repeated under its own key, and so after its timeline has been reclaimed.
    let api = cluster.api().await.retrying_for(Duration::from_secs(2));
    let (deleted, reset, restored, closed) = tokio::join!(
        api.delete_branch("shop", "deleted"),
        api.reset_branch("shop", "reset"),
        api.restore_branch("shop", "restored", &restore),
        api.delete_tenant("closed"),
    );
    let (again, rotated) =
        tokio::join!(api.delete_branch("shop", "deleted"), api.rotate_password("shop", "reset"));
    for outcome in [deleted, reset.map(drop), restored.map(drop), closed, again, rotated.map(drop)]
    {
        let refusal = outcome.unwrap_err().to_string();
        assert!(refusal.contains("may still work on compute-1"), "{refusal}");
    }
    let api = api.retrying_for(PATIENCE);
    api.delete_branch("shop", "unread").await.unwrap();

    cluster.resume_node("compute-1");
    for gone in [api.delete_branch("shop", "deleted").await, api.delete_tenant("closed").await] {
        assert_eq!(gone.unwrap_err().kind(), ErrorKind::NotFound);
    }
    api.reset_branch("shop", "reset").await.unwrap();
    api.rotate_password("shop", "restored").await.unwrap();
    cluster.kill_node("controller-1").await;
    for (reader, url) in readers {
        reader.try_rows("select").await.unwrap_err();
        assert!(Session::try_connect(&url).await.is_err(), "{url} still opens");
    }
}

#[tokio::test]
async fn a_rotation_waits_for_no_reader_on_a_host_that_is_declared_off() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await;
    let _reader =
        cluster.connect(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    cluster.kill_node("compute-1").await;
    let api = cluster.api().await.retrying_for(Duration::ZERO);
    let advice = eventually("the refusal names the way out", async || {
        let refusal = api.rotate_password("shop", "main").await.unwrap_err().to_string();
        Some(refusal.split_once("`silt ")?.1.trim_end_matches('`').to_owned())
    });
    cluster.silt(&advice.await).await;
    cluster.silt("branch rotate-password shop/main").await;
}

#[tokio::test]
async fn a_branch_takes_writes_after_each_restart_of_a_rotation() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let (url, secrets) = (cluster.url("shop/main").await, cluster.dir().join("secrets"));
    let bare = url.split('?').next().unwrap();
    let psql = async |authority: &str, sql: &str| {
        let url =
            format!("{bare}?sslmode=verify-full&sslrootcert={}/{authority}", secrets.display());
        run(postgres_program("psql").args(["-qAtc", sql, &url])).await
    };
    psql("authority.pem", "create table restarts (node text)").await.success();
    std::fs::copy(secrets.join("authority.pem"), secrets.join("old.pem")).unwrap();
    let old_token = cluster.secret("operator.token");

    let mut nodes = cluster.api().await.nodes().await.unwrap();
    nodes.sort_by_key(|node| !node.name.as_str().starts_with("controller"));
    let host = bare.rsplit('@').next().unwrap().split(':').next().unwrap();
    for step in [&format!("prepare --host {host}"), "switch", "retire"] {
        cluster.silt(&format!("secrets rotate {} {step}", secrets.display())).await;
        for node in nodes.iter().map(|node| node.name) {
            cluster.silt(&format!("node stop {node}")).await;
            cluster.start_node(node.as_str()).await;
            let insert = format!("insert into restarts values ('{node}')");
            psql("authority.pem", &insert).await.success();
        }
    }
    cluster.silt("compute stop shop/main --kill").await;
    let restarts = psql("authority.pem", "select count(*) from restarts").await.success();
    assert_eq!(restarts, (3 * nodes.len()).to_string());

    assert!(psql("old.pem", "select").await.stderr.contains("certificate verify failed"));
    let mut stale = cluster.command("tenant list");
    stale.env("SILT_URL", cluster.api_urls().await).env("SILT_TOKEN", old_token);
    let refusal = run(stale.env("SILT_CA_FILE", secrets.join("authority.pem"))).await.stderr;
    assert!(refusal.contains("not from this cluster"), "{refusal}");
}

#[tokio::test]
async fn without_a_controller_a_new_password_and_a_missing_branch_get_the_same_answer() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await;
    cluster.silt("branch rotate-password shop/main").await;
    let new = cluster.url("shop/main").await;
    cluster.kill_node("controller-1").await;
    for url in [&new, &new.replace(".main", ".missing")] {
        let refusal = tokio_postgres::connect(url, NoTls).await.err().unwrap();
        assert_eq!(refusal.code(), Some(&SqlState::CANNOT_CONNECT_NOW), "{refusal:?}");
    }
}

#[tokio::test]
async fn only_a_new_signing_key_brings_an_operator_s_token_that_is_not_revoked() {
    let cluster = Cluster::start_embedded().await;
    let rotate = async |steps: &[&str]| {
        for step in steps {
            cluster
                .silt(&format!("secrets rotate {}/secrets {step}", cluster.dir().display()))
                .await;
        }
        cluster.silt("down").await;
        cluster.silt("up --detach").await;
        cluster.secret("operator.token")
    };
    let (api, first) = (cluster.api().await, cluster.secret("operator.token"));
    let is_revoked = async |token: &str| match api.with_token(Some(token)).tokens().await {
        Err(error) if error.to_string().contains("revoked") => true,
        listed => listed.map(|_| false).unwrap(),
    };
    cluster.silt("token revoke 0").await;
    let kept = rotate(&["prepare --host localhost --keep-tokens", "switch", "retire"]).await;
    assert!(is_revoked(&kept).await);

    let second = rotate(&["prepare --host localhost", "switch"]).await;
    assert_eq!([is_revoked(&first).await, is_revoked(&second).await], [true, false]);
    let third = rotate(&["retire", "prepare --host localhost", "switch"]).await;
    assert_eq!([is_revoked(&second).await, is_revoked(&third).await], [false, false]);
    cluster.silt("token revoke 0").await;
    assert_eq!([is_revoked(&second).await, is_revoked(&third).await], [true, true]);
}
