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
    notes: Arc<RwLock<Notes>>,
    is_listed: Arc<AtomicBool>,
    /// Locked throughout a change, so that two never write the file at once.
    file: Arc<Mutex<Option<PathBuf>>>,
}

/// What is not kept on disk.
#[derive(Default)]
struct Notes {
    /// The nodes that the latest list from a controller lacked. Their addresses are kept, since a
    /// controller that has just started may not know everyone.
    unlisted: BTreeSet<NodeName>,
    own_zone: Option<String>,
    /// WAL travels to and from these, so no other node's zone matters.
    acceptors_zones: BTreeMap<NodeName, String>,
}

impl Directory {
    pub(crate) fn stored_in(file: PathBuf) -> Self {
        let stored = std::fs::read_to_string(&file).ok();
        let entries = stored.and_then(|text| toml::from_str(&text).ok()).unwrap_or_default();
        let (entries, file) = (Arc::new(RwLock::new(entries)), Arc::new(Mutex::new(Some(file))));
        Self { entries, file, ..Self::default() }
    }

    /// For a node in that zone.
    #[must_use]
    pub fn seen_from(self, zone: Option<&str>) -> Self {
        self.notes.write().own_zone = zone.map(Into::into);
        self
    }

    /// Whether `acceptor` is known to be in a zone, and this node is not known to share that.
    pub fn is_in_another_zone(&self, acceptor: NodeName) -> bool {
        let notes = self.notes.read();
        notes
            .acceptors_zones
            .get(&acceptor)
            .is_some_and(|zone| notes.own_zone.as_ref() != Some(zone))
    }

    /// Keeps the others, since a controller of an earlier release names none.
    pub fn learn_zones(&self, zones: BTreeMap<NodeName, String>) {
        self.notes.write().acceptors_zones.extend(zones);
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
        self.notes.write().unlisted = unlisted;
    }

    /// Only a hint: a controller that has just started may not list every node.
    pub fn seems_removed(&self, node: NodeName) -> bool {
        self.notes.read().unlisted.contains(&node)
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
