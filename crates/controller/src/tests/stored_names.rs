//! The names in rows are a stored format, which `rows/stored.txt` pins.

use std::collections::BTreeSet;

use ciborium::Value;
use silt_base::{ErrorKind, Lsn, Result, Term, TimelineId};

use crate::rows::*;

/// Decodes a value as a row of `table`, and returns its key and what today's program would store.
pub fn rewrite(table: &str, value: &[u8]) -> Result<(String, Vec<u8>)> {
    macro_rules! among {
        ($($row:ty),*) => {$(
            if table == <$row>::TABLE {
                return decode::<$row>(value).map(|row| (row.key().to_string(), encode(&row)));
            }
        )*};
    }
    among!(AcceptedDisk, AuditEntry, Branch, DeletedBranch, DeletedTenant, Tenant, Token, Receipt);
    among!(ClockRecord, ClockUncertainties, LastComparison, Eras);
    among!(Cluster, Edition, EmptyImage, Founder, LostEdition, Raises, Unconfirmed, Version);
    among!(Compute, Slot, DiskWatermark, Node, Volume, Owned, Owners, Task, Transfer);
    among!(Appointment, Crowded, EndedBoot, IndexedZones, Restoring, Ticket);
    among!(CommitTrace, DeletionHold, LastMove, RaiseTurn, RemovedDisk, UnvouchedRestore);
    among!(MemberIndex, Milestones, Pin, StrayReaders, Timeline, Uploads, WriteOff);
    panic!("add the type of the table {table} here");
}

pub fn tree(value: &[u8]) -> Value {
    ciborium::from_reader(&value[1..]).unwrap()
}

/// Fields that earlier releases stored, and do without. They are read and dropped.
const RETIRED: [&str; 1] = ["disposability"];

/// Whether `outer` has all that `inner` has, but for [`RETIRED`]. It may have further fields.
pub fn includes(outer: &Value, inner: &Value) -> bool {
    match (outer, inner) {
        (Value::Map(outer), Value::Map(inner)) => inner.iter().all(|(name, inner)| {
            name.as_text().is_some_and(|name| RETIRED.contains(&name))
                || outer.iter().any(|(other, outer)| name == other && includes(outer, inner))
        }),
        (Value::Array(outer), Value::Array(inner)) => {
            outer.len() == inner.len() && outer.iter().zip(inner).all(|(a, b)| includes(a, b))
        }
        _ => outer == inner,
    }
}

fn declared_tables() -> BTreeSet<String> {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/rows")).unwrap();
    let read = |file: std::io::Result<std::fs::DirEntry>| std::fs::read_to_string(file?.path());
    let source = String::from_iter(files.filter_map(|file| read(file).ok()));
    let declarations = source.split("const TABLE: &str = \"").skip(1);
    declarations.map(|rest| rest.split('"').next().unwrap().to_owned()).collect()
}

#[test]
fn every_stored_row_is_read_whole_and_every_name_that_is_written_is_pinned() {
    let mut unpinned = declared_tables();
    assert!(unpinned.contains(Branch::TABLE));
    let mut hints = Vec::new();
    for line in include_str!("../rows/stored.txt").lines().filter(|it| !it.starts_with('#')) {
        let (table, json) = line.split_once(' ').unwrap();
        let stored = encode(&json.parse::<serde_json::Value>().unwrap());
        let written = tree(&rewrite(table, &stored).unwrap().1);
        let as_json = serde_json::to_string(&written).unwrap();
        assert!(includes(&written, &tree(&stored)), "{line}\nis now read as\n{as_json}");
        if includes(&tree(&stored), &written) {
            unpinned.remove(table);
        }
        hints.push((table, as_json));
    }
    hints.retain(|(table, _)| unpinned.contains(*table));
    assert!(
        unpinned.is_empty(),
        "rows/stored.txt needs a line for each of {unpinned:?} with every field set, none to its \
         default. The old lines are now written as: {}",
        String::from_iter(hints.iter().map(|(table, json)| format!("\n{table} {json}")))
    );
}

fn pin() -> Pin {
    Pin { timeline: TimelineId(1 << 64), position: Lsn(2), holder: Holder(3), author: Term(4) }
}

#[test]
fn the_bytes_of_a_row_are_pinned() {
    let bytes =
        b"\x04\xa4\x68timeline\xc2\x49\x01\0\0\0\0\0\0\0\0\x63lsn\x02\x66holder\x03\x64term\x04";
    assert_eq!(encode(&pin()), bytes);
    assert_eq!(decode::<Pin>(bytes), Ok(pin()));
}

#[test]
fn a_row_that_is_cut_short_too_long_or_of_another_format_is_an_error() {
    let value = encode(&pin());
    let in_format = |format| [&[format], &value[1..]].concat();
    let others = [[&value[..], &[0]].concat(), in_format(2), in_format(5)];
    for bad in (0..value.len()).map(|length| value[..length].to_vec()).chain(others) {
        assert_eq!(decode::<Pin>(&bad).unwrap_err().kind(), ErrorKind::Damaged);
    }
}

#[test]
fn a_field_of_a_later_release_is_skipped() {
    let mut fields = tree(&encode(&pin())).into_map().unwrap();
    fields.insert(1, ("later".into(), vec![Value::Null].into()));
    assert_eq!(decode::<Pin>(&encode(&Value::Map(fields))), Ok(pin()));
}
