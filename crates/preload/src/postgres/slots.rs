//! What logical decoding needs of Postgres: its slots, its senders of WAL, and its decoder.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::OnceLock;

use super::{builtins, function, raise, raise_limit_exceeded, variable};

/// `RM_XLOG_ID`, and the number that storage knows as `CLEAN_STOP`.
const XLOG_MANAGER: u8 = 0;
const SILTS_OWN: u8 = 0xC0;
/// `pg_logical_emit_message`, for `text` and for `bytea`, in `pg_proc.dat`.
pub const EMIT_MESSAGE: [u32; 2] = [3577, 3578];

type Decoder = unsafe extern "C" fn(*mut c_void, *mut c_void);

/// Has decoding pass over Silt's own records, at which it would fail for good.
///
/// # Safety
/// Only in the postmaster, and once.
pub unsafe fn hide_own_records() {
    static NEXT: OnceLock<Decoder> = OnceLock::new();
    unsafe extern "C" fn decode(context: *mut c_void, buffer: *mut c_void) {
        // SAFETY: these are the places of `XLogRecordBuffer.record`, of `XLogReaderState.record`, and
        // of `header.xl_info` in `DecodedXLogRecord`.
        unsafe {
            let reader = buffer.byte_add(16).cast::<*const u8>().read();
            let info = reader.add(104).cast::<*const u8>().read().add(56).read();
            if info & 0xF0 != SILTS_OWN {
                NEXT.wait()(context, buffer);
            }
        }
    }
    /// Of `rm_decode` in `RmgrData`. The table begins with the row of `XLOG_MANAGER`.
    const DECODER_AT: usize = 7;
    // SAFETY: the table is writable, since extensions add to it.
    NEXT.get_or_init(|| unsafe {
        variable::<Decoder>(c"RmgrTable").add(DECODER_AT).replace(decode)
    });
}

/// Writes one of Silt's own records, and returns once a quorum has it.
///
/// # Safety
/// Only where Postgres may write WAL, and with none of the library's locks held.
pub unsafe fn log(main: &[u8]) {
    /// Or else each save of a slot would cause the next record of running transactions, that one the
    /// next save, and an idle branch would write for ever.
    const MARK_UNIMPORTANT: u8 = 2;
    // SAFETY: as for this function, and these are their types in `xloginsert.h` and `xlog.h`.
    unsafe {
        call!(c"XLogBeginInsert"() -> ());
        call!(c"XLogRegisterData"(main.as_ptr() => *const u8, main.len() as u32 => u32) -> ());
        call!(c"XLogSetRecordFlags"(MARK_UNIMPORTANT => u8) -> ());
        let end = call!(c"XLogInsert"(XLOG_MANAGER => u8, SILTS_OWN => u8) -> u64);
        call!(c"XLogFlush"(end => u64) -> ());
    }
}

/// `MyReplicationSlot`.
fn held() -> *mut *mut c_void {
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    *ADDRESS.get_or_init(|| variable::<*mut c_void>(c"MyReplicationSlot") as usize) as *mut _
}

/// The `restart_lsn` of the slot that this process holds, if any. It reads no WAL before that.
pub fn restart_lsn() -> Option<u64> {
    /// Of `data.restart_lsn` in `ReplicationSlot`.
    const RESTART_LSN_AT: usize = 104;
    // SAFETY: slots lie in shared memory for good.
    unsafe {
        let slot = Some(held().read()).filter(|slot| !slot.is_null())?;
        Some(slot.byte_add(RESTART_LSN_AT).cast::<u64>().read_volatile())
    }
}

/// Has the next [`save_changed`] save this slot. A sender of WAL does not mark its slot when a consumer
/// confirms a position.
///
/// # Safety
/// Only in a backend, outside all locks.
pub unsafe fn mark_changed(name: &CStr) {
    // SAFETY: these are their types in `slot.h`. Marking takes the slot's own spinlock.
    unsafe {
        let slot = call!(c"SearchNamedReplicationSlot"(
            name.as_ptr() => *const c_char, true => bool) -> *mut c_void);
        if !slot.is_null() {
            let own = held().replace(slot);
            call!(c"ReplicationSlotMarkDirty"() -> ());
            held().write(own);
        }
    }
}

/// # Safety
/// As for [`mark_changed`].
pub unsafe fn save_changed() {
    // SAFETY: this is its type in `slot.h`. Before 17 it ignores the argument.
    unsafe { call!(c"CheckPointReplicationSlots"(false => bool) -> ()) }
}

/// This process's `WalSndState`, if it serves a replication connection.
pub fn sender_state() -> Option<c_int> {
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    let address = *ADDRESS.get_or_init(|| variable::<*const c_int>(c"MyWalSnd") as usize);
    // SAFETY: it is null, or points into shared memory. The state follows the process id in `WalSnd`.
    unsafe {
        let sender = (address as *const *const c_int).read();
        (!sender.is_null()).then(|| sender.add(1).read_volatile())
    }
}

/// Whether a sender in this state has begun a base backup or a physical stream. Either would show the
/// files of all databases, with the hashes of passwords.
pub fn is_sending_files(state: c_int) -> bool {
    const BACKUP: c_int = 1;
    const CATCH_UP: c_int = 2;
    const STREAMING: c_int = 3;
    state == BACKUP || matches!(state, CATCH_UP | STREAMING) && !command_names_slot()
}

/// For `START_REPLICATION`. All slots are logical, and Postgres begins no physical stream from those.
/// That a slot is held would prove nothing: it stays so after an error that PL/pgSQL has caught.
fn command_names_slot() -> bool {
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    let address =
        *ADDRESS.get_or_init(|| variable::<*const c_char>(c"debug_query_string") as usize);
    // SAFETY: it is null, or the text of the command that is running.
    let command = unsafe {
        let text = (address as *const *const c_char).read();
        if text.is_null() { c"" } else { CStr::from_ptr(text) }
    };
    let rest = command.to_bytes().trim_ascii_start().strip_prefix(b"START_REPLICATION");
    rest.is_some_and(|rest| rest.trim_ascii_start().starts_with(b"SLOT"))
}

/// # Safety
/// Postgres leaves by `longjmp`, and releases its lightweight locks.
pub unsafe fn refuse(message: &CStr) {
    const ERROR: c_int = 21;
    /// SQLSTATE 0A000, at six bits a character.
    const NOT_SUPPORTED: c_int = ((b'A' - b'0') as c_int) << 6;
    // SAFETY: as for this function.
    unsafe { raise(ERROR, NOT_SUPPORTED, message) };
}

/// Has [`EMIT_MESSAGE`] fail in this process for a message of over `bytes_max`.
pub fn limit_messages(bytes_max: u64) {
    static BYTES_MAX: OnceLock<u64> = OnceLock::new();
    extern "C" fn emit(call: *mut c_void) -> usize {
        /// Of the second and the third argument in `FunctionCallInfoBaseData`.
        const PREFIX_AND_CONTENT_AT: [usize; 2] = [48, 64];
        // SAFETY: the function is strict, and both are of variable length. Nothing needs dropping.
        unsafe {
            let sizes = PREFIX_AND_CONTENT_AT.map(|at| {
                let value = call.byte_add(at).cast::<usize>().read();
                call!(c"toast_raw_datum_size"(value => usize) -> u64)
            });
            if sizes[0] + sizes[1] > *BYTES_MAX.wait() {
                raise_limit_exceeded(c"this message is too large for logical replication");
            }
            call!(c"pg_logical_emit_message_bytea"(call => *mut c_void) -> usize)
        }
    }
    if BYTES_MAX.set(bytes_max).is_ok() {
        for id in EMIT_MESSAGE {
            // SAFETY: Postgres has the same body for both.
            unsafe { builtins::replace(id, emit) };
        }
    }
}
