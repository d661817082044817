//! What surrounds a cluster: the command line, the documents, the console and the benchmarks.

mod agents;
mod benchmarks;
mod bisect;
mod dashboard;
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
mod reports;
mod scrubs;
mod timing;

/// One of the programs that `scripts/setup.sh` installs from PyPI.
fn python_tool(name: &str) -> tokio::process::Command {
    tokio::process::Command::new(format!("/opt/silt/python-tools/bin/{name}"))
}
