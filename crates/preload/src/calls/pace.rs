//! Pauses a process that writes WAL faster than page servers ingest it.
//!
//! The library notices that in calls that Postgres makes under its locks. So it only asks for the
//! pause there, and Postgres grants it where it would take a cancel.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex};

use silt_preload_protocol::monotonic_nanos;

use super::COMPUTE;
use crate::compute::Compute;
use crate::link::lock;
use crate::pace::Account;
use crate::postgres::pause;

static ACCOUNT: LazyLock<Mutex<Account>> = LazyLock::new(Mutex::default);

/// For the postmaster, whose children inherit the hook.
pub unsafe fn follow() {
    unsafe { pause::prepare(pause_while_owing) };
}

/// Before a statement that may write. A transaction that has not written yet pays for earlier ones.
pub fn before_statement(compute: &Compute) {
    look(compute, !pause::has_written());
}

/// For any read or write of a file. Work that writes much WAL makes one every few pages.
pub fn amid_work(compute: &Compute) {
    look(compute, false);
}

fn look(compute: &Compute, is_between_transactions: bool) {
    let rate = &compute.control.wal_rate;
    // A signal handler may write while its process pauses.
    let Ok(mut account) = ACCOUNT.try_lock() else { return };
    if account.charge(rate, pause::own_wal_bytes(), is_between_transactions)
        && account.pay(rate, monotonic_nanos()).is_some()
    {
        rate.pauses.fetch_add(1, Relaxed);
        pause::request();
    }
}

/// After an interrupt that ends nothing, the rest is still owed.
fn pause_while_owing() {
    let (rate, mut account) = (&COMPUTE.wait().control.wal_rate, lock(&ACCOUNT));
    while !pause::is_interrupted()
        && let Some(time) = account.pay(rate, monotonic_nanos())
    {
        std::thread::sleep(time);
    }
}
