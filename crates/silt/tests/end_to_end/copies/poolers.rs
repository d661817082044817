//! A copy through a pooler, whose connections production shares.

use std::fs;

use silt_testkit::{Cluster, Session, eventually};
use tokio::process::{Child, Command};

use super::Hosted;

/// Fewer connections than a copy has sessions.
const POOL: usize = 3;

/// Starts PgBouncer in transaction mode, and returns the reading role's URL through it.
async fn pooler(source: &Hosted) -> (Child, String) {
    let (root, users) = (source.server.root(), source.server.root().join("users"));
    fs::write(&users, r#""reader" """#).unwrap();
    let settings = format!(
        "[databases]\npostgres = host={0}\n[pgbouncer]\nunix_socket_dir = {0}\nlisten_port = 6432\n\
         auth_type = trust\nauth_file = {1}\npool_mode = transaction\nserver_round_robin = 1\n\
         default_pool_size = {POOL}\n",
        root.display(),
        users.display()
    );
    fs::write(root.join("pooler.ini"), settings).unwrap();
    let mut command = Command::from(source.server.command("/usr/sbin/pgbouncer"));
    let pooler = command.args(["--quiet", "pooler.ini"]).kill_on_drop(true).spawn().unwrap();
    let url = source.url() + "&port=6432";
    eventually("the pooler listens", async || Session::try_connect(&url).await.ok()).await;
    (pooler, url)
}

/// What each of the pool's connections has set or prepared.
async fn states(url: &str) -> Vec<Vec<String>> {
    let (mut held, mut states) = (Vec::new(), Vec::new());
    for _ in 0..POOL {
        let session = Session::connect(url).await;
        session.execute("begin").await;
        let state = "select name from pg_catalog.pg_prepared_statements union all
            select name || '=' || setting from pg_catalog.pg_settings
            where setting <> reset_val and name <> 'application_name'";
        states.push(session.rows(state).await);
        held.push(session);
    }
    for session in held {
        session.execute("commit").await;
    }
    states
}

#[tokio::test]
async fn a_copy_through_a_pooler_masks_every_value_and_leaves_its_connections_as_they_were() {
    let tables = || (0..8).map(|number| format!("keys_{number}"));
    let create = |name| format!("create table {name} as select 'top story'::bytea as secret;");
    let schema = String::from_iter(tables().map(create))
        + "alter database postgres set bytea_output = escape;
           create function one() returns int return 1";
    let (source, cluster) = tokio::join!(Hosted::with(&schema), Cluster::start());
    let ((_pooler, url), rules) = (pooler(&source).await, cluster.dir().join("rules.toml"));
    let rule = |name| format!("[public.{name}]\nsecret = \"hash\"\n");
    fs::write(&rules, String::from_iter(tables().map(rule))).unwrap();

    let before = states(&url).await;
    cluster.silt(&format!("masking draft --from {url}")).await;
    cluster.silt(&format!("tenant import shop --from {url} --masking {}", rules.display())).await;
    assert_eq!(states(&url).await, before);
    let copy = cluster.connect("shop/main").await;
    for table in tables() {
        let masked = format!("select sum(one()) from {table} where secret <> 'top story'");
        assert_eq!(copy.number(&masked).await, 1);
    }
}
