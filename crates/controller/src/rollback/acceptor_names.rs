//! Keeps an empty object for each acceptor's name.
//!
//! A timeline may take commits before its first members are in object storage. An old catalog then
//! finds that WAL only by asking every acceptor, so it must learn of those that joined later.

use std::collections::BTreeSet;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use silt_base::{Membership, NodeName, Result};
use silt_objects::{Objects, classify, delete_all};
use silt_wire::Role;

use crate::cluster::Nodes;

const FOLDER: &str = "acceptor-names";
const INTERVAL: Duration = Duration::from_millis(250);

pub struct AcceptorNames {
    objects: Objects,
    /// Those that this controller has put.
    stored: Mutex<BTreeSet<NodeName>>,
}

impl AcceptorNames {
    pub fn new(objects: Objects) -> Self {
        Self { objects, stored: Mutex::default() }
    }

    pub fn include_all(&self, membership: &Membership) -> bool {
        let stored = self.stored.lock();
        membership.everyone().all(|member| stored.contains(&member.node))
    }

    /// The acceptors that the catalog lacks.
    pub async fn not_joined(&self, nodes: &Nodes) -> Result<Vec<NodeName>> {
        let known = names_in(nodes);
        let stored = silt_objects::list(&self.objects, &FOLDER.into()).await?;
        let names = stored.iter().filter_map(|path| path.filename()?.parse().ok());
        Ok(names.filter(|name| !known.contains(name)).collect())
    }

    pub async fn is_stored(&self, name: NodeName) -> Result<bool> {
        match self.objects.head(&path_of(name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).map_err(classify),
        }
    }

    pub async fn keep_current(&self, nodes: &Nodes) {
        loop {
            if let Err(error) = self.store(names_in(nodes)).await {
                tracing::debug!(%error, "cannot store the names of the acceptors");
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }

    async fn store(&self, present: BTreeSet<NodeName>) -> Result<()> {
        let stored = self.stored.lock().clone();
        for &joined in present.difference(&stored) {
            self.objects.put(&path_of(joined), "".into()).await.map_err(classify)?;
            self.stored.lock().insert(joined);
        }
        for &removed in stored.difference(&present) {
            delete_all(&self.objects, vec![path_of(removed)]).await?;
            self.stored.lock().remove(&removed);
        }
        Ok(())
    }
}

fn names_in(nodes: &Nodes) -> BTreeSet<NodeName> {
    nodes.roster().of(Role::Acceptor).filter_map(|it| Some(it.row.member()?.node)).collect()
}

fn path_of(name: NodeName) -> Path {
    Path::from(FOLDER).join(name.as_str())
}
