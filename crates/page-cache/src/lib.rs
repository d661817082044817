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
//! | `view` | the caches that one compute reads, and which of them answers for a key |
//! | `caches` | opens, closes and deletes caches, to keep within the host's limits |
//! | `fill` | fetches a timeline's pages in the background |
//! | `timeline` | one timeline's files |
//! | `versions` | which version of a page holds at which LSN, without I/O |
//! | `sizes` | the lengths of a timeline's relations |
//! | `page` | a page as it is cached |

mod caches;
mod fill;
mod metrics;
mod page;
mod sizes;
mod timeline;
mod versions;
mod view;

pub use caches::PageCaches;
pub use page::{Fetched, key_of, page_key};
pub use sizes::Sizes;
pub use view::View;
