//! What surrounds a cluster: the command line, the documents, the console and the benchmarks.

mod benchmarks;
mod diffs;
mod doctor;
mod documents;
mod failed_runs;
mod fleet;
mod forwarders;
mod integrations;
mod local_cluster;
mod mentions;
mod operators;
mod scrubs;
mod timing;
