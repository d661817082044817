//! The compute host: one unmodified Postgres for each awake branch, with no durable file.
//!
//! ```text
//!  gateway ─► session ─► Postgres (sandbox) ─► files ─► storage ─► page servers
//!                           ▲                    └────► log ─────► acceptors
//!                         keeper
//! ```
//!
//! `host` answers the controller and owns the computes, and `compute` joins the parts of one.

mod allocator;
mod compute;
mod fate;
mod files;
mod giants;
mod host;
mod keeper;
mod log;
mod metrics;
mod options;
mod pace;
mod sandbox;
mod session;
mod standing;
mod statistics;
mod storage;
mod warming;

pub use allocator::LazyBuffers;
pub use host::run;
pub use options::Options;
pub use sandbox::run_launcher_if_asked;
