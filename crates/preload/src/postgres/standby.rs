//! Makes a read-only compute name the LSN that it shows, and take any default level of isolation.
//!
//! Postgres has replayed a made-up checkpoint beyond that. In the branch's WAL, commits lie there.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{builtins, function, variable};

/// `pg_last_wal_replay_lsn`, in `pg_proc.dat`.
pub const LAST_REPLAY_LSN: u32 = 3821;

static SHOWN_LSN: AtomicU64 = AtomicU64::new(0);

pub fn is_standby() -> bool {
    // SAFETY: this is its type in `xlog.h`, and it only reads shared memory.
    unsafe { call!(c"RecoveryInProgress"() -> bool) }
}

/// Has a read-only compute begin its transactions as repeatable read where the tenant's default is
/// serializable, which a standby refuses. Nothing changes there, so both levels give the same answers.
pub fn lower_serializable_default() {
    const REPEATABLE_READ: c_int = 2;
    const SERIALIZABLE: c_int = 3;
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    let level =
        *ADDRESS.get_or_init(|| variable::<c_int>(c"DefaultXactIsoLevel") as usize) as *mut c_int;
    // SAFETY: this is its type in `xact.h`, and a backend has one thread.
    unsafe {
        if level.read() == SERIALIZABLE && is_standby() {
            level.write(REPEATABLE_READ);
        }
    }
}

/// Has [`LAST_REPLAY_LSN`] give `lsn` in this process.
pub fn show_as_replayed(lsn: u64) {
    extern "C" fn shown_lsn(_: *mut c_void) -> usize {
        SHOWN_LSN.load(Relaxed) as usize
    }
    if SHOWN_LSN.swap(lsn, Relaxed) == 0 {
        // SAFETY: a `pg_lsn` is passed by value.
        unsafe { builtins::replace(LAST_REPLAY_LSN, shown_lsn) };
    }
}
