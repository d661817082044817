//! The model: a log and every version of every key, with what a catalog would know.

use std::collections::BTreeMap;

use bytes::Bytes;
use silt_base::{Change, Key, Lsn, Retention};

use crate::support::{START, apply};

pub struct Truth {
    /// Every key that the test may write, ascending.
    pub keys: Vec<Key>,
    pub image: BTreeMap<Key, Bytes>,
    pub branches: Vec<Branch>,
}

#[derive(Default)]
pub struct Branch {
    pub parent: Option<usize>,
    pub start: Lsn,
    pub log: Vec<(Lsn, Vec<Change>)>,
    /// The log up to here is gone, on the word of an upload.
    pub trimmed: Lsn,
    /// [`Lsn::MAX`] once it is deleted.
    pub horizon: Lsn,
    pub leases: Vec<Lsn>,
    versions: BTreeMap<Key, Vec<(Lsn, Option<Bytes>)>>,
}

impl Branch {
    pub fn head(&self) -> Lsn {
        self.log.last().map_or(self.start, |(position, _)| *position)
    }
}

impl Truth {
    pub fn fork(&mut self, parent: Option<usize>, start: Lsn) {
        self.branches.push(Branch { parent, start, horizon: start, ..Branch::default() });
    }

    pub fn write(&mut self, branch: usize, position: Lsn, changes: Vec<Change>) {
        // Erasures take effect first, wherever they stand in the record.
        let (erasures, writes): (Vec<_>, Vec<_>) =
            changes.iter().partition(|change| matches!(change, Change::Erase(_)));
        for change in erasures.into_iter().chain(writes) {
            let effects: Vec<_> = match change {
                Change::Erase(range) => {
                    self.keys.iter().filter(|it| range.contains(it)).map(|it| (*it, None)).collect()
                }
                Change::Write(key, value) => {
                    let before = self.read(branch, *key, position).map(|(_, value)| value);
                    vec![(*key, Some(apply(*key, before, position, value)))]
                }
            };
            for (key, value) in effects {
                self.branches[branch].versions.entry(key).or_default().push((position, value));
            }
        }
        self.branches[branch].log.push((position, changes));
    }

    /// The value, and the position of its version.
    pub fn read(&self, branch: usize, key: Key, at: Lsn) -> Option<(Lsn, Bytes)> {
        let Branch { parent, start, versions, .. } = &self.branches[branch];
        let own = versions.get(&key).and_then(|list| list.iter().rfind(|(it, _)| *it <= at));
        match (own, parent) {
            (Some((position, value)), _) => Some((*position, value.clone()?)),
            (None, Some(parent)) => self.read(*parent, key, at.min(*start)),
            (None, None) => Some((START, self.image.get(&key)?.clone())),
        }
    }

    pub fn retention(&self, branch: usize) -> Retention {
        let Branch { horizon, leases, .. } = &self.branches[branch];
        let children = (branch..self.branches.len())
            .filter(|child| self.branches[*child].parent == Some(branch) && self.is_read(*child));
        let mut points: Vec<_> = children.map(|child| self.branches[child].start).collect();
        points.extend(leases);
        points.retain(|point| point < horizon);
        points.sort();
        points.dedup();
        Retention { horizon: *horizon, points }
    }

    /// Whether anyone can still read the branch.
    pub fn is_read(&self, branch: usize) -> bool {
        self.branches[branch].horizon != Lsn::MAX || !self.retention(branch).points.is_empty()
    }
}
