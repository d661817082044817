//! The compute host: one unmodified Postgres for each awake branch, with no durable file.
//!
//! ```text
//!  client ◄──────────────► Postgres + preloaded library ─► scratch
//!     ▲ socket handed over          │ misses        │ WAL
//!  gateway ─► session            requests          wal ─► acceptors
//!                                   └─► storage ─► page servers
//! ```
//!
//! Each module builds only on those below it.
//!
//! | Module | Job |
//! |---|---|
//! | `host` | answers the controller, and admits and owns the computes |
//! | `logins` | checks roles, and logs in the connections that Postgres makes to itself |
//! | `compute` | joins the parts of one compute |
//! | `launch` | applies a branch's settings to a start |
//! | `session` | hands a client's socket to Postgres, and has the last word on it |
//! | `requests` | answers the library that is preloaded into Postgres |
//! | `storage` | reads pages at the compute's read LSN, and judges which may be evicted |
//! | `wal` | turns Postgres's WAL into commits on a quorum, while the compute is the writer |
//! | `postmaster` | starts Postgres in a sandbox, ahead of need |
//! | `loopbacks` | queues the connections that Postgres makes to itself |
//! | `branch_settings` | holds a branch's settings to the operator's limits |
//! | `server_log` | keeps the end of what Postgres prints |
//! | `scratch_disk` | shares the disk among the computes' scratch files |
//! | `termination` | ends all parts of a compute together |

mod branch_settings;
mod compute;
mod host;
mod launch;
mod logins;
mod loopbacks;
mod metrics;
mod options;
mod postmaster;
mod requests;
mod scratch_disk;
mod server_log;
mod session;
mod storage;
mod termination;
mod wal;

pub use host::run;
pub use options::Options;
pub use postmaster::LIBRARY;
