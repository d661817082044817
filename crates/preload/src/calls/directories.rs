//! Calls that make, list or remove a directory. It is real, and is listed together with its paged files.

use std::collections::BTreeMap;
use std::ffi::{c_char, c_int};
use std::sync::Mutex;

use libc::{DIR, dirent};
use rustix::io::{Errno, Result};

use super::{databases, relative};
use crate::link::lock;
use crate::path::WAL_DIRECTORY;

/// By the address of libc's own stream.
static LISTINGS: Mutex<BTreeMap<usize, Listing>> = Mutex::new(BTreeMap::new());

struct Listing {
    /// A failure waits for `readdir`: Postgres may take one of `opendir` for a missing directory.
    names: Result<Vec<String>>,
    /// What `readdir` returned last, which must last until it is called again.
    entry: Box<dirent>,
}

interpose! { compute;
    fn [mkdir](path: *const c_char, mode: libc::mode_t) -> c_int {
        let path = relative(compute, path)?;
        databases::before_making(path);
        compute.limits.admit_directory(path).err().map(Err)
    }

    fn [opendir](path: *const c_char) -> *mut DIR {
        let directory = relative(compute, path)?;
        databases::before_listing(directory);
        let names = Some(compute.list(directory)).filter(|it| !it.as_ref().is_ok_and(Vec::is_empty))?;
        let stream = libc_function!(opendir(*const c_char) -> *mut DIR)(path);
        if !stream.is_null() {
            let entry = Box::new(std::mem::zeroed());
            lock(&LISTINGS).insert(stream.addr(), Listing { names, entry });
        }
        Some(Ok(stream))
    }

    fn [readdir, readdir64](stream: *mut DIR) -> *mut dirent {
        let mut listings = lock(&LISTINGS);
        let Listing { names, entry } = listings.get_mut(&stream.addr())?;
        let name = match names {
            Ok(names) => names.pop()?,
            Err(error) => return Some(Err(*error)),
        };
        (entry.d_ino, entry.d_type) = (1, libc::DT_REG);
        entry.d_name.fill(0);
        let room = entry.d_name.len() - 1;
        entry.d_name.iter_mut().zip(name.bytes().take(room)).for_each(|(to, from)| *to = from as c_char);
        Some(Ok(&raw mut **entry))
    }

    fn [closedir](stream: *mut DIR) -> c_int {
        lock(&LISTINGS).remove(&stream.addr());
        None
    }

    fn [rmdir](path: *const c_char) -> c_int {
        let directory = relative(compute, path).filter(|&path| path != WAL_DIRECTORY)?;
        match compute.list(directory).map(|names| names.is_empty()) {
            Ok(true) => {}
            Ok(false) => return Some(Err(Errno::NOTEMPTY)),
            Err(error) => return Some(Err(error)),
        }
        let result = libc_function!(rmdir(*const c_char) -> c_int)(path);
        if result == 0 {
            databases::after_removing(directory);
        }
        Some(Ok(result))
    }
}
