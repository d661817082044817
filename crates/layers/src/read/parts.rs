//! The parts of layers that one read has loaded, and those that it still lacks.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use silt_base::{Error, Result};

use crate::format::{Block, Directory, Extent, LayerId};
use crate::storage::{Cache, Item, Layer, Part, Reuse};
use crate::timeline::Core;

const LOADS_AT_ONCE: usize = 32;
/// Keys ascend, but each key's blocks are read newest first. So the block that the next key needs is
/// not always the one that was read last.
const BLOCKS_AT_HAND: usize = 3;
/// How often one read may have layers deleted from under it before it gives up.
const RECOVERIES_MAX: usize = 16;

/// Why a walk ended without an answer.
pub enum Stop {
    /// [`Parts`] knows what to load.
    Lacking,
    /// This timeline's snapshot keeps a position that its image has given up.
    Outdated(Arc<Core>),
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

struct Want {
    core: Arc<Core>,
    layer: Arc<Layer>,
    part: Part,
    extent: Extent,
}

pub struct Parts<'a> {
    pub cache: &'a Cache,
    /// Held here so that the read ends even if the cache keeps nothing.
    loaded: HashMap<(LayerId, Part), Item>,
    wanted: Vec<Want>,
    /// The next key is likely to need the same, and the cache is shared between threads.
    last_directory: Option<(LayerId, Arc<Directory>)>,
    last_blocks: VecDeque<((LayerId, Part), Arc<Block>)>,
}

impl<'a> Parts<'a> {
    pub fn new(cache: &'a Cache) -> Self {
        let (loaded, wanted, last_blocks) = Default::default();
        Self { cache, loaded, wanted, last_directory: None, last_blocks }
    }

    /// Repeats `attempt`, loading what it lacks in between, until it has an answer.
    pub async fn complete<T>(
        mut self,
        mut attempt: impl FnMut(&mut Self) -> Result<T, Stop>,
    ) -> Result<T> {
        let (mut recoveries, mut has_refreshed) = (0, false);
        while recoveries <= RECOVERIES_MAX {
            match attempt(&mut self) {
                Ok(answer) => return Ok(answer),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Lacking) => {}
                Err(Stop::Outdated(core)) if !has_refreshed => {
                    Box::pin(core.refresh()).await?;
                    has_refreshed = true;
                }
                Err(Stop::Outdated(core)) => {
                    let home = core.home;
                    return Err(Error::unavailable(format_args!("{home} is out of date here")));
                }
            }
            // Boxed so that the futures of cached reads stay small.
            if let Err((want, error)) = Box::pin(self.load_wanted()).await {
                Box::pin(want.core.recover(&want.layer, error)).await?;
                recoveries += 1;
            }
        }
        Err(Error::unavailable("layers are being replaced faster than they can be read"))
    }

    async fn load_wanted(&mut self) -> Result<(), (Box<Want>, Error)> {
        let cache = self.cache;
        let load = |want: Want| async move {
            want.core.prefetch_around(&want.layer, want.extent);
            let item = cache.load(&want.layer, want.part, want.extent).await;
            (want, item)
        };
        let wanted = std::mem::take(&mut self.wanted);
        let mut loads = stream::iter(wanted).map(load).buffer_unordered(LOADS_AT_ONCE);
        while let Some((want, item)) = loads.next().await {
            let name = (want.layer.record.id, want.part);
            self.loaded.insert(name, item.map_err(|error| (Box::new(want), error))?);
        }
        Ok(())
    }

    pub fn have_all(&self) -> Result<(), Stop> {
        if self.wanted.is_empty() { Ok(()) } else { Err(Stop::Lacking) }
    }

    pub fn directory(&mut self, core: &Arc<Core>, layer: &Arc<Layer>) -> Option<Arc<Directory>> {
        let (id, extent) = (layer.record.id, layer.record.directory);
        if self.last_directory.as_ref().is_none_or(|(last, _)| *last != id) {
            match self.find(core, layer, Part::Directory, extent, Reuse::Likely)? {
                Item::Directory(directory) => self.last_directory = Some((id, directory)),
                _ => unreachable!("an item is of the kind that its name says"),
            }
        }
        self.last_directory.as_ref().map(|(_, directory)| directory.clone())
    }

    pub fn block(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        directory: &Directory,
        number: usize,
        reuse: Reuse,
    ) -> Option<&Block> {
        let name = (layer.record.id, Part::Block(number));
        if let Some(place) = self.last_blocks.iter().position(|(last, _)| *last == name) {
            return Some(&self.last_blocks[place].1);
        }
        let Item::Block(block) =
            self.find(core, layer, name.1, directory.blocks[number].extent, reuse)?
        else {
            unreachable!("an item is of the kind that its name says")
        };
        self.last_blocks.truncate(BLOCKS_AT_HAND - 1);
        self.last_blocks.push_front((name, block));
        self.last_blocks.front().map(|(_, block)| &**block)
    }

    fn find(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        part: Part,
        extent: Extent,
        reuse: Reuse,
    ) -> Option<Item> {
        let id = layer.record.id;
        if let Some(item) = self.loaded.get(&(id, part)) {
            return Some(item.clone());
        }
        if self.wanted.iter().rev().any(|want| want.part == part && want.layer.record.id == id) {
            return None;
        }
        let load = || self.cache.load_at_once(layer, part, extent, reuse);
        let item = self.cache.part(id, part).or_else(load);
        if item.is_none() {
            self.wanted.push(Want { core: core.clone(), layer: layer.clone(), part, extent });
        }
        item
    }
}
