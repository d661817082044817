//! The descent through memtables and runs, newest first, and then through ancestors.
//!
//! All keys of a batch descend together, so that neighbours share each lock, directory and block.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use silt_base::{Key, Lsn, Result};

use super::chain::{Chain, Purpose};
use super::parts::{Parts, Stop};
use crate::format::{Extent, Lacking, Listed};
use crate::memtable::Contents;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::{Core, Snapshot};
use crate::version::Kind;

/// A cold read asks for this many directories at once, rather than a round trip for each.
const DIRECTORIES_AHEAD: usize = 16;
/// Of one key in one layer. Only a chain that could not be cut has more.
const BLOCKS_AHEAD: usize = 16;
const DELTA_COPIES_BYTES: usize = 2 << 10;

/// One key's way down.
pub struct Walk {
    chain: Chain,
    progress: Progress,
}

/// Once a part is lacking, a walk can only go on to guess which others it will lack.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Collecting,
    /// It lacks parts of so many directories, and asks for those of older layers.
    GuessingDirectories(usize),
    /// It has to wait for object storage, and asks for the older blocks of its chain.
    GuessingBlocks,
    /// It cannot go on, or need not, until what is lacking has been loaded.
    Stuck,
}

impl Core {
    /// Takes each of `walks` as far as the parts that are at hand allow. They share one purpose.
    pub(super) fn descend(
        self: &Arc<Self>,
        walks: &mut [Walk],
        at: Lsn,
        parts: &mut Parts,
    ) -> Result<(), Stop> {
        for (core, at) in self.lineage(at) {
            if going(walks).next().is_none() {
                break;
            }
            let snapshot = core.snapshot();
            let is_ancestor = !Arc::ptr_eq(core, self);
            if going(walks).any(|walk| walk.needs_check(is_ancestor)) {
                self.check_entry(core, &snapshot, at)?;
            }
            let measured_upto = if is_ancestor { core.measured_upto(&snapshot) } else { Lsn::MAX };
            going(walks).for_each(|walk| walk.chain.measured_upto = measured_upto);
            core.visit(&snapshot, walks, at, parts)?;
        }
        Ok(())
    }

    /// How far a descendant may rely on where this timeline's chains are cut.
    ///
    /// Another server may upload what no manifest has yet, with other cuts. A chain can then be longer
    /// than was measured by all of this timeline's part. The promised bound has room for one such part,
    /// and that goes to the tenant's first timeline, which most forks come from.
    fn measured_upto(&self, snapshot: &Snapshot) -> Lsn {
        let is_fork = self.parent.is_some() && !self.forks_from_image();
        if is_fork { snapshot.published_upto } else { Lsn::MAX }
    }

    fn visit(
        self: &Arc<Self>,
        snapshot: &Snapshot,
        walks: &mut [Walk],
        at: Lsn,
        parts: &mut Parts,
    ) -> Result<()> {
        for memtable in snapshot.memtables().filter(|memtable| memtable.after < at) {
            let mut locked = None;
            for walk in going(walks) {
                let contents = locked.get_or_insert_with(|| memtable.contents.read());
                walk.visit_memtable(self, contents, at)?;
            }
        }
        for run in snapshot.runs().filter(|run| run.after < at) {
            for walk in going(walks) {
                walk.visit_run(self, run, at, parts)?;
            }
        }
        Ok(())
    }
}

fn going(walks: &mut [Walk]) -> impl Iterator<Item = &mut Walk> {
    walks.iter_mut().filter(|walk| walk.is_going())
}

/// Deltas are small and are dropped together, so they share allocations.
fn copy_into(shared: &mut BytesMut, kind: Kind, value: &[u8]) -> Bytes {
    if kind != Kind::Delta {
        return Bytes::copy_from_slice(value);
    }
    if shared.capacity() < value.len() {
        *shared = BytesMut::with_capacity(value.len().max(DELTA_COPIES_BYTES));
    }
    shared.extend_from_slice(value);
    shared.split().freeze()
}

impl Walk {
    pub fn new(key: Key, purpose: Purpose) -> Self {
        Self { chain: Chain::new(key, purpose), progress: Progress::Collecting }
    }

    pub fn finish(mut self) -> Result<Chain, Stop> {
        if self.progress != Progress::Collecting {
            return Err(Stop::Lacking);
        }
        if !self.chain.is_complete {
            self.chain.link(None)?;
        }
        Ok(self.chain)
    }

    fn is_going(&self) -> bool {
        !self.chain.is_complete && self.progress != Progress::Stuck
    }

    /// Whether it relies on the position being readable in the timeline that it enters.
    fn needs_check(&self, is_ancestor: bool) -> bool {
        self.progress == Progress::Collecting
            && (is_ancestor || matches!(self.chain.purpose, Purpose::Read(_)))
    }

    fn visit_memtable(&mut self, core: &Core, contents: &Contents, at: Lsn) -> Result<()> {
        if self.progress != Progress::Collecting {
            let mut versions =
                contents.versions(self.chain.key, at).into_iter().flat_map(|it| it.0);
            if versions.any(|(_, kind, _)| kind != Kind::Delta) {
                self.progress = Progress::Stuck;
            }
            return Ok(());
        }
        let chain = &mut self.chain;
        chain.erased_at = contents.erasures.latest(chain.key, at);
        if let Some((versions, follows)) = contents.versions(chain.key, at) {
            chain.layers_visited += 1;
            let mut copies = BytesMut::new();
            for (position, kind, value) in versions {
                chain.take(core, position, kind, || copy_into(&mut copies, kind, value))?;
                if chain.is_complete {
                    return Ok(());
                }
            }
            chain.expects = follows;
        }
        chain.is_complete = chain.erased_at.is_some();
        Ok(())
    }

    fn visit_run(
        &mut self,
        core: &Arc<Core>,
        run: &SortedRun,
        at: Lsn,
        parts: &mut Parts,
    ) -> Result<()> {
        for layer in run.layers_of(self.chain.key, at) {
            let outcome = match self.progress {
                Progress::Collecting => self.visit_layer(core, layer, at, parts)?,
                _ => self.guess(core, layer, at, parts),
            };
            self.progress = outcome.unwrap_or(match self.progress {
                Progress::GuessingDirectories(count) if count + 1 < DIRECTORIES_AHEAD => {
                    Progress::GuessingDirectories(count + 1)
                }
                Progress::GuessingDirectories(_) => Progress::Stuck,
                _ => Progress::GuessingDirectories(1),
            });
            // The earlier layers of a key that fills several are seldom needed.
            if self.chain.is_complete || self.progress != Progress::Collecting {
                return Ok(());
            }
        }
        self.chain.is_complete =
            self.progress == Progress::Collecting && self.chain.erased_at.is_some();
        Ok(())
    }

    /// Collects the key's versions. The inner error is for a part of the directory.
    fn visit_layer(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        at: Lsn,
        parts: &mut Parts,
    ) -> Result<Result<Progress, Lacking>> {
        let chain = &mut self.chain;
        let Ok(index) = parts.index(core, layer) else { return Ok(Err(Lacking)) };
        chain.erased_at = index.erasures.latest(chain.key, at);
        let Listed { number, links } = match index.find(chain.key, &mut parts.pages(core, layer)) {
            Ok(Some(listed)) => listed,
            other => return Ok(other.map(|_| Progress::Collecting)),
        };
        let sees_last =
            layer.record.newest <= at.min(chain.measured_upto) && chain.erased_at.is_none();
        if let (Purpose::Measure, true, Some(depth)) = (chain.purpose, sees_last, links.depth) {
            return chain.take_summary(links.last, depth).map(|()| Ok(Progress::Collecting));
        }
        chain.layers_visited += 1;
        let (mut blocks, mut took_any) = (index.blocks_of(number, at), false);
        loop {
            let place = match blocks.next(&mut parts.pages(core, layer)) {
                Ok(Some(place)) => place,
                Ok(None) => break,
                Err(Lacking) => return Ok(Ok(Progress::Stuck)),
            };
            let Some(block) = parts.block(core, layer, place, chain.reuse()) else {
                return Ok(Ok(self.after_lacking(core, layer, place.1, at, parts)));
            };
            for version in block.versions_of(number, at) {
                chain.take(core, version.position, version.kind, || block.value(version))?;
                if chain.is_complete {
                    return Ok(Ok(Progress::Collecting));
                }
                took_any = true;
            }
        }
        if took_any {
            chain.expects = links.follows;
        }
        Ok(Ok(Progress::Collecting))
    }

    /// A wait for the local disk is too short to be worth guesses, which may wait for object storage.
    fn after_lacking(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        block: Extent,
        at: Lsn,
        parts: &mut Parts,
    ) -> Progress {
        if parts.cache.is_local(layer, block) {
            return Progress::Stuck;
        }
        self.progress = Progress::GuessingBlocks;
        self.guess(core, layer, at, parts).unwrap_or(Progress::Stuck)
    }

    fn guess(
        &self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        at: Lsn,
        parts: &mut Parts,
    ) -> Result<Progress, Lacking> {
        parts.guess(|parts| self.ask_ahead(core, layer, at, parts)).unwrap_or(Ok(Progress::Stuck))
    }

    /// Asks for the parts of `layer` that the walk is likely to need.
    fn ask_ahead(
        &self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        at: Lsn,
        parts: &mut Parts,
    ) -> Result<Progress, Lacking> {
        let (key, index) = (self.chain.key, parts.index(core, layer)?);
        let is_erased = index.erasures.latest(key, at).is_some();
        let Some(Listed { number, links }) = index.find(key, &mut parts.pages(core, layer))? else {
            return Ok(if is_erased { Progress::Stuck } else { self.progress });
        };
        let is_summed_up =
            links.depth.is_some() && layer.record.newest <= at.min(self.chain.measured_upto);
        if self.chain.purpose == Purpose::Measure && is_summed_up {
            return Ok(Progress::Stuck);
        }
        let goes_on = match self.progress {
            Progress::GuessingBlocks => links.has_only_deltas,
            _ => links.follows.is_some(),
        } && !is_erased;
        if self.progress == Progress::GuessingBlocks {
            let mut blocks = index.blocks_of(number, at);
            // Unless the chain goes on, the first block may end it.
            for _ in 0..if goes_on { BLOCKS_AHEAD } else { 1 } {
                let Some(place) = blocks.next(&mut parts.pages(core, layer))? else { break };
                parts.block(core, layer, place, self.chain.reuse());
            }
        }
        Ok(if goes_on { self.progress } else { Progress::Stuck })
    }
}
