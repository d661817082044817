//! The compute host: one unmodified Postgres for each awake branch, with no durable file.
//!
//! ```text
//!  gateway ─► session ─► Postgres (sandbox) ─► files ─► storage ─► page servers
//!                           ▲                    └────► log ─────► acceptors
//!                         keeper
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `host` | answers the controller, and admits and owns the computes |
//! | `compute`, `fate` | joins the parts of one compute, and ends them together |
//! | `session` | carries a client's bytes |
//! | `sandbox` | starts Postgres, confines it, and clears it away |
//! | `files`, `storage` | the data directory: written pages laid over those of page servers |
//! | `warming` | reads ahead of Postgres |
//! | `log` | turns writes to the log into commits, while it is the writer |
//! | `keeper`, `pace` | drop written pages once storage has them, or else slow the writer |
//! | `statistics` | carries autovacuum's counts from one compute to the next |

mod allocator;
mod compute;
mod fate;
mod files;
mod host;
mod keeper;
mod log;
mod metrics;
mod options;
mod pace;
mod sandbox;
mod session;
mod statistics;
mod storage;
mod warming;

pub use allocator::LazyBuffers;
pub use host::run;
pub use options::Options;
pub use sandbox::run_launcher_if_asked;
