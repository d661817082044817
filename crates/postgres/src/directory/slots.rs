//! Gives a writer that decodes its WAL the slots of its own timeline, and drops all others.

use std::collections::BTreeMap;

use bytes::Bytes;
use silt_base::{Error, Key, Lsn, Result, planted};

use super::{Boot, SmallFile, Snapshot};
use crate::Store;
use crate::reader::Reader;
use crate::state::{self, Parameters, SLOTS_MAX, Slot, Slots};
use crate::store::remainder;

const SLOTS_SETTING: &str = "max_replication_slots";
const SLOTS_DIRECTORY: &str = "pg_replslot";
/// Some seven million rows of catalogs, changed and then rewritten since the oldest slot's position.
const MAPPING_BYTES_MAX: usize = 256 << 20;

/// What a start does about logical decoding.
#[derive(Clone, Debug, Default)]
pub(super) struct Decoding {
    is_on: bool,
    /// The stored slots that this start drops.
    pub dropped: Vec<String>,
    directories: Vec<String>,
    files: Vec<SmallFile>,
}

/// The first WAL that a slot of the timeline which began at `start` may read, as of `at`.
pub async fn wal_needed_by_slots(store: &impl Store, start: Lsn, at: Lsn) -> Result<Option<Lsn>> {
    let slots = state::read_if_present::<Slots>(store, at).await?;
    Ok(slots.and_then(|slots| slots.wal_needed_from(start, at)))
}

impl Snapshot {
    /// For a writer of the timeline that began at `start`. If it `decodes`, it gets the persistent slots
    /// that the timeline itself has saved. All other slots are dropped.
    ///
    /// This reads nothing unless the writer decodes, or an earlier one of its timeline did. The stored
    /// `wal_level` tells that, so call it before [`Self::expect_settings`].
    pub async fn take_slots(
        &mut self,
        store: &impl Store,
        start: Lsn,
        decodes: bool,
    ) -> Result<()> {
        let at = self.position();
        let did_decode = at > start && self.control.parameters.wal_level > Parameters::REPLICA;
        if !decodes && !did_decode {
            return Ok(());
        }
        let slots = state::read_if_present::<Slots>(store, at).await?.unwrap_or_default();
        let stays =
            |(_, slot): &(&String, &Slot)| decodes && slot.saved_at > start && slot.is_persistent;
        let (kept, dropped): (Vec<_>, Vec<_>) = slots.by_name.iter().partition(stays);
        let mut decoding = Decoding {
            is_on: decodes,
            dropped: dropped.into_iter().map(|(name, _)| name.clone()).collect(),
            ..Decoding::default()
        };
        for (name, slot) in &kept {
            let directory = format!("{SLOTS_DIRECTORY}/{name}");
            decoding.files.push(SmallFile::new(format!("{directory}/state"), slot.state.clone()));
            decoding.directories.push(directory);
        }
        if !kept.is_empty() {
            let snapshots = read_snapshots(store, at, kept.iter().map(|(_, slot)| *slot));
            let (snapshots, mappings) =
                futures::try_join!(snapshots, read_mappings(store, at, &slots))?;
            decoding.files.extend(snapshots.into_iter().chain(mappings));
        }
        self.decoding = decoding;
        Ok(())
    }
}

impl Decoding {
    pub fn add_to(&self, boot: &mut Boot) {
        if !self.is_on {
            return;
        }
        boot.is_decoded = true;
        boot.directories.extend(self.directories.iter().cloned());
        boot.files.extend(self.files.iter().cloned());
        let settings = &mut boot.postmaster_config.settings;
        // Before Postgres 18, replication origins may have raised it already.
        let earlier = settings.extract_if(.., |(name, _)| *name == SLOTS_SETTING);
        let slots = earlier.filter_map(|(_, value)| value.parse().ok()).fold(SLOTS_MAX, usize::max);
        settings.push((SLOTS_SETTING, slots.to_string()));
    }
}

async fn read_snapshots(
    store: &impl Store,
    at: Lsn,
    slots: impl Iterator<Item = &Slot>,
) -> Result<Vec<SmallFile>> {
    let stored = slots.filter_map(|slot| Some((slot.snapshot_at?, slot.snapshot_key())));
    // Slots at one position share a file.
    let stored = BTreeMap::from_iter(stored.filter(|_| !planted::is_on("slots-lack-snapshots")));
    let read = async |(lsn, key): (Lsn, Key)| {
        let missing = || Error::damaged(format_args!("a slot's snapshot is missing at {at}"));
        let path = format!("pg_logical/snapshots/{:X}-{:X}.snap", lsn.0 >> 32, lsn.0 as u32);
        Ok(SmallFile::new(path, store.get(key, at).await?.ok_or_else(missing)?))
    };
    futures::future::try_join_all(Vec::from_iter(stored.into_iter().map(read))).await
}

async fn read_mappings(store: &impl Store, at: Lsn, slots: &Slots) -> Result<Vec<SmallFile>> {
    const RECORDS_PER_SCAN: usize = 16;
    let (mut files, mut bytes) = (BTreeMap::<String, Vec<u8>>::new(), 0);
    let mut rest = slots.mappings();
    while let Some(range) = rest {
        let records = store.scan(range.clone(), at, RECORDS_PER_SCAN).await?;
        for (_, record) in &records {
            bytes += record.len();
            let (path, offset, mappings) = decode_mappings(record)?;
            // A file whose front was erased is of a rewrite that began before every slot's position.
            if files.get(&path).map_or(0, Vec::len) as u64 == offset {
                files.entry(path).or_default().extend(mappings);
            }
        }
        if bytes > MAPPING_BYTES_MAX {
            return Err(Error::invalid(
                "its replication slots hold too many rewritten rows of catalogs: drop them with \
                 `silt branch update --logical-replication false`",
            ));
        }
        rest = remainder(&range, &records, RECORDS_PER_SCAN);
    }
    Ok(files.into_iter().map(|(path, bytes)| SmallFile::new(path, bytes)).collect())
}

/// Reads a transaction's ID and its `xl_heap_rewrite_mapping`. Returns the file that Postgres wrote,
/// with where and what.
fn decode_mappings(record: &Bytes) -> Result<(String, u64, &[u8])> {
    let reader = &mut Reader::new(record);
    let (xid, mapped_xid) = (reader.u32()?, reader.u32()?);
    let (database, relation) = (reader.u32()?, reader.u32()?);
    let (offset, start) = (reader.skip(4)?.u64()?, reader.skip(8)?.u64()?);
    let (high, low) = (start >> 32, start as u32);
    let name = format!("map-{database:x}-{relation:x}-{high:X}_{low:X}-{mapped_xid:x}-{xid:x}");
    Ok((format!("pg_logical/mappings/{name}"), offset, reader.rest()))
}
