//! The log survives lost, old, damaged and lagging acceptors, and never fills a disk.

mod ancestors;
mod credentials;
mod disks;
mod durability;
mod floors;
mod last_copy;
mod late_commits;
mod ledger;
mod members;
mod neighbours;
mod overlapping_flushes;
mod places;
mod purged;
mod reboots;
pub mod rescue;
mod rescued_times;
mod resumed;
mod space;
mod survivors;
mod tails;
mod undone;
mod volumes;
mod zones;
