//! `fopen` of a paged file, as `pg_read_binary_file` does it. libc's own streams would read the
//! stand-in descriptor without going through this library. Postgres also writes its caches so.

use std::ffi::{CStr, c_char, c_int, c_void};

use libc::{FILE, off_t};
use rustix::fs::OFlags;
use rustix::io::Errno;

use super::{name, relative};

/// glibc's `cookie_io_functions_t`. The cookie is the descriptor.
#[repr(C)]
struct StreamFunctions {
    read: unsafe extern "C" fn(*mut c_void, *mut c_void, usize) -> isize,
    write: *const c_void,
    seek: unsafe extern "C" fn(*mut c_void, *mut off_t, c_int) -> c_int,
    close: unsafe extern "C" fn(*mut c_void) -> c_int,
}

unsafe extern "C" {
    fn fopencookie(cookie: *mut c_void, mode: *const c_char, with: StreamFunctions) -> *mut FILE;
}

interpose! { compute;
    fn [fopen, fopen64](path: *const c_char, mode: *const c_char) -> *mut FILE {
        if let Some(stream) = super::extensions::open_control_file(CStr::from_ptr(path)) {
            return Some(stream);
        }
        if compute.limits.is_surplus_cache(relative(compute, path)?) {
            return Some(Ok(libc::fopen(c"/dev/null".as_ptr(), mode)));
        }
        let name = name(compute, path)?;
        if !matches!(CStr::from_ptr(mode).to_bytes(), b"r" | b"rb") {
            return Some(Err(Errno::PERM));
        }
        Some(compute.open(&name, OFlags::RDONLY).map(|file| {
            let functions = StreamFunctions { read, write: std::ptr::null(), seek, close };
            fopencookie(std::ptr::without_provenance_mut(file as usize), mode, functions)
        }))
    }
}

unsafe extern "C" fn read(file: *mut c_void, buffer: *mut c_void, length: usize) -> isize {
    unsafe { libc::read(file.addr() as c_int, buffer, length) }
}

unsafe extern "C" fn seek(file: *mut c_void, offset: *mut off_t, whence: c_int) -> c_int {
    unsafe {
        *offset = libc::lseek(file.addr() as c_int, *offset, whence);
        if *offset < 0 { -1 } else { 0 }
    }
}

unsafe extern "C" fn close(file: *mut c_void) -> c_int {
    unsafe { libc::close(file.addr() as c_int) }
}
