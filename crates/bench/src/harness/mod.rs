//! What every benchmark needs: a cluster, a stock Postgres, statistics and a report.

mod processes;
mod report;
mod session;
mod statistics;
mod stock;

pub use processes::{peak_memory, processor_time};
pub use report::Report;
pub use session::{Session, abbreviated, sql_error};
pub use statistics::{Samples, Zipf, exponential, milliseconds};
pub use stock::{StockOptions, StockPostgres};
