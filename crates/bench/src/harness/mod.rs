//! What every benchmark needs: a cluster, a stock Postgres, statistics and a report.

mod cluster;
mod counters;
mod insider;
mod local_node;
mod machines;
mod processes;
mod report;
mod runs_branch;
mod session;
mod statistics;
mod stock;
mod tls;

pub use cluster::{Branch, Cluster};
pub use counters::{Counters, Counts, Monitors, StepCounts};
pub use insider::{Credentials, Insider};
pub use local_node::{LocalNode, silt};
pub use machines::ProcessorTimes;
pub use processes::reaped_processor_time;
pub use report::Report;
pub use runs_branch::RunsBranch;
pub use session::{Session, abbreviated, sql_error};
pub use statistics::{Samples, Zipf, exponential, milliseconds};
pub use stock::{StockOptions, StockPostgres, output_of};
pub use tls::trust;

/// Tells the person who is waiting what is going on. Standard output is for the report alone.
pub fn progress(doing: impl std::fmt::Display) {
    eprintln!("{doing}");
}

/// The given seed, or a new one, which is printed so that the run can be repeated.
pub fn choose_seed(given: Option<u64>) -> u64 {
    let seed = given.unwrap_or_else(|| rand::random::<u32>().into());
    progress(format_args!("seed {seed}"));
    seed
}
