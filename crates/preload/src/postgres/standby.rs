//! Makes a read-only compute name the LSN that it shows.
//!
//! Postgres has replayed a made-up checkpoint beyond that. In the branch's WAL, commits lie there.

use std::ffi::{c_char, c_int, c_void};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{function, variable};

/// `pg_last_wal_replay_lsn`, in `pg_proc.dat`.
pub const LAST_REPLAY_LSN: u32 = 3821;

static SHOWN_LSN: AtomicU64 = AtomicU64::new(0);

/// `FmgrBuiltin`, in `fmgrtab.h`.
#[repr(C)]
struct Builtin {
    id: u32,
    _arguments_and_flags: u32,
    _name: *const c_char,
    body: extern "C" fn(*mut c_void) -> u64,
}

pub fn is_standby() -> bool {
    // SAFETY: this is its type in `xlog.h`, and it only reads shared memory.
    unsafe { call!(c"RecoveryInProgress"() -> bool) }
}

/// Has [`LAST_REPLAY_LSN`] give `lsn` in this process. No hook reaches a built-in function.
pub fn show_as_replayed(lsn: u64) {
    extern "C" fn shown_lsn(_: *mut c_void) -> u64 {
        SHOWN_LSN.load(Relaxed)
    }
    if SHOWN_LSN.swap(lsn, Relaxed) != 0 {
        return;
    }
    // SAFETY: these are their types in `fmgrtab.h`, and a backend has one thread.
    unsafe {
        let table = variable::<Builtin>(c"fmgr_builtins");
        let mut entries =
            (0..variable::<c_int>(c"fmgr_nbuiltins").read()).map(|it| table.add(it as usize));
        let entry = entries.find(|&it| (*it).id == LAST_REPLAY_LSN).expect("it is built in");
        let body = &raw mut (*entry).body;
        let page = body.map_addr(|it| it - it % libc::sysconf(libc::_SC_PAGESIZE) as usize);
        if libc::mprotect(page.cast(), 1, libc::PROT_READ | libc::PROT_WRITE) == 0 {
            body.write(shown_lsn);
        }
    }
}
