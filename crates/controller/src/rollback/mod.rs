//! Guards against a catalog that has gone back in time, as one restored from a backup has.
//!
//! | Modules | Job |
//! |---|---|
//! | `guard`, `shared_raises`, `witnesses`, `edition_copies` | record each change outside the catalog, and detect a catalog that lacks one |
//! | `members_object`, `records`, `held_records`, `acceptor_names` | keep in object storage what an old catalog needs to find later branches and their WAL |
//! | `catalog_restore`, `later_branches`, `twins`, `deadlines` | accept an old catalog, once an operator has given up the newest |
//! | `wal_search`, `unwritten` | find a timeline's WAL, or prove that it has none |
//! | `deletions` | free no space on the word of an old catalog |

mod acceptor_names;
mod catalog_restore;
mod deadlines;
mod deletions;
mod edition_copies;
mod guard;
mod held_records;
mod later_branches;
pub mod members_object;
mod records;
mod shared_raises;
mod twins;
mod unwritten;
mod wal_search;
mod witnesses;

pub use acceptor_names::AcceptorNames;
pub use catalog_restore::CatalogRestore;
pub use deletions::DeletionGate;
pub use edition_copies::EditionCopies;
pub use guard::CatalogRollbackGuard;
#[cfg(test)]
pub use guard::turns::TURN_PATIENCE;
pub use unwritten::Verified;
pub use wal_search::WalSearch;
pub use witnesses::Witnesses;
