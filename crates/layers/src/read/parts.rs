//! The parts of layers that one read has loaded, and those that it still lacks.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use silt_base::{Error, Result};

use crate::format::{Block, Directory, Extent, Index, Lacking, LayerId, Page, PagePlace, Pages};
use crate::storage::{Cache, Item, Layer, Part, Reuse};
use crate::timeline::Core;

const LOADS_AT_ONCE: usize = 32;
/// Keys ascend, but each key's blocks are read newest first. So the block that the next key needs is
/// not always the one that was read last.
const BLOCKS_AT_HAND: usize = 3;
/// One of keys, and one of blocks.
const PAGES_AT_HAND: usize = 2;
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

type PartName = (LayerId, Part);

struct Want {
    core: Arc<Core>,
    layer: Arc<Layer>,
    part: Part,
    extent: Extent,
    is_guess: bool,
}

pub struct Parts<'a> {
    pub cache: &'a Cache,
    /// Whether the parts that are asked for now may turn out not to be needed.
    is_guessing: bool,
    /// A guess could not be loaded. That fails no read, but this one guesses no more.
    has_guessed_wrong: bool,
    /// Held here so that the read ends even if the cache keeps nothing.
    loaded: HashMap<PartName, Item>,
    wanted: Vec<Want>,
    wanted_names: HashSet<PartName>,
    /// The next key is likely to need the same, and the cache is shared between threads.
    last_index: Option<(LayerId, Arc<Index>)>,
    last_pages: VecDeque<(PartName, Arc<Page>)>,
    last_blocks: VecDeque<(PartName, Arc<Block>)>,
}

/// The pages of one layer's directory.
pub struct LayerPages<'a, 'b> {
    parts: &'a mut Parts<'b>,
    core: &'a Arc<Core>,
    layer: &'a Arc<Layer>,
}

impl<'a> Parts<'a> {
    pub fn new(cache: &'a Cache) -> Self {
        let (loaded, wanted, wanted_names, last_pages, last_blocks) = Default::default();
        Self {
            cache,
            is_guessing: false,
            has_guessed_wrong: false,
            loaded,
            wanted,
            wanted_names,
            last_index: None,
            last_pages,
            last_blocks,
        }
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
        let mut wanted = std::mem::take(&mut self.wanted);
        self.wanted_names.clear();
        // Directories may name further blocks, and then all of those cost one wait.
        let is_block = |want: &Want| matches!(want.part, Part::Block(_));
        if wanted.iter().any(|want| !is_block(want)) {
            wanted.retain(|want| !is_block(want));
        }
        let mut loads = stream::iter(wanted).map(load).buffer_unordered(LOADS_AT_ONCE);
        while let Some((want, item)) = loads.next().await {
            match item {
                Ok(item) => drop(self.loaded.insert((want.layer.record.id, want.part), item)),
                Err(_) if want.is_guess => self.has_guessed_wrong = true,
                Err(error) => return Err((Box::new(want), error)),
            }
        }
        Ok(())
    }

    /// Runs `ask`, whose parts may turn out not to be needed, unless such a part has failed to load.
    pub fn guess<T>(&mut self, ask: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.is_guessing = !self.has_guessed_wrong;
        let outcome = self.is_guessing.then(|| ask(self));
        self.is_guessing = false;
        outcome
    }

    pub fn have_all(&self) -> Result<(), Stop> {
        if self.wanted.is_empty() { Ok(()) } else { Err(Stop::Lacking) }
    }

    /// All of a directory, decoded. A look-up uses [`Self::index`].
    pub fn directory(&mut self, core: &Arc<Core>, layer: &Arc<Layer>) -> Option<Arc<Directory>> {
        match self.find(core, layer, Part::Directory, layer.record.directory, Reuse::Likely)? {
            Item::Directory(directory) => Some(directory),
            _ => unreachable!("an item is of the kind that its name says"),
        }
    }

    pub fn index(&mut self, core: &Arc<Core>, layer: &Arc<Layer>) -> Result<Arc<Index>, Lacking> {
        let id = layer.record.id;
        if let Some((_, index)) = self.last_index.as_ref().filter(|(last, _)| *last == id) {
            return Ok(index.clone());
        }
        let found = self.find(core, layer, Part::Index, layer.record.index_extent(), Reuse::Likely);
        match found.ok_or(Lacking)? {
            Item::Index(index) => Ok(self.last_index.insert((id, index)).1.clone()),
            _ => unreachable!("an item is of the kind that its name says"),
        }
    }

    pub fn pages<'b>(
        &'b mut self,
        core: &'b Arc<Core>,
        layer: &'b Arc<Layer>,
    ) -> LayerPages<'b, 'a> {
        LayerPages { parts: self, core, layer }
    }

    pub fn block(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        (number, extent): (usize, Extent),
        reuse: Reuse,
    ) -> Option<&Block> {
        let name = (layer.record.id, Part::Block(number));
        if let Some(place) = self.last_blocks.iter().position(|(last, _)| *last == name) {
            return Some(&self.last_blocks[place].1);
        }
        let Item::Block(block) = self.find(core, layer, name.1, extent, reuse)? else {
            unreachable!("an item is of the kind that its name says")
        };
        self.last_blocks.truncate(BLOCKS_AT_HAND - 1);
        self.last_blocks.push_front((name, block));
        Some(&self.last_blocks[0].1)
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
        if self.wanted_names.contains(&(id, part)) {
            return None;
        }
        let load = || self.cache.load_at_once(layer, part, extent, reuse);
        let item = self.cache.part(id, part).or_else(load);
        if item.is_none() {
            let (core, layer, is_guess) = (core.clone(), layer.clone(), self.is_guessing);
            self.wanted.push(Want { core, layer, part, extent, is_guess });
            self.wanted_names.insert((id, part));
        }
        item
    }
}

impl Pages for LayerPages<'_, '_> {
    fn page(&mut self, place: PagePlace) -> Result<&Page, Lacking> {
        let Self { parts, core, layer } = self;
        let name = (layer.record.id, place.into());
        if let Some(at_hand) = parts.last_pages.iter().position(|(last, _)| *last == name) {
            return Ok(&parts.last_pages[at_hand].1);
        }
        let found = parts.find(core, layer, name.1, place.extent, Reuse::Likely);
        let Item::Page(page) = found.ok_or(Lacking)? else {
            unreachable!("an item is of the kind that its name says")
        };
        parts.last_pages.truncate(PAGES_AT_HAND - 1);
        parts.last_pages.push_front((name, page));
        Ok(&parts.last_pages[0].1)
    }
}
