//! What Postgres knows of a login while it authenticates one.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use super::{function, major, raise, symbol};

const FATAL: c_int = 22;
/// SQLSTATE 28P01, at six bits a character.
const INVALID_PASSWORD: c_int = 2 | 8 << 6 | ((b'P' - b'0') as c_int) << 12 | 1 << 24;

/// `Port` in `libpq-be.h`, whose layout changes with most versions.
pub type Port = c_void;

/// # Safety
/// `port` is the one that Postgres has given the authentication hook.
pub unsafe fn user_name<'a>(port: *const Port) -> &'a CStr {
    // SAFETY: the field is a string, which lasts as long as the backend.
    unsafe { CStr::from_ptr(user_name_field(port)) }
}

/// Has the login go on as `role`. Postgres has copied the field's pointer already, so this changes
/// the bytes behind it.
///
/// # Safety
/// As for [`user_name`], no result of which may be in use.
pub unsafe fn replace_user_name(port: *const Port, role: &CStr) {
    let bytes = role.count_bytes();
    // SAFETY: the field's string is the backend's own, and is long enough.
    unsafe {
        assert!(bytes <= user_name(port).count_bytes());
        user_name_field(port).copy_from(role.as_ptr(), bytes + 1);
    }
}

/// # Safety
/// As for [`has_expired`]. The name is freed with that transaction's memory.
pub unsafe fn name_of_first_superuser<'a>() -> &'a CStr {
    const BOOTSTRAP_SUPERUSERID: u32 = 10;
    // SAFETY: this is its type in `miscadmin.h`. An error during a login exits the process.
    unsafe {
        CStr::from_ptr(call!(
            c"GetUserNameFromId"(BOOTSTRAP_SUPERUSERID => u32, false => bool) -> *const c_char
        ))
    }
}

unsafe fn user_name_field(port: *const Port) -> *mut c_char {
    let offset = match major() {
        15 | 16 => 336,
        17 => 328,
        18 => 392,
        other => unreachable!("no host starts Postgres {other}"),
    };
    // SAFETY: that is where each version has the field.
    unsafe { port.byte_add(offset).cast::<*mut c_char>().read() }
}

pub type AuthenticationHook = unsafe extern "C" fn(*const Port, c_int);

/// Has Postgres call `hook` before it tells a client that it is in. Returns the one that it replaces.
///
/// # Safety
/// `hook` must call that one in turn.
pub unsafe fn replace_authentication_hook(hook: AuthenticationHook) -> Option<AuthenticationHook> {
    let variable = symbol(c"ClientAuthentication_hook")?;
    // SAFETY: this is its type in `auth.h`.
    unsafe { variable.cast::<Option<AuthenticationHook>>().replace(Some(hook)) }
}

/// Adds to `superuser_reserved_connections`, in this process alone.
pub fn change_reserved_connections(by: c_int) {
    let name = if major() == 15 { c"ReservedBackends" } else { c"SuperuserReservedConnections" };
    if let Some(reserved) = symbol(name) {
        // SAFETY: this is its type in `postmaster.h`, and a backend has one thread.
        unsafe { *reserved.cast::<c_int>() += by };
    }
}

/// Changes `transaction_timeout` in this process alone, and starts no timer. `None` before Postgres 17.
pub fn replace_transaction_timeout(millis: c_int) -> Option<c_int> {
    let setting = (major() >= 17).then(|| symbol(c"TransactionTimeout"))??;
    // SAFETY: this is its type in `proc.h`, and a backend has one thread.
    Some(unsafe { setting.cast::<c_int>().replace(millis) })
}

/// Whether the role exists, and its `rolvaliduntil` has passed.
///
/// # Safety
/// Only inside the authentication hook, where Postgres has a transaction open.
pub unsafe fn has_expired(role: &CStr) -> bool {
    /// `AUTHNAME` in `syscache.h`, and `Anum_pg_authid_rolvaliduntil`.
    const ROLES_BY_NAME: c_int = 10;
    const VALID_UNTIL: i16 = 12;
    type Row = *mut c_void;
    type Search = extern "C" fn(c_int, *const c_char) -> Row;
    type Column = extern "C" fn(c_int, Row, i16, *mut bool) -> i64;
    // SAFETY: these are their types in `syscache.h` and `timestamp.h`.
    unsafe {
        if let Some(search) = function::<Search>(c"SearchSysCache1")
            && let Some(column) = function::<Column>(c"SysCacheGetAttr")
            && let Some(release) = function::<extern "C" fn(Row)>(c"ReleaseSysCache")
            && let Some(now) = function::<extern "C" fn() -> i64>(c"GetCurrentTimestamp")
            && let row = search(ROLES_BY_NAME, role.as_ptr())
            && !row.is_null()
        {
            let mut is_null = false;
            let valid_until = column(ROLES_BY_NAME, row, VALID_UNTIL, &mut is_null);
            release(row);
            return !is_null && valid_until < now();
        }
    }
    false
}

/// Ends the backend with the error that Postgres gives for an expired password.
///
/// # Safety
/// As for [`has_expired`].
pub unsafe fn refuse_as_expired(role: &CStr) {
    let message = [b"password authentication failed for user \"", role.to_bytes(), b"\""].concat();
    let message = CString::new(message).expect("no part holds a zero");
    // SAFETY: a fatal error exits the process, so nothing is left by `longjmp`.
    unsafe { raise(FATAL, INVALID_PASSWORD, &message) };
}

/// Ends the backend if the role is a superuser.
///
/// # Safety
/// As for [`has_expired`].
pub unsafe fn refuse_if_superuser(role: &CStr) {
    // SAFETY: these are their types in `acl.h` and `miscadmin.h`. A fatal error exits the process.
    unsafe {
        if let Some(oid) = function::<extern "C" fn(*const c_char, bool) -> u32>(c"get_role_oid")
            && let Some(is_superuser) = function::<extern "C" fn(u32) -> bool>(c"superuser_arg")
            && is_superuser(oid(role.as_ptr(), true))
        {
            raise(
                FATAL,
                INVALID_PASSWORD,
                c"this role is a superuser here: use `silt url --admin`",
            );
        }
    }
}
