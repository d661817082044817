//! Lets a database's owner create the extensions on the operator's list.
//!
//! Their scripts run as a superuser, beside objects that the owner made, and not all were written
//! for that. So no such script may call an ordinary role's function. And they are trusted only for
//! `CREATE EXTENSION`: an update works on existing tables, which an import gives to ordinary roles.
//!
//! Postgres may leave the hooks by `longjmp`, so they have nothing to drop.

use std::ffi::{CStr, OsStr, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use libc::FILE;
use rustix::io::{Errno, Result};

use crate::extensions::{TRUSTING_LINE, is_trusted};
use crate::postgres::extensions::{self, CALL_STARTS, Callee, Hooks};
use crate::postgres::{builtins, connection, statements};
use crate::query_texts;
use crate::session::Commit;

static NEXT_HOOKS: OnceLock<Hooks> = OnceLock::new();
/// Whether the last utility statement outside a script was `CREATE EXTENSION`.
static IS_CREATING: AtomicBool = AtomicBool::new(false);

/// For the postmaster, whose children inherit the hooks.
pub unsafe fn follow() {
    query_texts::choose_key();
    NEXT_HOOKS
        .get_or_init(|| unsafe { extensions::replace_hooks(on_utility, on_function, on_call) });
}

/// The control file at `path`, with the extension marked as trusted, if it is to be.
pub unsafe fn open_control_file(path: &CStr) -> Option<Result<*mut FILE>> {
    if !IS_CREATING.load(Relaxed) || !is_trusted(path.to_bytes()) {
        return None;
    }
    let mut text = match std::fs::read(OsStr::from_bytes(path.to_bytes())) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
        read => read.ok()?,
    };
    text.extend(TRUSTING_LINE);
    unsafe {
        let stream = libc::fmemopen(std::ptr::null_mut(), text.len() + 1, c"w+".as_ptr());
        if stream.is_null() {
            return Some(Err(Errno::NOMEM));
        }
        libc::fwrite(text.as_ptr().cast(), 1, text.len(), stream);
        libc::rewind(stream);
        Some(Ok(stream))
    }
}

unsafe extern "C" fn on_utility(
    statement: *mut c_void,
    text: *mut c_void,
    is_shared: bool,
    context: c_int,
    parameters: *mut c_void,
    environment: *mut c_void,
    receiver: *mut c_void,
    outcome: *mut c_void,
) {
    let next = NEXT_HOOKS.wait().0;
    let run = || unsafe {
        next(statement, text, is_shared, context, parameters, environment, receiver, outcome);
    };
    if extensions::is_running_script() {
        return run();
    }
    let command = unsafe { statements::command_tag(statement) };
    if statements::IRREVOCABLE.contains(&command) {
        unsafe { super::transactions::begin_commit(Commit::Irrevocable) };
    }
    if let Some(compute) = super::COMPUTE.get() {
        super::pace::before_statement(compute);
        unsafe { super::unlogged::before_utility(compute, statement, command) };
    }
    unsafe { statements::replace_query_id(statement, |id| query_texts::utility_id(command, id)) };
    let is_creating = command == c"CREATE EXTENSION";
    IS_CREATING.store(is_creating, Relaxed);
    super::databases::begin_command(command);
    if is_creating {
        unsafe { extensions::with_hints(run) }
    } else {
        run()
    }
    super::databases::end_command();
    // The file that it has written is in no WAL.
    if command == c"ALTER SYSTEM" {
        let message = c"ALTER SYSTEM lasts only until this compute stops: use ALTER DATABASE or \
            ALTER ROLE for a lasting setting";
        unsafe { crate::postgres::warn(message) };
    }
}

unsafe extern "C" fn on_function(id: u32) -> bool {
    super::sequences::before_added_function();
    if extensions::is_running_script() {
        unsafe { extensions::check_owner_of_function(id) };
    }
    NEXT_HOOKS.wait().1.is_some_and(|next| unsafe { next(id) })
        || builtins::is_replaced(id)
        || unsafe { connection::may_be_of_sslinfo(id) }
}

unsafe extern "C" fn on_call(event: c_int, callee: *mut Callee, state: *mut c_void) {
    if event == CALL_STARTS && extensions::is_running_script() {
        unsafe { extensions::check_owner_of_function((*callee).id) };
    }
    if event == CALL_STARTS {
        super::sequences::before_added_function();
        unsafe { connection::redirect_sslinfo(callee) };
    }
    if let Some(next) = NEXT_HOOKS.wait().2 {
        unsafe { next(event, callee, state) };
    }
}
