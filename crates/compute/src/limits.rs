//! The limits at which the library fails a statement. Each lies below one at which the host would
//! refuse the WAL, and so end every session, or at which the branch could not start again.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use silt_base::planted;
use silt_postgres::wal::{self, PREPARED_BYTES_MAX, RECORD_BYTES_MAX};
use silt_preload_protocol::ControlBlock;

const DIRECTORIES_MAX: usize = 25_000;
/// For what the library does not measure: headers, and the temporary tables that go at a commit.
const UNMEASURED_BYTES: usize = 4 << 20;

// Sessions that add a directory at the same moment do not see each other's.
const _: () = assert!(DIRECTORIES_MAX + silt_preload_protocol::SESSIONS_MAX < wal::DIRECTORIES_MAX);

pub fn announce(control: &ControlBlock) {
    let reserve = silt_sandbox::Limits::default().directory_bytes / 2;
    let (directories, list_bytes, reserve) = match planted::is_on("library-has-low-limits") {
        // Lets a test reach them in seconds.
        true => (7, 40_000, u64::MAX),
        false => (DIRECTORIES_MAX, RECORD_BYTES_MAX as usize - UNMEASURED_BYTES, reserve),
    };
    control.directory_reserve_bytes.store(reserve, Relaxed);
    control.directories_max.store(directories as u64, Relaxed);
    control.list_bytes_max.store(list_bytes as u64, Relaxed);
}

/// The prepared transactions that are open now have `prepared_bytes` of state.
pub fn announce_room(control: &ControlBlock, prepared_bytes: usize) {
    let room = (PREPARED_BYTES_MAX - UNMEASURED_BYTES).saturating_sub(prepared_bytes) as u64;
    control.prepared_room.store(room, SeqCst);
}
