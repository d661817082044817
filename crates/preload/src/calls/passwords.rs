//! Labels a role with the branch's password epoch whenever its password is set.
//!
//! A controller lets a role log in only by a password that has the branch's present epoch. So a fork
//! or a rotation voids all earlier ones by changing one number, and writes nothing here.
//!
//! Postgres may leave these functions by `longjmp`, so they have nothing to drop.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int};
use std::io::Write;
use std::sync::OnceLock;

use super::COMPUTE;
use crate::postgres::passwords::{self, PasswordHook};

pub const PG_AUTHID: u32 = 1260;
/// Of `ObjectAccessType`, in `objectaccess.h`.
const POST_CREATE: c_int = 0;
const DROP: c_int = 1;
const POST_ALTER: c_int = 2;

const TOO_EARLY: &CStr = c"this password opens no login, since this session began before \
    `silt upgrade finish`: set it again in a later one";
const OF_URLS_ROLE: &CStr = c"the user of a Silt URL takes only that URL's password: to use this \
    one, end the user name with ~own";

static NEXT_HOOK: OnceLock<Option<PasswordHook>> = OnceLock::new();

thread_local! {
    /// The transaction whose statement is setting a password. If that statement fails, the next runs
    /// under another id, so no later change to a role is taken for it.
    static SETTING: Cell<Option<u32>> = const { Cell::new(None) };
}

/// For the postmaster, whose children inherit the hook.
pub unsafe fn follow() {
    NEXT_HOOK.get_or_init(|| unsafe { passwords::replace_hook(on_password) });
}

unsafe extern "C" fn on_password(
    role: *const c_char,
    password: *const c_char,
    kind: c_int,
    valid_until: usize,
    is_undated: bool,
) {
    if let Some(Some(next)) = NEXT_HOOK.get() {
        unsafe { next(role, password, kind, valid_until, is_undated) };
    }
    if epoch().is_none() {
        return unsafe { passwords::warn(TOO_EARLY) };
    }
    if [c"app", c"admin"].contains(&unsafe { CStr::from_ptr(role) }) {
        unsafe { passwords::warn(OF_URLS_ROLE) };
    }
    SETTING.set(Some(unsafe { passwords::transaction_id() }));
}

/// For an event of the object access hook that concerns `pg_authid`.
pub unsafe fn on_role(event: c_int, role: u32) {
    if event == DROP {
        unsafe { passwords::set_label(role, None) };
    } else if matches!(event, POST_CREATE | POST_ALTER)
        && SETTING.take() == Some(unsafe { passwords::transaction_id() })
        && let Some(epoch) = epoch()
    {
        let mut label = [0; 33];
        write!(&mut label[..], "{epoch:032x}").expect("it has room");
        unsafe { passwords::set_label(role, CStr::from_bytes_with_nul(&label).ok()) };
        // A login is checked against what is saved.
        unsafe { passwords::force_synchronous_commit() };
    }
}

fn epoch() -> Option<u128> {
    COMPUTE.get()?.sessions.password_epoch()
}
