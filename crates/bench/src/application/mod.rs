//! The application that the benchmarks run: a code-review platform, and a model of its data.
//!
//! A [`Dataset`] is loaded into a tenant. A [`Primary`] then commits to it, and its [`History`]
//! can say what the database held at any [`Moment`]. A [`Script`] is a migration and a test suite
//! in which every statement comes with the answer that a [`Model`] expects.
//!
//! Benchmarks that need only bulk use [`Documents`] or [`SparseTables`], and those of commits use [`pgbench`].

pub mod ballast;
mod dataset;
mod documents;
mod history;
mod load;
mod migrations;
mod model;
pub mod pgbench;
mod popularity;
mod primary;
mod prose;
mod script;
mod sparse;
mod stalls;
mod suite;

pub use dataset::Dataset;
pub use documents::Documents;
pub use history::{History, Moment, Window};
pub use migrations::MigrationClass;
pub use model::Model;
pub use primary::{Pace, Primary};
pub use prose::Prose;
pub use script::{Outcome, Script};
pub use sparse::SparseTables;
pub use stalls::Stalls;
pub use suite::Suite;

#[cfg(test)]
mod tests;
