//! Reads runs in the order of their keys. It uses what the caches have, and adds nothing to them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use silt_base::{Error, ErrorKind, Key, KeyRange, Result};

use super::blocks::BlockReader;
use crate::erasures::{Erasure, Gathered};
use crate::format::Directory;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::Core;
use crate::version::Entry;

/// The requests that all cursors of one reader have in flight, and the most for one of them.
const REQUESTS_AT_ONCE: usize = 12;
const REQUESTS_PER_RUN_MAX: usize = 4;
pub const DIRECTORIES_AT_ONCE: usize = 16;

/// Says whether no version of a key in a run is wanted. A block of only such keys is not read, so
/// damage in it does no harm.
pub type IsGarbage<'a> = &'a (dyn Fn(&SortedRun, Key) -> bool + Sync);

/// All versions of neighbouring runs, in the order of key and position.
pub struct Merged<'a> {
    /// Oldest first, so a key's versions are in order if each cursor gives its own in turn.
    cursors: Vec<Cursor<'a>>,
    /// The key given last, and the cursor that gave it.
    current: Option<(Key, usize)>,
}

struct Cursor<'a> {
    core: &'a Core,
    run: &'a SortedRun,
    is_garbage: IsGarbage<'a>,
    keys: KeyRange,
    requests: usize,
    unopened: std::vec::IntoIter<&'a Arc<Layer>>,
    open: Option<BlockReader>,
    /// The rest of one block. Empty only at the end of the run.
    entries: VecDeque<Entry>,
}

impl<'a> Merged<'a> {
    pub async fn open(core: &'a Core, runs: &'a [Arc<SortedRun>]) -> Result<Self> {
        Self::open_range(core, runs, Key::MIN..=Key::MAX, &|_, _| false).await
    }

    /// Gives only the versions of `keys`, and may leave out those of which `is_garbage` holds.
    pub async fn open_range(
        core: &'a Core,
        runs: &'a [Arc<SortedRun>],
        keys: KeyRange,
        is_garbage: IsGarbage<'a>,
    ) -> Result<Self> {
        let mut cursors = Vec::new();
        let runs = Vec::from_iter(runs.iter().filter(|it| it.layers_in(keys.clone()).count() > 0));
        for run in &runs {
            cursors.push(Cursor {
                core,
                run,
                is_garbage,
                keys: keys.clone(),
                requests: (REQUESTS_AT_ONCE / runs.len()).clamp(1, REQUESTS_PER_RUN_MAX),
                unopened: Vec::from_iter(run.layers_in(keys.clone())).into_iter(),
                open: None,
                entries: VecDeque::new(),
            });
        }
        try_join_all(cursors.iter_mut().map(Cursor::refill)).await?;
        Ok(Self { cursors, current: None })
    }

    pub async fn next(&mut self) -> Result<Option<Entry>> {
        let continues = |(key, index): &(Key, usize)| self.cursors[*index].key() == Some(*key);
        self.current = self.current.filter(continues).or_else(|| {
            let heads = self.cursors.iter().enumerate();
            heads.filter_map(|(index, cursor)| Some((cursor.key()?, index))).min()
        });
        let Some((_, index)) = self.current else { return Ok(None) };
        let cursor = &mut self.cursors[index];
        let entry = cursor.entries.pop_front();
        if cursor.entries.is_empty() {
            Box::pin(cursor.refill()).await?;
        }
        Ok(entry)
    }
}

impl Cursor<'_> {
    fn key(&self) -> Option<Key> {
        self.entries.front().map(|entry| entry.key)
    }

    async fn refill(&mut self) -> Result<()> {
        tokio::task::consume_budget().await;
        while self.entries.is_empty() {
            let Some(open) = &mut self.open else {
                let Some(layer) = self.unopened.next() else { break };
                let Self { core, run, is_garbage, ref keys, requests, .. } = *self;
                let directory = directory_of(core, run, layer).await?;
                let is_wanted = |key| !is_garbage(run, key);
                let open =
                    BlockReader::new(&core.shared, layer, directory, keys, is_wanted, requests);
                self.open = Some(open);
                continue;
            };
            match open.decode_next(&mut self.entries).await {
                Ok(true) => {}
                Ok(false) => self.open = None,
                Err(error) => return Err(blame(self.core, self.run, &open.layer, error).await),
            }
        }
        Ok(())
    }
}

/// All erasures of `runs`.
pub async fn erasures_of(core: &Core, runs: &[Arc<SortedRun>]) -> Result<Vec<Erasure>> {
    erasures_in(core, runs, &(Key::MIN..=Key::MAX)).await
}

/// All erasures of the layers of `runs` that overlap `keys`.
pub async fn erasures_in(
    core: &Core,
    runs: &[Arc<SortedRun>],
    keys: &KeyRange,
) -> Result<Vec<Erasure>> {
    let reads = Vec::from_iter(runs.iter().flat_map(|run| {
        let layers = run.layers_in(keys.clone()).filter(|layer| layer.record.has_erasures);
        layers.map(|layer| directory_of(core, run, layer))
    }));
    let mut directories = stream::iter(reads).buffered(DIRECTORIES_AT_ONCE);
    let mut erasures = Gathered::default();
    while let Some(directory) = directories.next().await {
        directory?.erasures.sorted().into_iter().for_each(|part| erasures.add(part));
    }
    Ok(erasures.finish())
}

/// The directory of one of `run`'s layers.
pub async fn directory_of(core: &Core, run: &SortedRun, layer: &Layer) -> Result<Arc<Directory>> {
    match core.shared.cache.directory_once(layer).await {
        Ok(directory) => Ok(directory),
        Err(error) => Err(blame(core, run, layer, error).await),
    }
}

/// Lets the timeline recover from an unreadable layer, or else keeps its run out of later merges.
async fn blame(core: &Core, run: &SortedRun, layer: &Layer, error: Error) -> Error {
    let error = core.recover(layer, error.clone()).await.err().unwrap_or(Error::unavailable(error));
    run.is_damaged.fetch_or(error.kind() == ErrorKind::Damaged, Relaxed);
    error
}
