//! What a host is short of, if anything.

use std::sync::Arc;
use std::time::Duration;

use silt_base::scheduling::RunQueue;

use crate::compute::Compute;
use crate::memory::Memory;

/// Processors are short when each has this many threads waiting, and this many computes in use.
const RUNNABLE_PER_CORE: usize = 3;
pub const IN_USE_PER_CORE: usize = 4;
/// They are also short when all are wanted, and each has a compute in use that is this young. More
/// brief runs at once would finish no more of them, and would only hold up commits.
pub const YOUTH: Duration = Duration::from_secs(2);
/// Lets a small host take up many long jobs before their wait in line runs out.
pub const YOUNG_ALLOWED_MIN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    Places,
    Memory,
    Processors,
}

/// What the machine and the host are doing at one instant.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub free_places: usize,
    pub is_hosting: bool,
    /// Computes that are starting or answering queries, as far as they count against one start.
    pub in_use: usize,
    pub young_in_use: usize,
    pub runnable_threads: usize,
    pub memory: Memory,
}

impl Load {
    pub fn of_machine() -> Self {
        Self {
            runnable_threads: RunQueue::open().threads().unwrap_or(0),
            memory: Memory::of_machine(),
            ..Self::default()
        }
    }

    /// For tests: as if the machine had little memory, and only these computes used it.
    pub fn with_little_memory(self, running: &[Arc<Compute>]) -> Self {
        let total = 512_u64 << 20;
        let used = running.iter().map(|compute| compute.memory_bytes()).sum();
        Self { memory: Memory { total, available: total.saturating_sub(used) }, ..self }
    }

    /// Other programs' load alone never keeps out a compute, since waiting would not help it.
    pub fn shortage(self, cores: usize) -> Option<Shortage> {
        if self.free_places == 0 {
            Some(Shortage::Places)
        } else if self.memory.deficit() > 0 && self.is_hosting {
            Some(Shortage::Memory)
        } else {
            let is_crowded = self.runnable_threads >= RUNNABLE_PER_CORE * cores
                && self.in_use >= IN_USE_PER_CORE * cores;
            let is_rushed =
                self.runnable_threads > cores && self.young_in_use >= cores.max(YOUNG_ALLOWED_MIN);
            (is_crowded || is_rushed).then_some(Shortage::Processors)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_short_only_of_what_its_own_computes_use() {
        let calm = Load {
            free_places: 1,
            memory: Memory { total: 100, available: 50 },
            ..Load::default()
        };
        let shortage = |load: Load| load.shortage(2);
        assert_eq!(shortage(Load { in_use: 400, ..calm }), None);
        assert_eq!(shortage(Load { free_places: 0, ..calm }), Some(Shortage::Places));
        let crowded = Load { runnable_threads: 90, ..calm };
        assert_eq!(shortage(Load { in_use: 7, ..crowded }), None);
        assert_eq!(shortage(Load { in_use: 8, ..crowded }), Some(Shortage::Processors));
        assert_eq!(shortage(Load { young_in_use: 8, runnable_threads: 2, ..calm }), None);
        let rushed = Load { young_in_use: 8, runnable_threads: 3, ..calm };
        assert_eq!(shortage(rushed), Some(Shortage::Processors));
        assert_eq!(shortage(Load { young_in_use: 7, ..rushed }), None);
        let cramped = Load { memory: Memory { available: 9, ..calm.memory }, ..calm };
        assert_eq!(shortage(cramped), None);
        assert_eq!(shortage(Load { is_hosting: true, ..cramped }), Some(Shortage::Memory));
    }
}
