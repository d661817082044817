//! Replaces built-in SQL functions, which no hook reaches.

use std::ffi::{c_char, c_int, c_void};

use super::variable;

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

/// Has Postgres call `body` for the function with this OID, in this process.
///
/// # Safety
/// `body` must take that function's arguments, and return its type.
pub unsafe fn replace(id: u32, body: Body) {
    // SAFETY: these are their types in `fmgrtab.h`, and a backend has one thread.
    unsafe {
        let table = variable::<Builtin>(c"fmgr_builtins");
        let mut entries =
            (0..variable::<c_int>(c"fmgr_nbuiltins").read()).map(|it| table.add(it as usize));
        let entry = entries.find(|&it| (*it).id == id).expect("it is built in");
        let place = &raw mut (*entry).body;
        let page = place.map_addr(|it| it - it % libc::sysconf(libc::_SC_PAGESIZE) as usize);
        if libc::mprotect(page.cast(), 1, libc::PROT_READ | libc::PROT_WRITE) == 0 {
            place.write(body);
        }
    }
}
