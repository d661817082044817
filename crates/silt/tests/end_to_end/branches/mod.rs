//! How data gets into a branch and out of it: forks, imports and exports.

mod asynchronous_commits;
mod forks;
mod import_answers;
mod import_export;
mod import_omissions;
pub mod import_sources;
pub mod resumed_imports;
mod shown_commits;
mod streamed_imports;
pub mod transfer_faults;
