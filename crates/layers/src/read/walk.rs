//! The descent through memtables and runs, newest first, and then through ancestors.
//!
//! All keys of a batch descend together, so that neighbours share each lock, directory and block.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use silt_base::{Key, Lsn, Result};

use super::chain::{Chain, Purpose};
use super::parts::{Parts, Stop};
use crate::format::Directory;
use crate::memtable::Contents;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::{Core, Snapshot};
use crate::version::Kind;

/// A cold read asks for this many directories at once, rather than a round trip for each.
const DIRECTORIES_AHEAD: usize = 16;
const DELTA_COPIES_BYTES: usize = 2 << 10;

/// One key's way down.
pub struct Walk {
    chain: Chain,
    /// Once a directory is lacking, the walk goes on only to note which others are.
    directories_lacking: usize,
    /// It cannot go on, or need not, until what is lacking has been loaded.
    is_stuck: bool,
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
            core.visit(&snapshot, walks, at, parts)?;
        }
        Ok(())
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
    walks.iter_mut().filter(|walk| !walk.chain.is_complete && !walk.is_stuck)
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
        Self { chain: Chain::new(key, purpose), directories_lacking: 0, is_stuck: false }
    }

    pub fn finish(mut self) -> Result<Chain, Stop> {
        if self.is_stuck || self.directories_lacking > 0 {
            return Err(Stop::Lacking);
        }
        if !self.chain.is_complete {
            self.chain.link(None)?;
        }
        Ok(self.chain)
    }

    /// Whether it relies on the position being readable in the timeline that it enters.
    fn needs_check(&self, is_ancestor: bool) -> bool {
        self.directories_lacking == 0
            && (is_ancestor || matches!(self.chain.purpose, Purpose::Read(_)))
    }

    fn visit_memtable(&mut self, core: &Core, contents: &Contents, at: Lsn) -> Result<()> {
        if self.directories_lacking > 0 {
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
            match parts.directory(core, layer) {
                Some(directory) if self.directories_lacking == 0 => {
                    self.visit_layer(core, layer, &directory, at, parts)?;
                }
                Some(_) => {}
                None => self.directories_lacking += 1,
            }
            if self.chain.is_complete || self.is_stuck {
                return Ok(());
            }
            // The earlier layers of a key that fills several are seldom needed.
            if self.directories_lacking > 0 {
                break;
            }
        }
        match self.directories_lacking {
            0 => self.chain.is_complete = self.chain.erased_at.is_some(),
            DIRECTORIES_AHEAD.. => self.is_stuck = true,
            _ => {}
        }
        Ok(())
    }

    fn visit_layer(
        &mut self,
        core: &Arc<Core>,
        layer: &Arc<Layer>,
        directory: &Directory,
        at: Lsn,
        parts: &mut Parts,
    ) -> Result<()> {
        let chain = &mut self.chain;
        chain.erased_at = directory.erasures.latest(chain.key, at);
        let Ok(key_number) = directory.search(chain.key) else { return Ok(()) };
        let links = directory.links(key_number);
        let sees_last = layer.record.newest <= at && chain.erased_at.is_none();
        if let (Purpose::Measure, true, Some(depth)) = (chain.purpose, sees_last, links.depth) {
            return chain.take_summary(links.last, depth);
        }
        chain.layers_visited += 1;
        let mut took_any = false;
        for number in directory.blocks_of(key_number, at) {
            let Some(block) = parts.block(core, layer, directory, number, chain.reuse()) else {
                self.is_stuck = true;
                return Ok(());
            };
            for version in block.versions_of(key_number, at) {
                chain.take(core, version.position, version.kind, || block.value(version))?;
                if chain.is_complete {
                    return Ok(());
                }
                took_any = true;
            }
        }
        if took_any {
            chain.expects = links.follows;
        }
        Ok(())
    }
}
