//! Postgres's hook for new passwords, and the labels by which Silt dates them.

use std::ffi::{CStr, c_char, c_int};

use super::{function, raise, variable};

/// A label has the role's OID, but the class of `pg_auth_members`. No dump and no view has such
/// labels, and a dump with one could not be restored.
const LABELLED_CLASS: u32 = 1261;
const PROVIDER: &CStr = c"silt password";

/// The role, the password and its kind, and `VALID UNTIL`.
pub type PasswordHook = unsafe extern "C" fn(*const c_char, *const c_char, c_int, usize, bool);

/// Has Postgres call `hook` before it stores a role's password. Returns the one that it replaces.
///
/// # Safety
/// `hook` must call that one in turn.
pub unsafe fn replace_hook(hook: PasswordHook) -> Option<PasswordHook> {
    // SAFETY: this is its type in `user.h`.
    unsafe { variable::<Option<PasswordHook>>(c"check_password_hook").replace(Some(hook)) }
}

/// That of the present transaction or subtransaction, which gets one if it has none.
///
/// # Safety
/// Only in a transaction that may write. Postgres may leave by `longjmp`.
pub unsafe fn transaction_id() -> u32 {
    // SAFETY: this is its type in `xact.h`.
    unsafe { call!(c"GetCurrentTransactionId"() -> u32) }
}

/// Gives the role this label, or takes its label away.
///
/// # Safety
/// As for [`transaction_id`].
pub unsafe fn set_label(role: u32, label: Option<&CStr>) {
    let (address, label) =
        ([LABELLED_CLASS, role, 0], label.map_or(std::ptr::null(), CStr::as_ptr));
    // SAFETY: this is its type in `seclabel.h`, and `address` has the layout of `ObjectAddress`.
    unsafe {
        call!(c"SetSecurityLabel"(address.as_ptr() => *const u32,
            PROVIDER.as_ptr() => *const c_char, label => *const c_char) -> ());
    }
}

/// Has the commit wait for the acceptors, whatever `synchronous_commit` says.
///
/// # Safety
/// Only in a transaction.
pub unsafe fn force_synchronous_commit() {
    // SAFETY: this is its type in `xact.h`.
    unsafe { call!(c"ForceSyncCommit"() -> ()) }
}

/// # Safety
/// Postgres may leave by `longjmp`.
pub unsafe fn warn(message: &CStr) {
    const WARNING: c_int = 19;
    /// SQLSTATE 01000, at six bits a character.
    const PLAIN_WARNING: c_int = 1 << 6;
    // SAFETY: as for this function.
    unsafe { raise(WARNING, PLAIN_WARNING, message) };
}
