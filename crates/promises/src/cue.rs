//! Lets the nemesis strike within a request that takes only milliseconds. It tells the checker nothing.

use tokio::sync::Notify;

/// Its waiters are woken just before a client asks for a fork that is started and answered early.
pub static EARLY_FORK: Notify = Notify::const_new();
