//! Follows a transaction's use of sequences and advisory locks, which no snapshot covers.
//!
//! Postgres tells of a function's call only as it sets the call up, once for each statement, or in
//! PL/pgSQL for each transaction. It may leave these functions by `longjmp`.

use std::cell::Cell;

use crate::compute::Compute;
use crate::postgres;
use crate::session::Event;

/// In `pg_proc.dat`.
const NEXTVAL: u32 = 1574;

thread_local! {
    /// Whether the executor is setting up a statement that changes rows. No cursor holds one open.
    static IS_STARTING_CHANGE: Cell<bool> = const { Cell::new(false) };
    static HAS_DRAWN: Cell<bool> = const { Cell::new(false) };
}

/// Runs `start`, which is the executor's.
pub fn around_start(is_change: bool, start: impl FnOnce()) {
    IS_STARTING_CHANGE.set(is_change);
    start();
    IS_STARTING_CHANGE.set(false);
}

pub fn before_call(compute: &Compute, function: u32) {
    match function {
        NEXTVAL => {
            HAS_DRAWN.set(true);
            let event = if IS_STARTING_CHANGE.get() { Event::Draw } else { Event::SequenceCall };
            compute.sessions.note(event);
        }
        // From `pg_advisory_lock` to `pg_try_advisory_xact_lock_shared`, but for those that unlock.
        2880..=2883 | 2886..=2889 | 3089..=3096 => compute.sessions.note(Event::LockCall),
        _ => {}
    }
}

/// For a function that is not built in. A trigger in C can draw with no call.
pub fn before_added_function() {
    super::COMPUTE.get().inspect(|compute| compute.sessions.note(Event::AddedFunction));
}

/// One record covers a sequence's next 32 values, and Postgres leaves its flush to the transaction
/// that wrote it. That may be another, which is still open or has aborted.
pub unsafe fn before_commit() {
    if HAS_DRAWN.get() && !postgres::log::will_save_commit() {
        unsafe { postgres::log::flush() };
    }
}

/// An error may have ended the executor's start.
pub fn abort_subtransaction() {
    IS_STARTING_CHANGE.set(false);
}

pub fn end_transaction() {
    IS_STARTING_CHANGE.set(false);
    HAS_DRAWN.set(false);
}
