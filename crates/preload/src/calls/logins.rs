//! Refuses a role whose `VALID UNTIL` has passed, and a superuser that a branch's password may not open.
//! It also finds the superuser as which operators and the host log in.
//!
//! Postgres looks at that date only when it checks a password, which here is the gateway's job. The
//! backend is about to read the role's row anyway, so checking it there costs a login nothing.

use std::ffi::{CStr, c_int};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use silt_preload_protocol::FIRST_SUPERUSER;

use super::COMPUTE;
use crate::postgres::logins::{self, AuthenticationHook, Port};
use crate::postgres::parameters::{self, SetBy};
use crate::postgres::{connection, host_sessions, login_triggers};

const APP_ROLE: &CStr = c"app";

static NEXT_HOOK: OnceLock<Option<AuthenticationHook>> = OnceLock::new();
static IS_RESERVE_LOWERED: AtomicBool = AtomicBool::new(false);
static TRANSACTION_TIMEOUT: OnceLock<Option<c_int>> = OnceLock::new();

/// For the postmaster, whose children inherit the hook.
pub unsafe fn check_expiry() {
    NEXT_HOOK.get_or_init(|| unsafe { logins::replace_authentication_hook(on_login) });
}

/// For a new backend. A login is a transaction, which may have to wait for storage, and the host's own
/// `options` come too late for it. So it begins without `transaction_timeout`.
pub fn lift_transaction_timeout() {
    TRANSACTION_TIMEOUT.get_or_init(|| logins::replace_transaction_timeout(0));
}

unsafe extern "C" fn on_login(port: *const Port, status: c_int) {
    if let Some(&Some(millis)) = TRANSACTION_TIMEOUT.get() {
        logins::replace_transaction_timeout(millis);
    }
    let is_operator = COMPUTE.get().is_some_and(|compute| compute.sessions.is_operators())
        && unsafe { logins::user_name(port) }.to_bytes() == FIRST_SUPERUSER.as_bytes();
    if is_operator {
        unsafe { logins::replace_user_name(port, operators_role()) };
    }
    if COMPUTE.get().is_some_and(|compute| compute.sessions.is_hidden()) {
        unsafe { host_sessions::hide() };
    }
    let role = unsafe { logins::user_name(port) };
    // Nobody else could change the date of an operator's role back.
    if !is_operator && unsafe { logins::has_expired(role) } {
        unsafe { logins::refuse_as_expired(role) };
    }
    if COMPUTE.get().is_some_and(|compute| compute.sessions.refuses_superuser()) {
        unsafe { logins::refuse_if_superuser(role) };
    }
    if let Some(client) = COMPUTE.get().and_then(|compute| compute.sessions.take_connection()) {
        unsafe { connection::describe(role, client) };
    }
    if role != APP_ROLE {
        unsafe { parameters::allow(SetBy::Superusers) };
    }
    unsafe { login_triggers::skip_if_none_fires() };
    // The host has just asked about this role, in a session that counts among the reserved ones.
    if !is_operator && role != APP_ROLE && !IS_RESERVE_LOWERED.swap(true, Relaxed) {
        logins::change_reserved_connections(-1);
    }
    if let Some(Some(next)) = NEXT_HOOK.get() {
        unsafe { next(port, status) };
    }
}

/// If a source had a superuser `admin`, an import of 0.3 or before made that one the operators' role,
/// and renamed the bootstrap superuser, which may be unable to log in.
unsafe fn operators_role<'a>() -> &'a CStr {
    let first = unsafe { logins::name_of_first_superuser() };
    if first == c"first_admin" { c"admin" } else { first }
}

/// For a backend that reads a request, and so has been admitted.
pub fn restore_reserve() {
    if IS_RESERVE_LOWERED.swap(false, Relaxed) {
        logins::change_reserved_connections(1);
    }
}
