//! Directories that real releases wrote, packed by `scripts/record-release.py`.

mod old_data;
mod old_tails;
mod old_wal;
mod origins;
mod paged_layers;
mod release;
mod superusers;
mod time_to_live;
mod unlogged_indexes;
