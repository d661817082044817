//! Logs a compute's first change to an unlogged relation, before anyone can see it. Until that record,
//! a fork has the rows that the last clean stop saved. See `journal/unlogged-rows-in-forks.md`.
//!
//! | What changes | Shows by | And is logged before |
//! |---|---|---|
//! | rows, or a table's definition | the transaction's lock | it commits or is prepared |
//! | the set of files, as in `TRUNCATE` or `CREATE INDEX` | a new init fork | the same |
//! | a sequence, which no rollback undoes | the call of `nextval` or `setval` | that call changes it |
//! | the same, by an identity column or by compiled code | the transaction's lock | a reply leaves or a transaction ends, here or in a session that has read the sequence |
//! | rows, by `pg_surgery` | the call of its function | that call |
//! | frozen rows, with `relfrozenxid` | a vacuum that asks for a file's length | that vacuum reads a page |
//!
//! Hint bits, pruning and rows that are rolled back change no answer, so they do not count.
//!
//! Postgres may leave these functions by `longjmp`, so no frame here has anything to drop.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_void};
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;

use rustix::io::Errno;

use super::COMPUTE;
use crate::compute::Compute;
use crate::postgres::unlogged::{self, LockMode, SEQUENCE_CHANGES, SEQUENCE_READS};
use crate::postgres::{self, interrupts};

/// The OIDs of the unlogged relations in this process's database. Whatever adds or removes one is a
/// change, so the lists hold for as long as they are needed. An index or a TOAST table changes only
/// with its table.
struct Relations {
    /// Zero until the lists are whole.
    database: u32,
    tables: Vec<u32>,
    sequences: Vec<u32>,
}

thread_local! {
    static RELATIONS: RefCell<Relations> =
        const { RefCell::new(Relations { database: 0, tables: Vec::new(), sequences: Vec::new() }) };
    /// Whether this transaction has begun anything that can change a relation. One that only reads a
    /// sequence, as `pg_sequences` does, takes the same lock as one that draws from it.
    static MAY_CHANGE: Cell<bool> = const { Cell::new(false) };
    /// Whether this transaction may have read an unlogged sequence.
    static READS_SEQUENCE: Cell<bool> = const { Cell::new(false) };
}

/// Whether there may be an unlogged relation, and no change to one has been logged.
pub fn is_awaited(compute: &Compute) -> bool {
    compute.control.awaits_unlogged_change.load(SeqCst) != 0
        && compute.control.has_unlogged_relations.load(SeqCst) != 0
}

/// Logs the change, unless one has been. Processes that come together may each log one.
pub unsafe fn note_change(compute: &Compute) {
    if is_awaited(compute) {
        unsafe { unlogged::log_change() };
        compute.control.awaits_unlogged_change.store(0, SeqCst);
    }
}

/// For a statement that may write. The lists are read now, while they still have what it may drop.
pub unsafe fn before_write(compute: &Compute) {
    MAY_CHANGE.set(true);
    unsafe { list_relations(compute) };
}

/// For each relation that a statement is permitted to use.
pub unsafe fn before_access(compute: &Compute, relation: u32) {
    if is_awaited(compute) && unsafe { unlogged::is_unlogged_sequence(relation) } {
        unsafe { before_sequence_read(compute) };
    }
}

unsafe fn before_sequence_read(compute: &Compute) {
    READS_SEQUENCE.set(true);
    unsafe { list_relations(compute) };
}

unsafe fn list_relations(compute: &Compute) {
    if !is_awaited(compute) || RELATIONS.with_borrow(|it| it.database != 0) {
        return;
    }
    RELATIONS.set(Relations { database: 0, tables: Vec::new(), sequences: Vec::new() });
    let add = |relation, kind| {
        RELATIONS.with_borrow_mut(|lists| match kind {
            b'r' => lists.tables.push(relation),
            b'S' => lists.sequences.push(relation),
            _ => {}
        });
    };
    unsafe { unlogged::scan_relations(add) };
    RELATIONS.with_borrow_mut(|it| it.database = unlogged::database());
}

/// Fails a statement that would change an unlogged table while the scratch is full. Its pages may be
/// in shared buffers, and whoever needed one of those buffers next would fail in its place.
pub unsafe fn admit_change(compute: &Compute) {
    let scratch = &compute.files.scratch;
    if compute.control.has_unlogged_relations.load(SeqCst) == 0 || !scratch.is_full() {
        return;
    }
    let (database, mut is_changed) = (unlogged::database(), false);
    let check = |relation, kind| {
        is_changed |=
            kind == b'r' && unlogged::holds_lock(database, relation, LockMode::RowExclusive);
    };
    unsafe { unlogged::scan_relations(check) };
    if is_changed && scratch.wait_for_room_for_unlogged(&compute.files.host) == Err(Errno::NOSPC) {
        unsafe { unlogged::raise_disk_full() };
    }
}

pub unsafe fn before_call(compute: &Compute, function: u32) {
    static WATCHED: Once = Once::new();
    if SEQUENCE_CHANGES.contains(&function) {
        if compute.control.awaits_unlogged_change.load(SeqCst) != 0 {
            WATCHED.call_once(|| unsafe { unlogged::watch_draws(before_draw) });
        }
        unsafe { before_write(compute) };
    } else if SEQUENCE_READS.contains(&function) {
        unsafe { before_sequence_read(compute) };
    } else if is_awaited(compute) && unsafe { unlogged::is_surgery(function) } {
        unsafe { note_change(compute) };
    }
}

/// Other sessions can read the new value at once, while the drawing statement may run for hours.
unsafe fn before_draw(sequence: u32) {
    if let Some(compute) = COMPUTE.get()
        && compute.control.awaits_unlogged_change.load(SeqCst) != 0
        && unsafe { unlogged::is_unlogged_sequence(sequence) }
    {
        // The library may not have come across its files yet.
        compute.control.has_unlogged_relations.store(1, SeqCst);
        unsafe { note_change(compute) };
    }
}

pub unsafe fn before_utility(compute: &Compute, statement: *mut c_void, command: &CStr) {
    if command == c"COMMIT PREPARED" && compute.control.has_inherited_prepared.load(SeqCst) != 0 {
        // The transaction may have made an unlogged relation that no list has.
        unsafe { note_change(compute) };
    } else if unsafe { unlogged::is_modifying(statement) } {
        unsafe { before_write(compute) };
    }
}

/// A prepared transaction also keeps its locks on rows, which are stored in their pages.
pub unsafe fn before_commit(compute: &Compute, is_prepared: bool) {
    use LockMode::*;
    if is_awaited(compute) && postgres::has_transaction_id() {
        unsafe { before_write(compute) };
        let modes = [RowExclusive, AccessExclusive, RowShare];
        let modes = &modes[..if is_prepared { 3 } else { 2 }];
        if holds_any(|it| &it.tables, modes) || holds_any(|it| &it.sequences, modes) {
            unsafe { note_change(compute) };
        }
    }
    unsafe { note_sequence_change(compute) };
}

/// While it holds off interrupts, Postgres sends only a debugging message, or an error whose abort follows.
pub unsafe fn before_reply(compute: &Compute) {
    if is_awaited(compute) && interrupts::is_outside_all_locks() {
        unsafe { note_sequence_change(compute) };
    }
}

/// The transaction still has its locks.
pub unsafe fn end_transaction(compute: &Compute, is_aborted: bool) {
    if is_aborted {
        unsafe { note_sequence_change(compute) };
    }
    MAY_CHANGE.set(false);
    READS_SEQUENCE.set(false);
}

unsafe fn note_sequence_change(compute: &Compute) {
    let has_drawn = || MAY_CHANGE.get() && holds_any(|it| &it.sequences, &[LockMode::RowExclusive]);
    if is_awaited(compute) && (has_drawn() || unsafe { may_have_read_a_draw() }) {
        unsafe { note_change(compute) };
    }
}

/// A transaction that has drawn keeps its lock until it has logged the change. One that only reads
/// `pg_sequences` at this moment has the same lock, and so counts too. The reader's own locks do not
/// tell which sequences it has read, since a subtransaction that is rolled back gives up its locks.
unsafe fn may_have_read_a_draw() -> bool {
    let sequence = |place| RELATIONS.with_borrow(|it| it.sequences.get(place).copied());
    let is_drawn_from = |it| unsafe { unlogged::is_locked_for_change(unlogged::database(), it) };
    READS_SEQUENCE.get() && (0..).map_while(sequence).any(is_drawn_from)
}

fn holds_any(list: fn(&Relations) -> &[u32], modes: &[LockMode]) -> bool {
    RELATIONS.with_borrow(|lists| {
        let holds = |relation, mode| unlogged::holds_lock(lists.database, relation, mode);
        list(lists).iter().any(|&relation| modes.iter().any(|&mode| holds(relation, mode)))
    })
}
