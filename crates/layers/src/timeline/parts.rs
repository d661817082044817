//! Keeps an owner's manifests small: what is large and seldom changes is put once, as a part.
//!
//! See `journal/manifests-in-parts.md`.

use std::any::Any;
use std::sync::Arc;

use futures::future::try_join_all;
use object_store::path::Path;
use parking_lot::Mutex;
use silt_base::{ClusterVersion, Lsn, Result};

use super::{Core, Snapshot};
use crate::format::{LayerId, Manifest, OwnerEpoch, PartName, PartRecord, RunRecord, Surveys};
use crate::storage::Home;

/// About so many sections and kept positions in surveys take the bytes of one layer's record.
const SURVEY_ENTRIES_PER_LAYER: usize = 4;

/// The run or the surveys that a part holds. Neither changes while it is shared.
type Source = Arc<dyn Any + Send + Sync>;

/// The parts of one owner epoch that may exist. Whoever uses it holds `publishing`.
#[derive(Default)]
pub struct Parts {
    /// Those of the last manifest that was prepared. They were all put.
    listed: Mutex<Vec<(Source, PartName)>>,
    /// No later manifest names these.
    unlisted: Mutex<Vec<PartName>>,
}

impl Parts {
    /// The manifest to store for `snapshot`, after putting the parts that it newly needs.
    ///
    /// Runs beyond `confirmed_upto` may be the last copy of their WAL, and a successor may sweep an
    /// older part at any time. So those stay in the manifest.
    pub async fn prepare(
        &self,
        core: &Core,
        snapshot: &Snapshot,
        owner_epoch: OwnerEpoch,
        confirmed_upto: Lsn,
    ) -> Result<Manifest> {
        let Core { shared, home, start, .. } = core;
        // Many an owner writes only one manifest, to which parts would only add requests.
        if shared.cluster_version() < ClusterVersion::CHECKED_STATE || confirmed_upto == Lsn::ZERO {
            return Ok(snapshot.to_manifest(*start));
        }
        let layers_min = shared.tuning.part_layers;
        let mut manifest = snapshot.to_bare_manifest(*start);
        let (mut listed, mut new) = (Vec::new(), Vec::new());
        let mut set_apart = |source: Source, run, contents: &dyn Fn() -> Manifest| {
            let name = self.name_of(&source).unwrap_or_else(|| {
                let name = PartName { owner_epoch, id: LayerId::generate() };
                new.push((name, contents()));
                name
            });
            listed.push((source, name));
            manifest.parts.push(PartRecord { name, run });
        };
        for (number, run) in snapshot.stored.iter().enumerate() {
            if run.layers.len() < layers_min || run.complete_upto > confirmed_upto {
                manifest.runs.push(run.to_record());
                continue;
            }
            manifest.runs.push(RunRecord {
                after: run.after,
                upto: run.complete_upto,
                layers: Vec::new(),
            });
            let contents = || Manifest { runs: vec![run.to_record()], ..Manifest::default() };
            set_apart(run.clone(), Some(number), &contents);
        }
        let surveys = || Surveys::clone(&snapshot.surveys);
        let entries: usize = snapshot.surveys.values().map(|it| 1 + it.pinned.len()).sum();
        if entries < layers_min * SURVEY_ENTRIES_PER_LAYER {
            manifest.surveys = surveys();
        } else {
            let contents = || Manifest { surveys: surveys(), ..Manifest::default() };
            set_apart(snapshot.surveys.clone(), None, &contents);
        }

        // A put that fails may land all the same.
        self.unlisted.lock().extend(new.iter().map(|(name, _)| *name));
        try_join_all(new.iter().map(|(name, part)| home.put_part(&shared.objects, *name, part)))
            .await?;
        let earlier = std::mem::replace(&mut *self.listed.lock(), listed);
        let mut unlisted = self.unlisted.lock();
        unlisted.extend(earlier.into_iter().map(|(_, name)| name));
        unlisted.retain(|name| manifest.parts.iter().all(|part| part.name != *name));
        Ok(manifest)
    }

    fn name_of(&self, source: &Source) -> Option<PartName> {
        self.listed.lock().iter().find(|(it, _)| Arc::ptr_eq(it, source)).map(|(_, name)| *name)
    }

    /// What can go once the last manifest is confirmed.
    pub fn unlisted_paths(&self, home: Home) -> Vec<Path> {
        self.unlisted.lock().iter().map(|name| home.part_path(*name)).collect()
    }

    pub fn note_deleted(&self) {
        self.unlisted.lock().clear();
    }
}
