//! Lets the nemesis strike within a request that takes only milliseconds. It tells the checker nothing.

use tokio::sync::Notify;

/// Its waiters are woken just before a client asks for a fork that is started and answered early.
pub static EARLY_FORK: Notify = Notify::const_new();

/// The nemesis wakes one waiter, who then splits a tenant's shards.
pub static SPLIT_IS_WANTED: Notify = Notify::const_new();
/// Its waiters are woken just before a client asks for a split.
pub static SPLIT_BEGINS: Notify = Notify::const_new();
/// And these once the tenant shows its new count.
pub static SPLIT_HAS_SWITCHED: Notify = Notify::const_new();
