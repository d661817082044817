//! What `app` may do beyond a plain owner's rights, and where that ends.

use silt_testkit::{Cluster, Session, run, until};

use super::on_every_version;

async fn assert_refused(session: &Session, statement: &str, reason: &str) {
    let refusal = session.try_rows(statement).await.expect_err(statement);
    assert!(refusal.contains(reason), "{statement}: {refusal}");
}

#[tokio::test]
async fn app_creates_listed_extensions_and_sets_what_migrations_set() {
    let cluster = Cluster::start().await;
    on_every_version(&cluster, async |tenant| {
        let app = tenant.connect("main").await;
        app.execute(
            "create extension bloom; create extension moddatetime cascade; drop extension bloom;
             create extension pg_stat_statements version '1.9';
             create table users (id int primary key); create table posts (author int references users);
             set session_replication_role = replica; set log_min_duration_statement = '1s';
             insert into posts values (1);
             select set_config(name, 'on', false) from pg_settings
             where name in ('force_parallel_mode', 'debug_parallel_query')",
        )
        .await;
        assert_eq!(app.number("select count(*) from posts").await, 1);
        for statement in [
            "create extension file_fdw",
            "create extension dblink",
            "alter extension pg_stat_statements update",
            "set session_preload_libraries = ''",
        ] {
            assert_refused(&app, statement, "permission denied").await;
        }
        app.execute("create role web login").await;
        let url = cluster.silt(&format!("url v{}/main", tenant.version)).await;
        let web = Session::connect(&url.replace("//app.", "//web.")).await;
        assert_refused(&web, "set session_replication_role = replica", "permission denied").await;
    })
    .await;
}

#[tokio::test]
async fn an_extension_s_script_runs_no_function_of_app_s() {
    let cluster = Cluster::start().await;
    on_every_version(&cluster, async |tenant| {
        let (app, admin) = (tenant.connect("main").await, tenant.connect("main --admin").await);
        app.execute(
            "create function note() returns event_trigger language plpgsql as $$ begin
                if current_user = 'admin' then alter role app superuser; end if; end $$",
        )
        .await;
        admin
            .execute("create event trigger note on ddl_command_end execute function public.note()")
            .await;
        assert_refused(&app, "create extension bloom", "an ordinary role's function").await;
        // Postgres looks up a function that has settings in another way.
        app.execute("alter function note set work_mem = '1MB'").await;
        assert_refused(&app, "create extension bloom", "an ordinary role's function").await;
        app.execute("alter function note security definer; create extension bloom").await;
    })
    .await;
}

/// The script of `earthdistance` parses `'(0)'::cube`, and finds `app`'s type of that name first.
#[tokio::test]
async fn no_listed_extension_s_script_checks_a_domain_of_app_s() {
    let cluster = Cluster::start().await;
    on_every_version(&cluster, async |tenant| {
        let app = tenant.connect("main").await;
        app.execute(
            "create extension cube; create schema own;
             create domain own.reader as int check (pg_read_file('PG_VERSION')::bool);
             create type own.cube as (field own.reader);
             create function own.cube_is_point(own.cube) returns bool return true;
             create function own.cube_dim(own.cube) returns int return 1",
        )
        .await;
        let create = "create extension earthdistance schema own version '1.1'";
        assert_refused(&app, create, "permission denied to create extension").await;
    })
    .await;
}

#[tokio::test]
async fn app_s_logging_parameters_show_it_nothing_of_an_operator_s() {
    let cluster = Cluster::start().await;
    on_every_version(&cluster, async |tenant| {
        let (name, app) = (format!("v{}", tenant.version), tenant.connect("main").await);
        app.execute("alter database app set log_statement = 'all'").await;
        tenant.connect("main --admin").await.execute("select 'hunter2'").await;
        tenant.connect("main").await.execute("select 'mine'").await;
        let logs = format!("logs {name}/main");
        until("an operator reads both", async || {
            let log = cluster.silt(&logs).await;
            log.contains("hunter2") && log.contains("'mine'")
        })
        .await;
        let token = cluster.silt(&format!("token create --tenant {name}")).await;
        let log = run(cluster.command(&logs).env("SILT_TOKEN", token)).await.success();
        assert!(log.contains("'mine'") && !log.contains("hunter2"), "{log}");
    })
    .await;
}

#[tokio::test]
async fn app_is_a_superuser_only_in_forks_made_while_an_operator_allows_it() {
    let cluster = Cluster::start().await;
    on_every_version(&cluster, async |tenant| {
        let name = format!("v{}", tenant.version);
        tenant.fork("before").await;
        let allow = format!("tenant update {name} --fork-superuser true");
        for rights in ["", "--forks-only"] {
            let token = cluster.silt(&format!("token create --tenant {name} {rights}")).await;
            let refusal = run(cluster.command(&allow).env("SILT_TOKEN", token)).await.failure();
            assert!(refusal.contains("operator") || refusal.contains("forks-only"), "{refusal}");
        }
        cluster.silt(&allow).await;
        cluster.silt(&format!("branch create {name}/during --start")).await;
        tenant.connect("during").await.execute("create role service superuser").await;
        cluster.silt(&format!("branch reset {name}/during")).await;
        assert_eq!(tenant.connect("main").await.value("show is_superuser").await, "off");
        cluster.silt(&format!("tenant update {name} --fork-superuser false")).await;
        tenant.fork("after").await;
        for (branch, expected) in [("before", "off"), ("during", "on"), ("after", "off")] {
            let is_superuser = tenant.connect(branch).await.value("show is_superuser").await;
            assert_eq!(is_superuser, expected, "{branch}");
        }
    })
    .await;
}
