//! Sources that have a role `app` of their own.

use futures::future::join_all;
use silt_testkit::Cluster;

use super::Hosted;

const NOTES: &str = "create table notes as select generate_series(1, 3) id";
const GUARD: &str = "alter role reader bypassrls; alter table notes enable row level security;
    create policy first on notes using (id = 1)";

/// Copies each source, and has `app` find all three notes there.
async fn app_reads_all_notes(schemas: &[String]) {
    let cluster = &Cluster::start().await;
    let rounds = schemas.iter().enumerate().map(async |(round, schema)| {
        let source = Hosted::with(schema).await;
        cluster.silt(&format!("tenant import shop-{round} --from {}", source.url())).await;
        let copy = cluster.connect(&format!("shop-{round}/main")).await;
        assert_eq!(copy.number("select count(*) from notes").await, 3, "{schema}");
    });
    join_all(rounds).await;
}

#[tokio::test]
async fn app_may_own_the_public_schema() {
    let schemas = [
        "drop schema public; create schema public authorization app",
        "alter schema public owner to app",
    ];
    app_reads_all_notes(&schemas.map(|it| format!("create role app; {it}; set role app; {NOTES}")))
        .await;
}

#[tokio::test]
async fn an_app_with_bypassrls_still_sees_every_row() {
    let schema = format!("create role app bypassrls; {NOTES}; {GUARD}; grant all on notes to app");
    app_reads_all_notes(&[schema]).await;
}

#[tokio::test]
async fn an_app_with_noinherit_inherits_nothing() {
    let schema = format!(
        "create role staff; create role app noinherit in role staff, pg_monitor; {NOTES}; {GUARD};
        grant select on notes to public; create policy every on notes to staff using (true);
        create materialized view kept as table notes; alter materialized view kept owner to app;
        refresh materialized view kept; create materialized view later as table notes"
    );
    let (cluster, source) = &tokio::join!(Cluster::start(), Hosted::with(&schema));
    let versions = [("same", silt_postgres::version_under_test().major()), ("newest", 18)];
    let rounds = versions.map(async |(tenant, version)| {
        let from = source.url();
        cluster.silt(&format!("tenant import {tenant} --from {from} --postgres {version}")).await;
        let questions = "select count(*) from notes; select count(*) from kept;
            select pg_has_role('pg_monitor', 'usage'); set role staff; select count(*) from notes";
        let answers = cluster.connect(&format!("{tenant}/main")).await.rows(questions).await;
        assert_eq!(answers, ["1", "1", "f", "3"], "{version}");
    });
    join_all(rounds).await;
}

#[tokio::test]
async fn app_keeps_what_it_had_through_admin() {
    let roles = "create role admin; create role app in role admin";
    let grants = [
        "grant all on notes to admin",
        "create role staff role admin; grant all on notes to staff",
    ];
    app_reads_all_notes(&grants.map(|it| format!("{roles}; {NOTES}; {it}"))).await;
}

/// Has `app` read the materialized view `kept` under the name `notes`.
const SWAP: &str = "alter table notes rename to base; alter table kept rename to notes";

#[tokio::test]
async fn forced_row_security_thins_no_materialized_view_of_a_superuser() {
    let schemas = ["app", "admin"].map(|owner| {
        format!(
            "create role {owner} superuser; set role {owner}; {NOTES}; {GUARD};
            alter table notes force row level security; create materialized view kept as table notes; {SWAP}"
        )
    });
    app_reads_all_notes(&schemas).await;
}
