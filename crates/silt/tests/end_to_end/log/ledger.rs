//! Clients that commit numbered entries, and the check that every acknowledged one is there.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use silt_testkit::{Cluster, Session, eventually, until};
use tokio::task::JoinHandle;

const CLIENTS: u64 = 4;

pub struct Ledger {
    branch: String,
    acknowledged: BTreeSet<u64>,
    next: Arc<AtomicU64>,
}

/// Clients at work. Any failed commit fails the test.
pub struct Load {
    clients: Vec<JoinHandle<Vec<u64>>>,
    next: Arc<AtomicU64>,
    is_over: Arc<AtomicBool>,
}

impl Ledger {
    pub async fn create(cluster: &Cluster, tenant: &str) -> Self {
        let session = cluster.create_tenant(tenant).await;
        session.execute("create table ledger (entry bigint primary key, filler text)").await;
        Self {
            branch: format!("{tenant}/main"),
            acknowledged: BTreeSet::new(),
            next: Arc::default(),
        }
    }

    pub async fn connect(&self, cluster: &Cluster) -> Session {
        let url = cluster.url(&self.branch).await;
        eventually("the branch answers", async || Session::try_connect(&url).await.ok()).await
    }

    pub async fn begin_load(&self, cluster: &Cluster) -> Load {
        let (mut clients, is_over) = (Vec::new(), Arc::new(AtomicBool::new(false)));
        for _ in 0..CLIENTS {
            let (session, next, is_over) =
                (self.connect(cluster).await, self.next.clone(), is_over.clone());
            clients.push(tokio::spawn(async move {
                let mut acknowledged = Vec::new();
                while !is_over.load(Ordering::Relaxed) {
                    let entry = next.fetch_add(1, Ordering::Relaxed);
                    session
                        .execute(&format!("insert into ledger values ({entry}, md5('{entry}'))"))
                        .await;
                    acknowledged.push(entry);
                }
                acknowledged
            }));
        }
        Load { clients, next: self.next.clone(), is_over }
    }

    pub async fn end_load(&mut self, load: Load) {
        load.make_progress().await;
        load.is_over.store(true, Ordering::Relaxed);
        for client in load.clients {
            self.acknowledged.extend(client.await.unwrap());
        }
    }

    pub async fn write(&mut self, cluster: &Cluster) {
        let load = self.begin_load(cluster).await;
        self.end_load(load).await;
    }

    pub async fn stop_compute(&self, cluster: &Cluster) {
        cluster.silt(&format!("compute stop {} --kill", self.branch)).await;
    }

    /// Checks on a new compute, which knows only what storage tells it.
    pub async fn check(&self, cluster: &Cluster) {
        self.stop_compute(cluster).await;
        self.check_on(&self.connect(cluster).await).await;
    }

    pub async fn check_on(&self, session: &Session) {
        let rows = session.rows("select entry from ledger where filler = md5(entry::text)").await;
        let found: BTreeSet<u64> = rows.iter().map(|entry| entry.parse().unwrap()).collect();
        assert!(found == self.acknowledged, "{:?}", found.symmetric_difference(&self.acknowledged));
    }
}

impl Load {
    /// Waits for some more commits.
    pub async fn make_progress(&self) {
        let goal = self.next.load(Ordering::Relaxed) + 100;
        until("commits go on", async || {
            assert!(!self.clients.iter().any(JoinHandle::is_finished), "a commit failed");
            self.next.load(Ordering::Relaxed) > goal
        })
        .await;
    }
}
