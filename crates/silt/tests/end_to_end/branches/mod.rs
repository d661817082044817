//! How data gets into a branch and out of it: forks, imports and exports.

mod forks;
mod import_export;
mod large_imports;
mod transfer_faults;
