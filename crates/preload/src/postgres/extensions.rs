//! What Postgres knows of `CREATE EXTENSION`, and of the script that it runs.

use std::ffi::{c_char, c_int, c_void};

use super::builtins::Body;
use super::secrets::{deny, is_superuser, owner};
use super::{function, variable};

type Pointer = *mut c_void;
pub type UtilityHook =
    unsafe extern "C" fn(Pointer, Pointer, bool, c_int, Pointer, Pointer, Pointer, Pointer);
pub type FunctionHook = unsafe extern "C" fn(u32) -> bool;
pub type CallHook = unsafe extern "C" fn(c_int, *mut Callee, Pointer);
pub type Hooks = (UtilityHook, Option<FunctionHook>, Option<CallHook>);

/// `FHET_START`, in `fmgr.h`.
pub const CALL_STARTS: c_int = 0;

/// How `FmgrInfo` begins, in `fmgr.h`.
#[repr(C)]
pub struct Callee {
    pub(super) body: Body,
    pub id: u32,
}

/// SQLSTATEs 42501 and 0A000, at six bits a character.
pub(super) const INSUFFICIENT_PRIVILEGE: c_int = 4 | 2 << 6 | 5 << 12 | 1 << 24;
const NOT_SUPPORTED: c_int = ((b'A' - b'0') as c_int) << 6;

/// Has Postgres call `utility` to run a utility statement, and `lookup` before it calls or inlines
/// a function that is not built in. For one that has settings it skips `lookup`, and calls `call`
/// around each use. Returns what it would have called.
///
/// # Safety
/// The hooks must call those in turn.
pub unsafe fn replace_hooks(utility: UtilityHook, lookup: FunctionHook, call: CallHook) -> Hooks {
    // SAFETY: these are their types in `utility.h` and `fmgr.h`.
    unsafe {
        let earlier =
            variable::<Option<UtilityHook>>(c"ProcessUtility_hook").replace(Some(utility));
        (
            earlier.or(function(c"standard_ProcessUtility")).expect("Postgres exports it"),
            variable::<Option<FunctionHook>>(c"needs_fmgr_hook").replace(Some(lookup)),
            variable::<Option<CallHook>>(c"fmgr_hook").replace(Some(call)),
        )
    }
}

pub fn is_running_script() -> bool {
    static ADDRESS: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    let address = *ADDRESS.get_or_init(|| variable::<bool>(c"creating_extension") as usize);
    // SAFETY: this is its type in `extension.h`.
    unsafe { (address as *const bool).read() }
}

/// Fails the statement if an ordinary role's session acts as a superuser, and `id` is a function
/// that an ordinary role owns.
///
/// # Safety
/// Only in a transaction. Postgres may leave by `longjmp`.
pub unsafe fn check_owner_of_function(id: u32) {
    const PG_PROC: u32 = 1255;
    // SAFETY: as for this function, and these are their types in `miscadmin.h`.
    unsafe {
        if is_superuser(call!(c"GetUserId"() -> u32))
            && !is_superuser(call!(c"GetOuterUserId"() -> u32))
            && owner(PG_PROC, id).is_some_and(|owner| !is_superuser(owner))
        {
            deny(
                c"the extension's script would run an ordinary role's function as a superuser: \
                create the extension in a schema of its own",
            );
        }
    }
}

/// `ErrorContextCallback`, in `elog.h`.
#[repr(C)]
struct ErrorContext {
    previous: *const ErrorContext,
    callback: unsafe extern "C" fn(Pointer),
    argument: Pointer,
}

/// Runs a `CREATE EXTENSION` whose refusal says what an operator can do.
///
/// # Safety
/// Postgres may leave by `longjmp`, after which it restores the stack of contexts itself.
pub unsafe fn with_hints(create: impl FnOnce() + Copy) {
    let stack = variable::<*const ErrorContext>(c"error_context_stack");
    // SAFETY: this is its type in `elog.h`, and the entry is off the stack before it goes.
    unsafe {
        let entry =
            ErrorContext { previous: *stack, callback: add_hint, argument: std::ptr::null_mut() };
        *stack = &raw const entry;
        create();
        *stack = entry.previous;
    }
}

unsafe extern "C" fn add_hint(_: Pointer) {
    // SAFETY: these are their types in `elog.h`, and Postgres is reporting an error.
    unsafe {
        let text = match call!(c"geterrcode"() -> c_int) {
            _ if is_running_script() => return,
            INSUFFICIENT_PRIVILEGE => {
                c"This takes the CREATE privilege on the database, and an extension that is \
                trusted. An operator can add it to SILT_TRUSTED_EXTENSIONS on the compute hosts."
            }
            NOT_SUPPORTED => {
                c"If the extension is missing, an operator must install its package on every \
                compute host. Debian names them like postgresql-18-pgvector."
            }
            _ => return,
        };
        function::<extern "C" fn(*const c_char, ...) -> c_int>(c"errhint")
            .inspect(|hint| _ = hint(c"%s".as_ptr(), text.as_ptr()));
    }
}
