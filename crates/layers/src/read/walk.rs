//! The descent for one key: through memtables and runs, newest first, then through ancestors.

use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Key, Lsn, Result};

use super::chain::{Chain, Purpose};
use super::parts::{Parts, Stop};
use crate::format::Directory;
use crate::memtable::Memtable;
use crate::run::Run;
use crate::storage::Layer;
use crate::timeline::Core;

/// A cold read asks for this many directories at once, rather than a round trip for each.
const DIRECTORIES_AHEAD: usize = 16;

struct Walk<'a, 'cache> {
    chain: Chain,
    parts: &'a mut Parts<'cache>,
    /// Once a directory is lacking, the walk goes on only to note which others are.
    directories_lacking: usize,
}

impl Core {
    pub(super) fn walk(
        self: &Arc<Self>,
        key: Key,
        at: Lsn,
        purpose: Purpose,
        parts: &mut Parts,
    ) -> Result<Chain, Stop> {
        let mut walk = Walk { chain: Chain::new(key, purpose), parts, directories_lacking: 0 };
        for (core, at) in self.lineage(at) {
            let snapshot = core.snapshot();
            if matches!(purpose, Purpose::Read(_)) || !Arc::ptr_eq(core, self) {
                match snapshot.check_readable(core, at) {
                    Err(_) if walk.directories_lacking > 0 => break,
                    outcome => outcome?,
                }
            }
            for memtable in snapshot.memtables().filter(|memtable| memtable.after < at) {
                walk.visit_memtable(core, memtable, at)?;
                if walk.chain.is_complete {
                    return Ok(walk.chain);
                }
            }
            for run in snapshot.runs().filter(|run| run.after < at) {
                walk.visit_run(core, run, at)?;
                if walk.chain.is_complete {
                    return Ok(walk.chain);
                }
            }
        }
        if walk.directories_lacking > 0 {
            return Err(Stop::Lacking);
        }
        walk.chain.link(None)?;
        Ok(walk.chain)
    }
}

impl Walk<'_, '_> {
    fn visit_memtable(&mut self, core: &Core, memtable: &Memtable, at: Lsn) -> Result<()> {
        if self.directories_lacking > 0 {
            return Ok(());
        }
        let (chain, contents) = (&mut self.chain, memtable.contents.read());
        chain.erased_at = contents.erasures.latest(chain.key, at);
        if let Some((versions, follows)) = contents.versions(chain.key, at) {
            chain.layers_visited += 1;
            for (position, kind, value) in versions {
                chain.take(core, position, kind, || Bytes::copy_from_slice(value))?;
                if chain.is_complete {
                    return Ok(());
                }
            }
            chain.expects = follows;
        }
        chain.is_complete = chain.erased_at.is_some();
        Ok(())
    }

    fn visit_run(&mut self, core: &Arc<Core>, run: &Run, at: Lsn) -> Result<(), Stop> {
        for layer in run.layers_of(self.chain.key, at) {
            match self.parts.directory(core, layer) {
                Some(directory) if self.directories_lacking == 0 => {
                    self.visit_layer(core, layer, &directory, at)?;
                }
                Some(_) => {}
                None => self.directories_lacking += 1,
            }
            if self.chain.is_complete {
                return Ok(());
            }
            // The earlier layers of a key that fills several are seldom needed.
            if self.directories_lacking > 0 {
                break;
            }
        }
        match self.directories_lacking {
            0 => self.chain.is_complete = self.chain.erased_at.is_some(),
            DIRECTORIES_AHEAD.. => return Err(Stop::Lacking),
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
    ) -> Result<(), Stop> {
        let chain = &mut self.chain;
        chain.erased_at = directory.erasures.latest(chain.key, at);
        let Ok(key_number) = directory.search(chain.key) else { return Ok(()) };
        let links = directory.links(key_number);
        let sees_last = layer.record.newest <= at && chain.erased_at.is_none();
        if let (Purpose::Measure, true, Some(depth)) = (chain.purpose, sees_last, links.depth) {
            return Ok(chain.take_summary(links.last, depth)?);
        }
        chain.layers_visited += 1;
        let mut took_any = false;
        for number in directory.blocks_of(key_number, at) {
            let block = self.parts.block(core, layer, directory, number).ok_or(Stop::Lacking)?;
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
