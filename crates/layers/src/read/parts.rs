//! The parts of layers that one read has loaded, and those that it still lacks.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use silt_base::{Error, Result};

use crate::format::{Block, Directory, Extent, LayerId};
use crate::storage::{Cache, Item, Layer, Part};
use crate::timeline::Core;

const LOADS_AT_ONCE: usize = 32;
/// How often one read may have layers deleted from under it before it gives up.
const RECOVERIES_MAX: usize = 16;

/// Why a walk ended without an answer.
pub enum Stop {
    /// [`Parts`] knows what to load.
    Lacking,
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
}

impl<'a> Parts<'a> {
    pub fn new(cache: &'a Cache) -> Self {
        Self { cache, loaded: HashMap::new(), wanted: Vec::new() }
    }

    /// Repeats `attempt`, loading what it lacks in between, until it has an answer.
    pub async fn complete<T>(
        mut self,
        mut attempt: impl FnMut(&mut Self) -> Result<T, Stop>,
    ) -> Result<T> {
        let mut recoveries = 0;
        while recoveries <= RECOVERIES_MAX {
            match attempt(&mut self) {
                Ok(answer) => return Ok(answer),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Lacking) => {}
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
        match self.find(core, layer, Part::Directory, layer.record.directory)? {
            Item::Directory(directory) => Some(directory),
            _ => unreachable!("an item is of the kind that its name says"),
        }
    }

    pub fn block(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        directory: &Directory,
        number: usize,
    ) -> Option<Arc<Block>> {
        match self.find(core, layer, Part::Block(number), directory.blocks[number].extent)? {
            Item::Block(block) => Some(block),
            _ => unreachable!("an item is of the kind that its name says"),
        }
    }

    fn find(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        part: Part,
        extent: Extent,
    ) -> Option<Item> {
        let id = layer.record.id;
        let item = self.loaded.get(&(id, part)).cloned().or_else(|| self.cache.part(id, part));
        let is_same = |want: &Want| want.part == part && want.layer.record.id == id;
        if item.is_none() && !self.wanted.iter().rev().any(is_same) {
            self.wanted.push(Want { core: core.clone(), layer: layer.clone(), part, extent });
        }
        item
    }
}
