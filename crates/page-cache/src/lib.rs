//! A compute host's copies of pages, which its computes read without asking anyone.
//!
//! There is one cache for each timeline: a file of slots, and an index in shared memory. All forks
//! of the timeline read it, each at its own LSN. `docs/internals/page-cache.md` has the design.
//!
//! Each module builds only on those below it.
//!
//! | Module | Job |
//! |---|---|
//! | `view` | the caches that one compute reads, and which of them answers for a key |
//! | `caches` | opens, closes and deletes caches, to keep within the host's limits |
//! | `fill` | fetches a timeline's pages in the background |
//! | `batch` | one request for pages that Postgres has not asked for |
//! | `timeline` | one timeline's files |
//! | `misses` | what Postgres has missed, which says what to fetch first |
//! | `shares` | divides the host's disk between the caches, without I/O |
//! | `versions` | which version of a page holds at which LSN, without I/O |
//! | `sizes` | the lengths of a timeline's relations |
//! | `page` | a page as it is cached |

mod batch;
mod caches;
mod fill;
mod metrics;
mod misses;
mod page;
mod shares;
mod sizes;
mod timeline;
mod versions;
mod view;

pub use caches::PageCaches;
pub use page::{Fetched, key_of, page_key};
pub use sizes::Sizes;
pub use view::{Reader, View};
