//! A compute host's copies of pages, so that its computes seldom wait for a page server.
//!
//! There is one cache for each timeline: a file of slots, and an index in memory. All forks of the
//! timeline are served from it, each at its own LSN. Both hold what the timeline wrote after a fork,
//! so neither is ever handed to a compute. `docs/internals/page-cache.md` has the design.
//!
//! Each module builds only on those below it.
//!
//! | Module | Job |
//! |---|---|
//! | `view` | what one compute gets of the caches |
//! | `fill` | fetches pages for a compute in the background |
//! | `plan` | which relations are worth fetching whole, without I/O |
//! | `scattered` | what to fetch of tables in which each compute reads other pages, without I/O |
//! | `recorder` | adds a compute's reads to the profiles, and loads and stores its timeline's |
//! | `levels` | the caches that one compute reads, and which of them answers for a key |
//! | `caches` | opens and closes caches and evicts their pages, to keep within the host's limits |
//! | `pacing` | how much fills may fetch, and how fast |
//! | `listings` | one call at a time for a timeline's changes, which no compute owns |
//! | `timeline` | one timeline's files |
//! | `versions` | which version of a page holds at which LSN, without I/O |
//! | `profile` | which pages the last few computes read, without I/O |
//! | `usage` | which pages to evict, without I/O |
//! | `sizes` | the lengths of a timeline's relations |
//! | `page` | a page as it is cached |

mod caches;
mod fill;
mod joins;
mod levels;
mod listings;
mod metrics;
mod pacing;
mod page;
mod plan;
mod profile;
mod recorder;
mod scattered;
mod sizes;
#[cfg(test)]
mod tests;
mod timeline;
mod usage;
mod versions;
mod view;

pub use caches::PageCaches;
pub use joins::{IndexedTable, Join, Joins};
pub use page::{Fetched, key_of, page_key};
pub use sizes::Sizes;
pub use view::View;
