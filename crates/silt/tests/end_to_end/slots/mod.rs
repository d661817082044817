//! Logical replication out of a branch.

mod consumers;
mod held_wal;
mod restarts;
mod rights;

use futures::future::join_all;
use silt_base::PostgresVersion;
use silt_testkit::{Cluster, Session};

/// A tenant whose `main` has logical replication.
struct Source<'a> {
    cluster: &'a Cluster,
    tenant: String,
    version: PostgresVersion,
}

impl<'a> Source<'a> {
    /// It has the table `orders`.
    async fn create(cluster: &'a Cluster, version: PostgresVersion) -> Self {
        let source = Self { cluster, tenant: format!("shop{version}"), version };
        cluster
            .silt(&format!("tenant create {} --postgres {version} --shards 2", source.tenant))
            .await;
        source.execute("create table orders (id int primary key)").await;
        source.switch("main", true).await;
        source
    }

    async fn switch(&self, branch: &str, is_on: bool) {
        let update =
            format!("branch update {}/{branch} --logical-replication {is_on}", self.tenant);
        self.cluster.silt(&update).await;
    }

    fn main(&self) -> String {
        format!("{}/main", self.tenant)
    }

    async fn connect(&self) -> Session {
        self.cluster.connect(&self.main()).await
    }

    async fn admin(&self) -> Session {
        self.cluster.connect(&format!("{} --admin", self.main())).await
    }

    async fn execute(&self, sql: &str) {
        self.connect().await.execute(sql).await;
    }

    async fn stop(&self) {
        self.cluster.silt(&format!("compute stop {}", self.main())).await;
    }

    async fn kill(&self) {
        self.cluster.silt(&format!("compute stop {} --kill", self.main())).await;
    }

    async fn create_slot(&self, name: &str) {
        self.execute(&format!(
            "select pg_create_logical_replication_slot('{name}', 'test_decoding')"
        ))
        .await;
    }

    async fn drop_slot(&self, name: &str) {
        self.execute(&format!("select pg_drop_replication_slot('{name}')")).await;
    }

    /// Logs the running transactions, at which a slot can restart, and saves all slots.
    async fn checkpoint(&self) {
        self.admin().await.execute("checkpoint").await;
    }

    /// Consumes the slot's changes, and returns the rows that were inserted, as in `id[integer]:1`.
    async fn inserts(&self, slot: &str) -> Vec<String> {
        let changes = format!(
            "select split_part(data, 'INSERT: ', 2) from pg_logical_slot_get_changes('{slot}', null, null)
            where data like '%INSERT: %'"
        );
        self.connect().await.rows(&changes).await
    }

    async fn slots_of(&self, branch: &str) -> Vec<String> {
        let session = self.cluster.connect(&format!("{}/{branch}", self.tenant)).await;
        session.rows("select slot_name from pg_replication_slots order by 1").await
    }
}

/// Runs `test` on a source of each version, all at once.
async fn on_every_version(cluster: &Cluster, test: impl AsyncFn(&Source)) {
    let run = async |version| test(&Source::create(cluster, version).await).await;
    join_all(PostgresVersion::ALL.map(run)).await;
}

fn ids(numbers: impl IntoIterator<Item = i32>) -> Vec<String> {
    numbers.into_iter().map(|id| format!("id[integer]:{id}")).collect()
}
