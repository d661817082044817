//! Tenants of every major version of Postgres, side by side in one cluster.

mod choice;
mod differences;
mod owners;
mod transfers;

use futures::future::join_all;
use silt_base::PostgresVersion;
use silt_testkit::{Cluster, Session};

/// A tenant that is named like `v18`.
struct Tenant<'a> {
    cluster: &'a Cluster,
    version: PostgresVersion,
}

impl Tenant<'_> {
    /// `branch` may have the options of `silt url`.
    async fn connect(&self, branch: &str) -> Session {
        self.cluster.connect(&format!("v{}/{branch}", self.version)).await
    }

    async fn fork(&self, name: &str) {
        self.cluster.silt(&format!("branch create v{}/{name}", self.version)).await;
    }

    async fn kill_main(&self) {
        self.cluster.silt(&format!("compute stop v{}/main --kill", self.version)).await;
    }
}

/// Makes a tenant of each version, and runs `test` on all at once.
async fn on_every_version<T>(cluster: &Cluster, test: impl AsyncFn(Tenant) -> T) -> Vec<T> {
    join_all(PostgresVersion::ALL.map(async |version| {
        cluster.silt(&format!("tenant create v{version} --postgres {version} --shards 2")).await;
        test(Tenant { cluster, version }).await
    }))
    .await
}

async fn major_of(session: &Session) -> u32 {
    session.number("select current_setting('server_version_num')::int / 10000").await as u32
}
