//! A tenant has the version of its source, and so has its export.

use futures::future::join_all;
use silt_base::PostgresVersion;
use silt_postgres::{Binaries, Stock};
use silt_testkit::{Cluster, Session, run};
use tokio::process::Command;

use super::{Tenant, major_of};

const COUNT: &str = "select count(*) from orders";
const SETTINGS: [&str; 3] =
    ["fsync=off", "max_prepared_transactions=100", "allow_in_place_tablespaces=on"];

fn stock(version: PostgresVersion) -> Stock {
    Stock::new_in(&std::env::temp_dir(), Binaries::find(version).unwrap()).unwrap()
}

fn url_of(stock: &Stock, role: &str) -> String {
    format!("postgresql:///postgres?user={role}&host={}", stock.root().display())
}

/// It has what differs most: the name of a prepared transaction's file after a wraparound, that of a
/// tablespace's directory, and NOT NULL.
async fn source(version: PostgresVersion) -> Stock {
    let mut source = stock(version);
    run(Command::from(source.command("initdb")).args(["-N", "-Upostgres"])).await.success();
    run(Command::from(source.command("pg_resetwal")).arg("-e3").arg(source.data())).await.success();
    source.start(&SETTINGS).unwrap();
    let session = Session::connect(&url_of(&source, "postgres")).await;
    for statement in [
        "create tablespace aside location ''",
        "create role clerk",
        "create table orders (id int not null) tablespace aside",
        "alter table orders owner to clerk",
        "insert into orders select generate_series(1, 1000)",
        "begin; insert into orders values (0); prepare transaction 'imported'",
    ] {
        session.execute(statement).await;
    }
    source
}

#[tokio::test]
async fn every_version_is_imported_read_in_the_past_and_exported_with_its_prepared_transactions() {
    let cluster = &Cluster::start().await;
    join_all(PostgresVersion::ALL.map(async |version| {
        let (source, tenant) = (source(version).await, Tenant { cluster, version });
        let from = url_of(&source, "postgres");
        cluster.silt(&format!("tenant import v{version} --from {from}")).await;
        let (app, admin) = (tenant.connect("main").await, tenant.connect("main --admin").await);
        assert_eq!((major_of(&app).await, app.number(COUNT).await), (version.major(), 1000));
        admin.execute("commit prepared 'imported'").await;
        let then = cluster.lsn(&format!("v{version}/main")).await;
        app.execute("alter role clerk login; alter table orders add note text").await;
        app.execute("begin; delete from orders where id > 9; prepare transaction 'exported'").await;
        assert_eq!(tenant.connect(&format!("main --at {then}")).await.number(COUNT).await, 1001);

        let mut plain = stock(version);
        let to = plain.data().display().to_string();
        cluster.silt(&format!("tenant export v{version}/main --to {to}")).await;
        plain.start(&SETTINGS).unwrap();
        let exported = Session::connect(&url_of(&plain, "silt_admin")).await;
        assert_eq!(exported.number(COUNT).await, 1001);
        exported.execute("commit prepared 'exported'").await;
        assert_eq!(exported.number(COUNT).await, 10);
    }))
    .await;
}

/// On 17, whose packaged release has the fault with login triggers.
async fn import_after(statements: &str) -> Cluster {
    let (cluster, source) = tokio::join!(Cluster::start(), source(PostgresVersion::V17));
    let from = url_of(&source, "postgres");
    Session::connect(&from).await.execute(statements).await;
    cluster.silt(&format!("tenant import shop --from {from}")).await;
    cluster
}

#[tokio::test]
async fn the_first_moment_of_an_import_that_had_a_login_trigger_can_be_read() {
    let trigger = "create function greet() returns event_trigger language plpgsql as 'begin end';
        create event trigger greet on login execute function greet()";
    let cluster = import_after(trigger).await;
    let first = cluster.lsn("shop/main").await;
    assert_eq!(cluster.connect(&format!("shop/main --at {first}")).await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn an_import_gives_app_no_way_to_the_built_in_roles_that_a_new_tenant_lacks() {
    let cluster =
        import_after("grant pg_maintain, pg_create_subscription, pg_monitor to clerk").await;
    let held = "select * from unnest('{pg_maintain, pg_create_subscription, pg_monitor}'::name[])
        where pg_has_role(unnest, 'usage')";
    assert_eq!(cluster.connect("shop/main").await.rows(held).await, ["pg_monitor"]);
}
