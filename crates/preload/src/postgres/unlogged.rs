//! Asks Postgres which relations are unlogged and which of them a transaction has locked, and has it
//! log a change to one.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use super::builtins::{self, Body};
use super::{function, major, variable};

/// `nextval` and both forms of `setval`, in `pg_proc.dat`.
pub const SEQUENCE_CHANGES: [u32; 3] = [1574, 1576, 1765];
/// `pg_sequence_last_value`, and from 18 on `pg_get_sequence_data`.
pub const SEQUENCE_READS: [u32; 2] = [4032, 6427];

/// Those of `lockdefs.h` that matter here.
#[derive(Clone, Copy)]
pub enum LockMode {
    AccessShare = 1,
    RowShare = 2,
    RowExclusive = 3,
    Share = 5,
    AccessExclusive = 8,
}

/// Calls `found` with the OID and the `relkind` of each unlogged relation of this database.
///
/// # Safety
/// Only in a transaction that may read the catalogs. Postgres may leave by `longjmp`.
pub unsafe fn scan_relations(mut found: impl FnMut(u32, u8)) {
    /// `HeapTupleData`.
    #[repr(C)]
    struct Tuple {
        _length_place_and_table: [u32; 4],
        header: *const u8,
    }
    const PG_CLASS: u32 = 1259;
    /// The place of `t_hoff` in a tuple's header.
    const COLUMNS_OFFSET_AT: usize = 22;
    const LOCK: c_int = LockMode::AccessShare as c_int;
    type Handle = *mut c_void;
    // The place of `relpersistence` in `FormData_pg_class`. `relkind` follows it.
    let persistence_at = if major() >= 18 { 118 } else { 114 };
    // SAFETY: as for this function, and these are their types in `table.h` and `genam.h`.
    unsafe {
        let table = call!(c"table_open"(PG_CLASS => u32, LOCK => c_int) -> Handle);
        let scan = call!(c"systable_beginscan"(table => Handle, 0 => u32, false => bool,
            null_mut() => Handle, 0 => c_int, null_mut() => Handle) -> Handle);
        while let Some(tuple) = call!(c"systable_getnext"(scan => Handle) -> *const Tuple).as_ref()
        {
            let row = tuple.header.add(tuple.header.add(COLUMNS_OFFSET_AT).read().into());
            if let [b'u', kind] = row.add(persistence_at).cast::<[u8; 2]>().read() {
                found(row.cast::<u32>().read(), kind);
            }
        }
        call!(c"systable_endscan"(scan => Handle) -> ());
        call!(c"table_close"(table => Handle, LOCK => c_int) -> ());
    }
}

/// Has each of [`SEQUENCE_CHANGES`] first call `before` with the OID of its sequence, in this process.
/// An identity column does not go through those functions, and the JIT compiler calls the originals.
///
/// # Safety
/// `before` is called in a transaction, and may leave by `longjmp`.
pub unsafe fn watch_draws(before: unsafe fn(u32)) {
    /// The place of the first argument in `FunctionCallInfoBaseData`.
    const ARGUMENT_AT: usize = 32;
    static BEFORE: OnceLock<unsafe fn(u32)> = OnceLock::new();
    macro_rules! watched {
        ($original:literal) => {{
            extern "C" fn body(call: *mut c_void) -> usize {
                // SAFETY: the original is a strict `PGFunction`, whose first argument is a `regclass`.
                unsafe {
                    BEFORE.wait()(call.byte_add(ARGUMENT_AT).cast::<usize>().read() as u32);
                    call!($original(call => *mut c_void) -> usize)
                }
            }
            body as Body
        }};
    }
    BEFORE.get_or_init(|| before);
    let bodies = [watched!(c"nextval_oid"), watched!(c"setval_oid"), watched!(c"setval3_oid")];
    for (id, body) in SEQUENCE_CHANGES.into_iter().zip(bodies) {
        // SAFETY: each ends by calling its original.
        unsafe { builtins::replace(id, body) };
    }
}

/// False if there is no such relation.
///
/// # Safety
/// Only in a transaction that may read the catalogs. Postgres may leave by `longjmp`.
pub unsafe fn is_unlogged_sequence(relation: u32) -> bool {
    // SAFETY: as for this function, and these are their types in `lsyscache.h`.
    unsafe {
        call!(c"get_rel_relkind"(relation => u32) -> u8) == b'S'
            && call!(c"get_rel_persistence"(relation => u32) -> u8) == b'u'
    }
}

/// # Safety
/// Only where Postgres allows an error. It leaves by `longjmp`.
pub unsafe fn raise_disk_full() {
    const ERROR: c_int = 21;
    /// SQLSTATE 53100, at six bits a character.
    const DISK_FULL: c_int = 5 | 3 << 6 | 1 << 12;
    let text = c"could not change an unlogged table: No space left on device";
    // SAFETY: as for this function.
    unsafe { super::raise(ERROR, DISK_FULL, text) };
}

/// This process's database, or zero.
pub fn database() -> u32 {
    // SAFETY: this is its type in `miscadmin.h`.
    unsafe { variable::<u32>(c"MyDatabaseId").read() }
}

/// Whether the function is one of `pg_surgery`'s, which change rows with no transaction.
///
/// # Safety
/// Only in a transaction that may read the catalogs. Postgres may leave by `longjmp`.
pub unsafe fn is_surgery(id: u32) -> bool {
    // SAFETY: as for this function, and this is its type in `lsyscache.h`.
    unsafe {
        let name = call!(c"get_func_name"(id => u32) -> *const c_char);
        !name.is_null()
            && [c"heap_force_kill", c"heap_force_freeze"].contains(&CStr::from_ptr(name))
    }
}

/// `LOCKTAG`.
#[repr(C)]
struct Tag {
    object: [u32; 3],
    unused: u16,
    kind: u8,
    method: u8,
}

impl Tag {
    fn of(database: u32, relation: u32) -> Self {
        Self { object: [database, relation, 0], unused: 0, kind: 0, method: 1 }
    }
}

/// Whether another process holds a lock under which it may change the relation.
///
/// # Safety
/// Only on a writer, and with no lightweight lock held. Postgres may leave by `longjmp`.
pub unsafe fn is_locked_for_change(database: u32, relation: u32) -> bool {
    let (tag, mut count) = (Tag::of(database, relation), 0);
    // SAFETY: as for this function, and these are their types in `lock.h` and `palloc.h`.
    unsafe {
        let holders = call!(c"GetLockConflicts"(&tag => *const Tag, LockMode::Share as c_int => c_int,
            &mut count => *mut c_int) -> *mut c_void);
        call!(c"pfree"(holders => *mut c_void) -> ());
    }
    count > 0
}

/// Whether this process holds exactly that lock. It looks only at its own memory.
pub fn holds_lock(database: u32, relation: u32, mode: LockMode) -> bool {
    let tag = Tag::of(database, relation);
    // SAFETY: this is its type in `lock.h`. Before 17 it does not look at the last argument.
    unsafe {
        call!(c"LockHeldByMe"(&tag => *const Tag, mode as c_int => c_int, false => bool) -> bool)
    }
}

/// Whether this process is in a `VACUUM` without `FULL`, which autovacuum's are too.
pub fn is_vacuuming() -> bool {
    /// The place of `statusFlags` in `PGPROC`, from 15 to 18.
    const FLAGS_AT: usize = 148;
    const PROC_IN_VACUUM: u8 = 2;
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    let address = *ADDRESS.get_or_init(|| variable::<*const u8>(c"MyProc") as usize);
    // SAFETY: this is its type in `proc.h`, and only this process changes the flags.
    unsafe {
        let process = (address as *const *const u8).read();
        !process.is_null() && process.add(FLAGS_AT).read() & PROC_IN_VACUUM != 0
    }
}

/// Whether `log_statement = mod` would log the statement, as it does DDL, `TRUNCATE` and `COPY FROM`.
///
/// # Safety
/// `statement` is the one that Postgres has given the utility hook.
pub unsafe fn is_modifying(statement: *mut c_void) -> bool {
    const LOGSTMT_ALL: c_int = 3;
    // SAFETY: this is its type in `utility.h`.
    unsafe { call!(c"GetCommandLogLevel"(statement => *mut c_void) -> c_int) != LOGSTMT_ALL }
}

/// Writes the record that storage knows as `StopRecord::Changed`, and returns once a quorum has it.
///
/// # Safety
/// Only on a writer, outside a critical section, and with none of the library's locks held. Postgres
/// may leave by `longjmp`.
pub unsafe fn log_change() {
    const XLOG_MANAGER: u8 = 0;
    const CLEAN_STOP: u8 = 0xC0;
    static CHANGED: u8 = 5;
    // SAFETY: as for this function, and these are their types in `xloginsert.h` and `xlog.h`.
    unsafe {
        call!(c"XLogBeginInsert"() -> ());
        call!(c"XLogRegisterData"(&CHANGED => *const u8, 1 => u32) -> ());
        let end = call!(c"XLogInsert"(XLOG_MANAGER => u8, CLEAN_STOP => u8) -> u64);
        call!(c"XLogFlush"(end => u64) -> ());
    }
}
