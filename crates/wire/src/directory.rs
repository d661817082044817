//! Where the other nodes are.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use silt_base::{Error, NodeName, Result};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
#[value(rename_all = "lowercase")]
pub enum Role {
    Acceptor,
    PageServer,
    Controller,
    /// A compute host.
    Compute,
    Gateway,
}

impl Role {
    pub const ALL: [Self; 5] =
        [Self::Acceptor, Self::PageServer, Self::Controller, Self::Compute, Self::Gateway];

    /// The roles without which this one cannot serve a query. It pings all their nodes.
    pub fn depends_on(self) -> &'static [Self] {
        match self {
            Self::Compute => &[Self::Acceptor, Self::PageServer],
            Self::PageServer => &[Self::Acceptor],
            Self::Gateway => &[Self::Compute],
            Self::Acceptor | Self::Controller => &[],
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Acceptor => "acceptor",
            Self::PageServer => "pageserver",
            Self::Controller => "controller",
            Self::Compute => "compute",
            Self::Gateway => "gateway",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub role: Role,
    /// `host:port`.
    pub address: String,
}

/// Each node's address, as controllers last told it. Clones share one table.
///
/// A copy is kept on disk so that a node that restarts finds its peers with no controller up. It is
/// only a hint: a node refuses a connection that was meant for another name.
#[derive(Clone, Default)]
pub struct Directory {
    entries: Arc<RwLock<BTreeMap<NodeName, NodeEntry>>>,
    /// The nodes that the latest list from a controller lacked. Their addresses are kept, since a
    /// controller that has just started may not know everyone.
    unlisted: Arc<RwLock<BTreeSet<NodeName>>>,
    is_listed: Arc<AtomicBool>,
    /// Locked throughout a change, so that two never write the file at once.
    file: Arc<Mutex<Option<PathBuf>>>,
}

impl Directory {
    pub(crate) fn stored_in(file: PathBuf) -> Self {
        let stored = std::fs::read_to_string(&file).ok();
        let entries = stored.and_then(|text| toml::from_str(&text).ok()).unwrap_or_default();
        let (entries, file) = (Arc::new(RwLock::new(entries)), Arc::new(Mutex::new(Some(file))));
        Self { entries, file, ..Self::default() }
    }

    pub fn address_of(&self, node: NodeName) -> Result<String> {
        let address = self.entries.read().get(&node).map(|entry| entry.address.clone());
        address.ok_or_else(|| Error::unavailable(format_args!("{node} has no known address")))
    }

    pub fn nodes_of(&self, role: Role) -> Vec<NodeName> {
        let entries = self.entries.read();
        entries.iter().filter(|(_, entry)| entry.role == role).map(|(name, _)| *name).collect()
    }

    /// Whether a controller has listed the nodes since this process started.
    pub fn is_listed(&self) -> bool {
        self.is_listed.load(SeqCst)
    }

    /// Takes in addresses from elsewhere. Once a controller has listed the nodes, it only adds.
    pub fn learn_hints(&self, hints: impl IntoIterator<Item = (NodeName, NodeEntry)>) {
        self.change(|entries| {
            let mut changed = false;
            for (name, hint) in hints {
                let is_replaceable = |old: &NodeEntry| !self.is_listed() && old.role == hint.role;
                if entries.get(&name).is_none_or(is_replaceable) {
                    changed |= entries.insert(name, hint.clone()) != Some(hint);
                }
            }
            changed
        });
    }

    /// Adds or updates entries, keeping the rest.
    pub fn learn(&self, news: impl IntoIterator<Item = (NodeName, NodeEntry)>) {
        self.change(|entries| {
            let mut changed = false;
            for (name, entry) in news {
                changed |= entries.insert(name, entry.clone()) != Some(entry);
            }
            changed
        });
    }

    /// Learns a controller's list of all nodes.
    pub(crate) fn learn_all(&self, list: &[(NodeName, NodeEntry)]) {
        // First, so that no hint replaces what the list says.
        self.is_listed.store(true, SeqCst);
        self.learn(list.iter().cloned());
        let mut unlisted = BTreeSet::from_iter(self.entries.read().keys().copied());
        list.iter().for_each(|(name, _)| _ = unlisted.remove(name));
        *self.unlisted.write() = unlisted;
    }

    /// Only a hint: a controller that has just started may not list every node.
    pub fn seems_removed(&self, node: NodeName) -> bool {
        self.unlisted.read().contains(&node)
    }

    /// `change` returns whether it changed anything.
    fn change(&self, change: impl FnOnce(&mut BTreeMap<NodeName, NodeEntry>) -> bool) {
        let file = self.file.lock();
        let mut entries = self.entries.write();
        let changed = change(&mut entries);
        if let (true, Some(file), Ok(text)) = (changed, &*file, toml::to_string(&*entries)) {
            drop(entries);
            let draft = file.with_extension("new");
            let saved = std::fs::write(&draft, text).and_then(|()| std::fs::rename(draft, file));
            if let Err(error) = saved {
                tracing::warn!(%error, "cannot store the list of nodes");
            }
        }
    }
}
