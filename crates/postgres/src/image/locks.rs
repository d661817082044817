//! The locks of prepared transactions, which Postgres takes again at every start.

use bytes::Bytes;
use silt_base::{Error, PostgresVersion, Result};

use crate::directory::settings::PREPARED_TRANSACTIONS_MIN;
use crate::format::Format;

/// Postgres's defaults size each of its two tables of locks: so many for each connection, and for
/// each prepared transaction that it allows.
pub const LOCKS_PER_SLOT: usize = 64;
const CONNECTIONS: usize = 100;
/// `TWOPHASE_RM_LOCK_ID` and `TWOPHASE_RM_PREDICATELOCK_ID`.
const LOCK_RECORDS: [u8; 2] = [1, 4];

/// Fails unless a compute has room for the locks in the `states` of all prepared transactions.
pub fn check_room(states: &[&Bytes], version: PostgresVersion) -> Result<()> {
    let room = LOCKS_PER_SLOT * (CONNECTIONS + states.len().max(PREPARED_TRANSACTIONS_MIN));
    if counts(states, version).into_iter().any(|count| count > room) {
        return Err(Error::invalid(format_args!(
            "its prepared transactions hold more than {room} locks: end some"
        )));
    }
    Ok(())
}

/// How many locks, and how many predicate locks, the `states` hold.
pub fn counts(states: &[&Bytes], version: PostgresVersion) -> [usize; 2] {
    LOCK_RECORDS.map(|kind| {
        let kinds = states.iter().filter_map(|state| record_kinds(state, version)).flatten();
        kinds.filter(|it| *it == kind).count()
    })
}

/// A state is a `TwoPhaseFileHeader`, a name, six lists, and records that each begin with a
/// `TwoPhaseRecordOnDisk`. All are padded to eight bytes.
fn record_kinds(state: &[u8], version: PostgresVersion) -> Option<impl Iterator<Item = u8>> {
    const HEADER_BYTES: usize = 72;
    const NAME_LENGTH_AT: usize = 54;
    const RECORD_HEADER_BYTES: usize = 8;
    let statistic = Format::of(version).dropped_statistic_bytes;
    // Where the header has the length of each list, and the bytes of an item.
    let lists = [(28, 4), (32, 12), (36, 12), (40, statistic), (44, statistic), (48, 16)];
    let number = |at: usize| Some(u32::from_le_bytes(*state.get(at..)?.first_chunk()?) as usize);
    let mut at = HEADER_BYTES + (number(NAME_LENGTH_AT)? & 0xFFFF).next_multiple_of(8);
    for (length_at, item_bytes) in lists {
        at += (number(length_at)? * item_bytes).next_multiple_of(8);
    }
    Some(std::iter::from_fn(move || {
        let (length, kind) = (number(at)?, *state.get(at + 4)?);
        at += RECORD_HEADER_BYTES + length.next_multiple_of(8);
        Some(kind)
    }))
}
