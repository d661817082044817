//! Keeps a read-only compute of Postgres 17 from refusing logins for a trigger that does not fire.
//!
//! A login that finds none to fire takes a lock to clear `dathasloginevt`, which a standby refuses.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use super::{TransactionCallback, function, major, standby, variable};

/// `XACT_EVENT_PRE_COMMIT`, `EVT_Login` and `SESSION_REPLICATION_ROLE_REPLICA`.
const PRE_COMMIT: c_int = 5;
const LOGIN: c_int = 4;
const REPLICA: c_int = 1;

/// How a `List` begins, in `pg_list.h`.
#[repr(C)]
struct Triggers {
    _tag: c_int,
    length: c_int,
    _capacity: c_int,
    elements: *const *const Trigger,
}

/// How `EventTriggerCacheItem` begins, in `evtcache.h`.
#[repr(C)]
struct Trigger {
    _function: u32,
    enabled: u8,
}

/// Clears this backend's own copy of the flag, once it has its database, if no trigger will fire.
///
/// # Safety
/// Only inside the authentication hook.
pub unsafe fn skip_if_none_fires() {
    if major() == 17 && standby::is_standby() {
        // SAFETY: this is its type in `xact.h`.
        unsafe {
            call!(c"RegisterXactCallback"(on_event => TransactionCallback, null_mut() => *mut c_void) -> ());
        }
    }
}

unsafe extern "C" fn on_event(event: c_int, _: *mut c_void) {
    if event != PRE_COMMIT {
        return;
    }
    // SAFETY: these are their types in `miscadmin.h`, `trigger.h` and `evtcache.h`. The transaction
    // is still open, and there is nothing to drop if Postgres leaves by `longjmp`.
    unsafe {
        let has_triggers = variable::<bool>(c"MyDatabaseHasLoginEventTriggers");
        if *has_triggers {
            let is_replica = *variable::<c_int>(c"SessionReplicationRole") == REPLICA;
            let idle = if is_replica { b'O' } else { b'R' };
            let all = call!(c"EventCacheLookup"(LOGIN => c_int) -> *const Triggers).as_ref();
            *has_triggers = all.is_some_and(|all| {
                (0..all.length as usize).any(|at| (**all.elements.add(at)).enabled != idle)
            });
        }
    }
}
