//! Imports over SQL, from a server that gives us no more than a hosted one would.

mod answers;
mod app_role;
mod contents;
mod differences;
mod first_import;
mod loading;
mod masking;
mod originals;
mod parts;
mod poolers;
mod refreshing;
mod roles;

use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, eventually, run};
use tokio::process::Command;

/// A stock Postgres with a role, `reader`, that can only read.
struct Hosted {
    server: Stock,
    superuser: Session,
}

impl Hosted {
    async fn with(schema: &str) -> Self {
        Self::start("UTF8", &[], schema).await
    }

    async fn start(encoding: &str, settings: &[&str], schema: &str) -> Self {
        let mut server = Stock::new().unwrap();
        let mut initdb = Command::from(server.command("initdb"));
        run(initdb.args(["-N", "-Upostgres", "-E", encoding, "--locale=C"])).await.success();
        server.start(&[&["fsync=off"], settings].concat()).unwrap();
        let superuser = Session::connect(&url(&server, "postgres")).await;
        superuser.execute("create role reader login in role pg_read_all_data").await;
        superuser.execute(schema).await;
        Self { server, superuser }
    }

    fn url(&self) -> String {
        url(&self.server, "reader")
    }

    /// The command line that copies it into the tenant `shop`.
    fn import(&self, options: &str) -> String {
        format!("tenant import shop --from {} {options}", self.url())
    }
}

fn url(server: &Stock, role: &str) -> String {
    format!("postgresql:///postgres?user={role}&host={}", server.root().display())
}

/// Waits until a load is in `pg_sleep`. Returns its branch, and a session with another database there.
async fn sleeping_load(cluster: &Cluster) -> (String, Session) {
    let api = cluster.api().await;
    let found = eventually("rows are being loaded", async || {
        let branch = api.all_branches("shop", "import-").await.ok()?.pop()?.name;
        let url = api.url("shop", &branch, Default::default()).await.ok()?.url;
        let url = silt_api::PostgresUrl::parse(&url).unwrap().with_database("postgres");
        let session = Session::try_connect(&url).await.ok()?;
        let sleepers = "select 1 from pg_stat_activity where wait_event = 'PgSleep'";
        session.try_rows(sleepers).await.ok()?.pop().and(Some((branch, session)))
    });
    found.await
}
