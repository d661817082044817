//! Replaces built-in SQL functions, which no hook reaches.

use std::cell::RefCell;
use std::ffi::{c_char, c_int, c_void};

use super::{raise, variable};

thread_local! {
    static REPLACED: RefCell<Vec<u32>> = const { RefCell::new(Vec::new()) };
}

/// `PGFunction`, in `fmgr.h`.
pub type Body = extern "C" fn(*mut c_void) -> usize;

/// `FmgrBuiltin`, in `fmgrtab.h`.
#[repr(C)]
struct Builtin {
    id: u32,
    _arguments_and_flags: u32,
    _name: *const c_char,
    body: Body,
}

/// Has Postgres call `body` for the function with this OID, in this process, or else ends the process.
///
/// # Safety
/// `body` must take that function's arguments, and return its type. None of the library's locks may be held.
pub unsafe fn replace(id: u32, body: Body) {
    const FATAL: c_int = 22;
    /// SQLSTATE 58000, at six bits a character.
    const SYSTEM_ERROR: c_int = 5 | 8 << 6;
    // SAFETY: these are their types in `fmgrtab.h`, and a backend has one thread.
    unsafe {
        let table = variable::<Builtin>(c"fmgr_builtins");
        let mut entries =
            (0..variable::<c_int>(c"fmgr_nbuiltins").read()).map(|it| table.add(it as usize));
        let entry = entries.find(|&it| (*it).id == id).expect("it is built in");
        let place = &raw mut (*entry).body;
        let page = place.map_addr(|it| it - it % libc::sysconf(libc::_SC_PAGESIZE) as usize);
        if libc::mprotect(page.cast(), 1, libc::PROT_READ | libc::PROT_WRITE) != 0 {
            raise(FATAL, SYSTEM_ERROR, c"could not change the table of built-in functions");
        }
        place.write(body);
    }
    REPLACED.with_borrow_mut(|it| it.push(id));
}

/// A compiled expression calls a built-in function by its name in C, which is the original's. If
/// `needs_fmgr_hook` says yes, it calls `fmgr_security_definer` instead, which looks in the table.
pub fn is_replaced(id: u32) -> bool {
    REPLACED.with_borrow(|it| it.contains(&id))
}
