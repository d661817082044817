//! Converts the index of earlier releases. Their journal needs no change.

use std::collections::BTreeMap;
use std::time::Duration;

use redb::{Database, ReadableTable, TableDefinition};
use silt_base::{NodeName, Result};
use silt_consensus::DiskWatermark;

use super::{FORGOTTEN, SUMMARY, Summary, TOMBSTONE_LIFE, VERSION, decode, encode};
use crate::journal::{Layout, Position};
use crate::store::Identity;
use crate::store::witnessed::Witnessed;

pub const FORMAT: u32 = 2;
/// All that it stores means the same today.
pub const FORMAT_WITHOUT_CLAIMS: u32 = 3;
/// Told the last of those releases whether an older one had used the disk since.
const NOTED_WITH: TableDefinition<(), &[u8]> = TableDefinition::new("noted-with");

/// The first releases kept only one mark of each peer.
type FirstSummary = (Layout, Identity, Position, BTreeMap<NodeName, DiskWatermark>);

pub fn decode_summary(bytes: &[u8]) -> Result<Summary> {
    decode(bytes).or_else(|_| {
        let (layout, identity, position, marks): FirstSummary = decode(bytes)?;
        let mut witnessed = Witnessed::default();
        marks.into_values().for_each(|mark| _ = witnessed.note(mark));
        Ok(Summary { layout, identity, position, witnessed })
    })
}

/// Those releases did not all record which tombstones they dropped, so any that is old enough by
/// `unix_time` counts as forgotten.
pub fn convert(
    database: &Database,
    summary: &Summary,
    unix_time: Duration,
) -> Result<(), redb::Error> {
    let writing = database.begin_write()?;
    writing.delete_table(NOTED_WITH)?;
    writing.open_table(VERSION)?.insert((), super::FORMAT)?;
    writing.open_table(SUMMARY)?.insert((), &*encode(summary))?;
    let mut forgotten = writing.open_table(FORGOTTEN)?;
    let recorded = forgotten.get(())?.map_or(0, |found| found.value());
    forgotten.insert((), recorded.max(unix_time.saturating_sub(TOMBSTONE_LIFE).as_secs()))?;
    drop(forgotten);
    Ok(writing.commit()?)
}

pub fn raise_format(database: &Database) -> Result<(), redb::Error> {
    let writing = database.begin_write()?;
    writing.open_table(VERSION)?.insert((), super::FORMAT)?;
    Ok(writing.commit()?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use silt_base::{ErrorKind, Incarnation, Member};

    use super::super::{Index, version_in};
    use super::*;
    use crate::disk::{Directory, Disk};

    const NOW: Duration = Duration::from_hours(1000);

    fn member(name: &str) -> Member {
        Member { node: name.parse().unwrap(), incarnation: Incarnation(1) }
    }

    fn peer_s_mark() -> DiskWatermark {
        DiskWatermark { member: member("peer"), sequence: 7, proof: 0 }
    }

    /// As the first release left it, but for the number of the format.
    fn disk_of_format(dir: &tempfile::TempDir, format: u32) -> Arc<dyn Disk> {
        let disk: Arc<dyn Disk> = Arc::new(Directory::open(dir.path()).unwrap());
        crate::store::create(&disk, member("me").node, 1 << 30).unwrap();
        let (index, Summary { layout, identity, position, .. }) =
            Index::open(disk.clone(), NOW).unwrap();
        let marks = BTreeMap::from([(member("peer").node, peer_s_mark())]);
        let summary: FirstSummary = (layout, identity, position, marks);
        let rewrite = index.commit(|database| {
            let writing = database.begin_write()?;
            writing.delete_table(FORGOTTEN)?;
            writing.open_table(VERSION)?.insert((), format)?;
            writing.open_table(SUMMARY)?.insert((), &*encode(&summary))?;
            Ok(writing.commit()?)
        });
        rewrite.unwrap();
        disk
    }

    #[test]
    fn opening_converts_a_disk_once_so_that_earlier_releases_refuse_it() {
        let dir = tempfile::tempdir().unwrap();
        let disk = disk_of_format(&dir, FORMAT);
        for now in [NOW, 2 * NOW] {
            let (index, summary) = Index::open(disk.clone(), now).unwrap();
            assert!(index.read(|reading| version_in(&reading)).unwrap() > Some(FORMAT));
            assert!(summary.witnessed.of(member("peer").node).eq([peer_s_mark()]));
            assert_eq!(index.forgotten_through().unwrap(), Some(NOW - TOMBSTONE_LIFE));
        }
    }

    #[test]
    fn a_later_format_is_refused_and_does_not_pass_for_damage() {
        let dir = tempfile::tempdir().unwrap();
        let opened = Index::open(disk_of_format(&dir, super::super::FORMAT + 1), NOW);
        assert_eq!(opened.err().map(|error| error.kind()), Some(ErrorKind::Invalid));
    }
}
