//! Reads runs from end to end, past the caches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, Bytes};
use silt_base::{Context, Error, ErrorKind, Key, Lsn, Result};

use crate::erasures::{Erasure, Gathered};
use crate::format::{Block, Directory, Extent};
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::Core;
use crate::version::Entry;

const READ_AHEAD_BYTES: u64 = 1 << 20;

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
    next_layer: usize,
    layer: Option<OpenLayer<'a>>,
    /// The rest of one block. Empty only at the end of the run.
    entries: VecDeque<Entry>,
}

struct OpenLayer<'a> {
    layer: &'a Layer,
    directory: Directory,
    next_block: usize,
    /// The bytes from the next block on that were read already.
    ahead: Bytes,
}

impl<'a> Merged<'a> {
    pub async fn open(core: &'a Core, runs: &'a [Arc<SortedRun>]) -> Result<Self> {
        Self::open_without(core, runs, &|_, _| false).await
    }

    /// May leave out versions of which `is_garbage` holds.
    pub async fn open_without(
        core: &'a Core,
        runs: &'a [Arc<SortedRun>],
        is_garbage: IsGarbage<'a>,
    ) -> Result<Self> {
        let mut cursors = Vec::new();
        for run in runs {
            let mut cursor = Cursor {
                core,
                run,
                is_garbage,
                next_layer: 0,
                layer: None,
                entries: VecDeque::new(),
            };
            cursor.refill().await?;
            cursors.push(cursor);
        }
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
            let (layer, outcome) = match &mut self.layer {
                Some(open) if open.next_block < open.directory.blocks.len() => {
                    if open.skip_next_if(|key| (self.is_garbage)(self.run, key)) {
                        continue;
                    }
                    (open.layer, open.decode_next(self.core, &mut self.entries).await)
                }
                _ => {
                    let Some(layer) = self.run.layers.get(self.next_layer) else { break };
                    self.next_layer += 1;
                    let directory = layer.read_directory(&self.core.shared.objects).await;
                    let open = |directory| {
                        let ahead = Bytes::new();
                        self.layer = Some(OpenLayer { layer, directory, next_block: 0, ahead });
                    };
                    (&**layer, directory.map(open))
                }
            };
            if let Err(error) = outcome {
                return Err(blame(self.core, self.run, layer, error).await);
            }
        }
        Ok(())
    }
}

impl OpenLayer<'_> {
    /// Passes over the next block if all its keys are garbage, and says whether it did.
    fn skip_next_if(&mut self, is_garbage: impl Fn(Key) -> bool) -> bool {
        let Directory { blocks, .. } = &self.directory;
        let end = blocks.get(self.next_block + 1).map_or(self.directory.key_count(), |next| {
            next.key_number + u32::from(next.resumes_at != Lsn::ZERO)
        });
        let start = blocks[self.next_block];
        let skips = (start.key_number..end).all(|number| is_garbage(self.directory.key(number)));
        if skips {
            self.ahead.advance(self.ahead.len().min(start.extent.length as usize));
            self.next_block += 1;
        }
        skips
    }

    async fn decode_next(&mut self, core: &Core, entries: &mut VecDeque<Entry>) -> Result<()> {
        let start = self.directory.blocks[self.next_block];
        let block = Block::decode(&self.read(core, start.extent).await?).context(self.layer)?;
        self.next_block += 1;
        let next_key_number = self.directory.blocks.get(self.next_block).map(|it| it.key_number);
        for versions in block.versions().chunk_by(|one, next| one.key_number == next.key_number) {
            let number = versions[0].key_number;
            let (key, links) = (self.directory.key(number), self.directory.links(number));
            let begins_here = number != start.key_number || start.resumes_at == Lsn::ZERO;
            let ends_here = Some(number) != next_key_number;
            entries.extend(versions.iter().enumerate().map(|(index, version)| Entry {
                key,
                position: version.position,
                kind: version.kind,
                bytes: block.value(version),
                follows: links.follows.filter(|_| begins_here && index == 0),
                depth: links.depth.filter(|_| ends_here && index + 1 == versions.len()),
            }));
        }
        Ok(())
    }

    async fn read(&mut self, core: &Core, extent: Extent) -> Result<Bytes> {
        if self.ahead.len() < extent.length as usize {
            let blocks_end = self.layer.record.directory.offset;
            let end = blocks_end.min(extent.range().end + READ_AHEAD_BYTES);
            self.ahead = self.layer.read(&core.shared.objects, extent.offset..end).await?;
        }
        let bytes = self.ahead.split_to(self.ahead.len().min(extent.length as usize));
        extent.verify(&bytes).context(self.layer)?;
        Ok(bytes)
    }
}

/// All erasures of `runs`.
pub async fn erasures_of(core: &Core, runs: &[Arc<SortedRun>]) -> Result<Vec<Erasure>> {
    let mut erasures = Gathered::default();
    for run in runs {
        for layer in run.layers.iter().filter(|layer| layer.record.has_erasures) {
            let parts = directory_of(core, run, layer).await?.erasures.sorted();
            parts.into_iter().for_each(|part| erasures.add(part));
        }
    }
    Ok(erasures.finish())
}

/// The directory of one of `run`'s layers.
pub async fn directory_of(core: &Core, run: &SortedRun, layer: &Layer) -> Result<Directory> {
    match layer.read_directory(&core.shared.objects).await {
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
