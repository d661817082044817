//! The store, tested through its public interface on object storage that can be broken.

mod chains;
mod cold;
mod damage;
mod directories;
mod erasures;
mod history;
mod imports;
mod large_records;
mod large_tenants;
mod last_copy;
mod limits;
mod long_merges;
mod manifest_parts;
mod merges;
mod model;
mod old_data;
mod overflow;
mod ownership;
mod partial_residency;
mod reads;
mod residency;
mod salvage;
mod small_disk;
mod support;
mod versioning;
