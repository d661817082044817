//! What a timeline consists of at one moment.

use std::sync::Arc;

use silt_base::{Error, KeySet, Lsn, Result, Retention};

use super::{Core, Ownership};
use crate::format::{Manifest, Span, Surveys};
use crate::memtable::Memtable;
use crate::sorted_run::SortedRun;
use crate::storage::{Home, ManifestName};
use crate::store::Shared;

/// Invariants: `stored`, `spilled`, `frozen` and `open`, each oldest first, cover the positions
/// after the timeline's start in that order and without overlap. They hold all that a read at any
/// position in `kept` needs, so a read that checks its position against the snapshot that it walks
/// cannot race with cleanup. Behind a folded run, the order of stored runs holds only key by key.
#[derive(Clone)]
pub struct Snapshot {
    /// Runs in object storage: those of `manifest`, and an owner's work since.
    pub stored: Vec<Arc<SortedRun>>,
    pub stored_upto: Lsn,
    /// The position of the last manifest that was adopted, or written and confirmed.
    pub published_upto: Lsn,
    /// The last stored runs until they are confirmed, in a form that no successor sweeps: as their local
    /// originals, or under a hold. No read uses them. If there are any, they go up to `stored_upto` with no gap.
    pub unconfirmed: Vec<Arc<SortedRun>>,
    /// Runs on the local disk.
    pub spilled: Vec<Arc<SortedRun>>,
    /// Memtables that wait to be flushed.
    pub frozen: Vec<Arc<Memtable>>,
    pub open: Arc<Memtable>,
    /// Only shrinks, while the stored runs descend from one manifest.
    pub kept: Arc<Retention>,
    /// These four are as in [`Manifest`].
    pub surveys: Arc<Surveys>,
    pub freed: Arc<KeySet>,
    pub last_kept: Option<Lsn>,
    pub merging: Vec<Span>,
    /// The manifest that was last adopted or written.
    pub manifest: Option<ManifestName>,
    pub ownership: Option<Arc<Ownership>>,
}

impl Snapshot {
    /// A reader's view of a manifest, or of a timeline that has none.
    pub fn new(
        shared: &Shared,
        home: Home,
        start: Lsn,
        manifest: Option<(ManifestName, Manifest)>,
    ) -> Result<Self> {
        let (name, manifest) = manifest.unzip();
        let manifest =
            manifest.unwrap_or(Manifest { start, position: start, ..Default::default() });
        assert!(manifest.parts.is_empty(), "a manifest is not whole");
        if manifest.start != start {
            return Err(Error::invalid(format_args!(
                "{home} forks at {}, not at {start}",
                manifest.start
            )));
        }
        Ok(Self {
            stored: SortedRun::from_records(home, manifest.runs, manifest.folded_upto),
            stored_upto: manifest.position,
            published_upto: manifest.position,
            unconfirmed: Vec::new(),
            spilled: Vec::new(),
            frozen: Vec::new(),
            open: Arc::new(Memtable::new(manifest.position, shared.unflushed.empty_charge())),
            kept: Arc::new(manifest.kept),
            surveys: Arc::new(manifest.surveys),
            freed: Arc::new(manifest.freed),
            last_kept: manifest.last_kept,
            merging: manifest.merging,
            manifest: name,
            ownership: None,
        })
    }

    pub fn to_manifest(&self, start: Lsn) -> Manifest {
        Manifest {
            runs: self.stored.iter().map(|run| run.to_record()).collect(),
            surveys: Surveys::clone(&self.surveys),
            ..self.to_bare_manifest(start)
        }
    }

    /// It has no runs and no surveys.
    pub(super) fn to_bare_manifest(&self, start: Lsn) -> Manifest {
        Manifest {
            start,
            position: self.stored_upto,
            kept: Retention::clone(&self.kept),
            folded_upto: SortedRun::folded_upto(&self.stored),
            freed: KeySet::clone(&self.freed),
            last_kept: self.last_kept,
            merging: self.merging.clone(),
            ..Manifest::default()
        }
    }

    /// Panics if two parts overlap, since a read would then replay some records twice.
    pub fn assert_ordered(&self) {
        let bounds = |run: &Arc<SortedRun>| [run.after, run.complete_upto];
        let stored = self.stored.iter().flat_map(bounds).chain([self.stored_upto]);
        let spilled = self.spilled.iter().flat_map(bounds);
        let memtables = self.frozen.iter().chain([&self.open]).map(|memtable| memtable.after);
        assert!(stored.chain(spilled).chain(memtables).is_sorted(), "runs overlap");
        let is_stored = |run: &Arc<SortedRun>| run.holds_upto <= self.stored_upto;
        assert!(self.stored.iter().all(is_stored), "a stored run has what is not stored");
        assert!(self.published_upto <= self.stored_upto, "published what is not stored");
    }

    /// Newest first.
    pub fn memtables(&self) -> impl Iterator<Item = &Arc<Memtable>> {
        std::iter::once(&self.open).chain(self.frozen.iter().rev())
    }

    /// Newest first.
    pub fn runs(&self) -> impl Iterator<Item = &Arc<SortedRun>> {
        self.spilled.iter().rev().chain(self.stored.iter().rev())
    }

    pub fn has_more_than_published(&self) -> bool {
        self.open.ingested() != self.published_upto
    }

    pub fn is_owned_by(&self, ownership: &Arc<Ownership>) -> bool {
        self.ownership.as_ref().is_some_and(|current| Arc::ptr_eq(current, ownership))
    }

    pub fn check_readable(&self, core: &Core, at: Lsn) -> Result<()> {
        self.check_kept(core, at)?;
        let home = core.home;
        if core.parent.is_some() && at > self.open.after && at > self.open.ingested() {
            return Err(Error::unavailable(format_args!(
                "{home} is ingested up to {}, not yet to {at}",
                self.open.ingested()
            )));
        }
        Ok(())
    }

    pub fn check_kept(&self, core: &Core, at: Lsn) -> Result<()> {
        let home = core.home;
        if at < core.start {
            let start = core.start;
            return Err(Error::not_kept(format_args!(
                "position {at} is before the history begins: the oldest kept is {start}"
            )));
        }
        if !self.kept.keeps(at) {
            return Err(Error::not_kept(format_args!(
                "position {at} of {home} is no longer kept: {}",
                describe(&self.kept)
            )));
        }
        if let Some(last) = self.last_kept.filter(|last| at > *last) {
            return Err(Error::not_kept(format_args!(
                "position {at} of {home} is no longer kept: all after {last} was purged"
            )));
        }
        Ok(())
    }
}

fn describe(kept: &Retention) -> String {
    match (kept.points.first(), kept.horizon) {
        (None, Lsn::MAX) => "the timeline was deleted".into(),
        (None, horizon) => format!("the oldest kept is {horizon}"),
        (Some(oldest), Lsn::MAX) => format!("the oldest kept is {oldest}, a branch point or lease"),
        (Some(oldest), horizon) => format!(
            "the oldest kept is {oldest}, a branch point or lease, and all from {horizon} are kept"
        ),
    }
}
