//! After a copy, an import of files or `silt tenant sanitize`, each role sees the rows that it saw.

use futures::future::join_all;
use silt_testkit::{Cluster, Session};

use super::Hosted;

/// The role that logs in, its query, and the answer.
type Question = (&'static str, &'static str, &'static str);

const DENIED: &str = "denied";
const COUNT: &str = "select count(*) from notes";
/// Each role may read one of the three rows.
const NOTES: &str = "create role clerk login; create role web login;
    create table notes as select unnest('{admin,app,web}'::text[]) who;
    alter table notes owner to clerk, enable row level security;
    create policy own on notes using (who = current_user); grant select on notes to public;";
const FORCE: &str = "alter table notes force row level security;";
const WHO: &str = "create function who() returns text security definer language sql as 'select current_user::text';";

async fn ask(url_of: impl Fn(&str) -> String, place: &str, questions: &[Question]) {
    for (role, query, wanted) in questions {
        let answer = match Session::connect(&url_of(role)).await.try_rows(query).await {
            Ok(rows) => rows.join(","),
            Err(why) if why.contains("permission denied") => DENIED.into(),
            Err(why) => why,
        };
        assert_eq!(answer, *wanted, "{place}, as {role}: {query}");
    }
}

async fn ask_tenant(cluster: &Cluster, tenant: &str, questions: &[Question]) {
    let url = cluster.url(&format!("{tenant}/main")).await;
    ask(|role| url.replacen("//app.", &format!("//{role}."), 1), tenant, questions).await;
    let later = "select count(*) from pg_roles where rolsuper and oid >= 12000";
    assert_eq!(Session::connect(&url).await.number(later).await, 0, "{tenant}");
}

/// Asks the source, an import of its files, a copy, and a copy in the newest version.
async fn assert_answers(schema: &[&str], questions: &[Question]) -> Cluster {
    let schema = schema.concat();
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(&schema));
    let from = super::url(&source.server, "postgres");
    let ways = [("files", ""), ("copy", "--logical"), ("newest", "--postgres 18")];
    join_all(ways.map(async |(tenant, options)| {
        cluster.silt(&format!("tenant import {tenant} --from {from} {options}")).await;
        ask_tenant(&cluster, tenant, questions).await;
    }))
    .await;
    ask(|role| super::url(&source.server, role), "the source", questions).await;
    cluster
}

#[tokio::test]
async fn superusers_keep_their_names_and_pass_every_policy() {
    let schema = "create role admin superuser login; create role dba superuser login role web;
        create role silt_admin; create table odd (); alter table odd owner to silt_admin;
        create policy never on notes as restrictive to admin, postgres using (false);
        alter function who owner to admin;
        create view every as table notes; alter view every owner to dba;
        create view first as table notes; create materialized view kept as table notes;
        create view webs as table notes; alter view webs owner to web;
        create function tally() returns int8 security definer set row_security = off language sql
            as 'select count(*) from notes';
        create table teams as table notes; alter table teams enable row level security, force row level security;
        create function is_last(text) returns bool security definer language sql as 'select $1 = max(who) from teams';
        create policy visible on teams using (is_last(who));
        create function add() returns int security definer language sql as 'insert into notes values (1) returning 1';
        alter function add owner to dba; grant select on every, first, kept, teams to public";
    let questions = [
        ("web", "select who(), tally()", "admin|3"),
        ("web", "select count(*) from every, first, kept", "27"),
        ("web", "table notes union all table webs union all table teams", "web,web,web"),
        ("web", "begin; select add()", "1"),
        ("admin", "select current_user, count(*) from notes", "admin|3"),
        ("dba", COUNT, "3"),
        ("postgres", "begin; alter table notes add more int; select count(*) from notes", "3"),
    ];
    let cluster = assert_answers(&[NOTES, FORCE, WHO, schema], &questions).await;
    for tenant in ["files", "copy"] {
        let operator = cluster.connect(&format!("{tenant}/main --admin")).await;
        let names = "select current_user, current_setting('is_superuser'), tableowner
            from pg_tables where tablename = 'odd'";
        assert_eq!(operator.value(names).await, "silt_admin|on|former_admin");
        let url =
            cluster.url(&format!("{tenant}/main")).await.replacen("//app.", "//silt_admin.", 1);
        assert!(
            Session::try_connect(&url).await.is_err_and(|it| it.contains("authentication failed"))
        );
    }
}

#[tokio::test]
async fn an_ordinary_admin_and_app_keep_their_members_and_their_limits() {
    let schema = "create role admin login role web; create role app login; create role jobs login in role app;
        create role service bypassrls; create role staff login in role service; create role other login;
        create table pay as select 7; alter table pay owner to other;
        create policy of_admins on notes using (who = 'admin' and pg_has_role('admin', 'member'));
        create policy of_others on notes using (pg_has_role('other', 'member'));
        create policy of_app on notes to app using (who = 'app');
        create view mine as table notes; alter view mine owner to admin;
        create view every as table notes; alter view every owner to service;
        create view few as table notes; alter view few owner to staff;
        create view wages as table pay; alter function who owner to admin;
        create materialized view kept as table notes; alter materialized view kept owner to jobs;
        refresh materialized view kept; grant select on mine, every, few, wages, kept to public";
    let questions = [
        ("web", "select who(), * from notes", "admin|admin,admin|web"),
        ("admin", "select current_user, * from mine", "admin|admin"),
        ("app", "table notes union all table kept", "app,app"),
        ("jobs", "table notes", "app"),
        ("app", "table pay", DENIED),
        ("app", "table wages", "7"),
        ("staff", "select count(*) from every", "3"),
        ("staff", "select count(*) from few", "0"),
    ];
    assert_answers(&[NOTES, WHO, schema], &questions).await;
}

#[tokio::test]
async fn an_app_that_was_a_superuser_passes_row_security_and_its_members_do_not() {
    let schema = "create role app superuser login role web; create role api login in role postgres;
        create table own as table notes; alter table own enable row level security, force row level security;
        create policy first on own to postgres using (who = 'admin'); set role app;
        create view every as table notes union all table own; create materialized view kept as table every";
    let questions = [
        ("app", COUNT, "3"),
        ("app", "begin; delete from notes returning 1", "1,1,1"),
        ("web", COUNT, "1"),
        ("web", "select count(*) from every, kept", "36"),
        ("api", "table notes union all table own", "admin"),
    ];
    assert_answers(&[NOTES, schema], &questions).await;
}

#[tokio::test]
async fn an_app_with_bypassrls_keeps_it_and_gains_nothing() {
    let schema = "create role app login bypassrls; create view every as table notes; alter view every owner to app";
    let questions = [
        ("app", COUNT, "3"),
        ("app", "select count(*) from every", "3"),
        ("app", "delete from notes", DENIED),
    ];
    assert_answers(&[NOTES, FORCE, schema], &questions).await;
}

#[tokio::test]
async fn a_member_that_does_not_inherit_from_a_superuser_joins_no_role_through_it() {
    let schema = "create role alice login noinherit in role postgres;
        create policy of_clerks on notes using (pg_has_role('clerk', 'member'))";
    let questions = [
        ("alice", COUNT, "0"),
        ("alice", "set role postgres; select count(*) from notes", "3"),
        ("clerk", COUNT, "3"),
    ];
    assert_answers(&[NOTES, schema], &questions).await;
}

#[tokio::test]
async fn sanitizing_changes_no_roles_rows() {
    let schema = "grant app to web; create table pay as select 7; alter table pay owner to clerk;
        create view every as table notes; create view wages as table pay; grant select on every, wages to public;
        create role dba superuser; set role dba; create extension hstore;
        create function tally() returns text security definer language sql
            as 'select current_user || count(*) from public.notes'";
    let questions = [
        ("app", "select who(), tally(), count(*) from every, wages", "admin|dba3|3"),
        ("app", "table notes", "app"),
        ("web", "table notes", "web"),
        ("app", "table pay", DENIED),
    ];
    let cluster = &Cluster::start().await;
    join_all([15, 18].map(async |version| {
        let tenant = &format!("v{version}");
        cluster.silt(&format!("tenant create {tenant} --postgres {version}")).await;
        let operator = format!("{tenant}/main --admin");
        cluster.connect(&operator).await.execute(&[NOTES, WHO, schema].concat()).await;
        let url = cluster.url(&operator).await;
        cluster.silt(&format!("tenant sanitize {tenant}")).await;
        ask_tenant(cluster, tenant, &questions).await;

        // The operator's URL still works, and what it makes later goes to the same role.
        let operator = Session::connect(&url).await;
        operator.execute("create table later ()").await;
        cluster.silt(&format!("tenant sanitize {tenant}")).await;
        let owners = "select relowner::regrole, extowner::regrole from pg_class, pg_extension
            where (relname, extname) = ('later', 'hstore')";
        assert_eq!(operator.value(owners).await, "admin|silt_admin");
    }))
    .await;
}

/// Postgres does not read back every name that it prints.
#[tokio::test]
async fn no_object_is_refused_for_its_name() {
    let schema = r#"create role app login; create table own (); alter table own owner to app;
        create procedure twin(a int, out b int) language sql as 'select 1';
        create procedure twin(a int, b int) language sql as 'select 2';
        create function pair(int, int) returns int return 3;
        create procedure pair(a int, out b int) language sql as 'select 4';
        create function apps(int, int) returns int return 5;
        create procedure apps(a int, out b int) language sql as 'select 6';
        revoke all on function apps(in int, in int) from public; alter function apps(in int, in int) owner to app;
        create aggregate tally(*) (sfunc = int8inc, stype = int8, initcond = 0);
        create operator !! (rightarg = int, function = int4um);
        create type "%s; --" as range (subtype = int)"#;
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let from = super::url(&source.server, "postgres");
    cluster.silt(&format!("tenant import shop --from {from}")).await;
    let owners =
        "select distinct proowner::regrole from pg_proc where proname ~ '^(twin|pair|tally)$'";
    ask_tenant(
        &cluster,
        "shop",
        &[("postgres", owners, "postgres"), ("postgres", "select apps(0, 0)", "5")],
    )
    .await;
}
