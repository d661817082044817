//! The WAL that saves what a clean shutdown leaves in Postgres's files only: unlogged relations, and the
//! exact values of sequences.
//!
//! Any prefix of it is safe. A logged page is true by itself, since Postgres has gone. Unlogged
//! relations stop counting before the first of their pages, and count again once the marker follows.

use bytes::Bytes;
use silt_base::{Lsn, PostgresVersion};

use super::path::FILE_BLOCKS;
use super::{RelationPath, Snapshot};
use crate::page::{PAGE_BYTES, Page};
use crate::redo::gist;
use crate::wal::Boundary;
use crate::wal::effect::{PageImage, StopRecord, UNLOGGED_FORKS};
use crate::wal::layout;
use crate::{Fork, PageId, RelationFile, sequences};

/// Builds that WAL for one compute.
pub struct StopLog {
    version: PostgresVersion,
    system_identifier: u64,
    epoch: Lsn,
    /// Whether storage has, or is being given, any relation of that epoch.
    has_unlogged: bool,
    /// Whether the relations of the stop before may still count.
    may_be_unchanged: bool,
    /// The end of `run`.
    boundary: Boundary,
    run: Vec<u8>,
    /// The relation whose files are being named, and the lengths of its forks so far.
    relation: Option<(RelationFile, [Option<u32>; 3])>,
}

impl Snapshot {
    /// The epoch of the saved unlogged relations, unless their stop vouches for their indexes. It takes no read.
    pub fn doubted_epoch(&self) -> Option<Lsn> {
        // Only an import's epoch ends where it begins, and its pages have been through no eviction.
        // A start carries on only with relations that are not in doubt.
        self.unlogged_epoch
            .filter(|&epoch| epoch != self.position() && self.since_stop().is_none())
            .filter(|&epoch| !is_vouching(self.control.version, self.last_record, epoch))
    }

    /// A repair of those indexes begins only after a marker, and has ended before one that vouches.
    pub(crate) fn may_be_amid_repair(&self) -> bool {
        self.stop.is_some() && (!self.has_unlogged_data() || self.doubted_epoch().is_some())
    }

    /// For the compute that started from this snapshot, and whose WAL ends at `shutdown`.
    pub fn stop_log(&self, shutdown: Boundary) -> StopLog {
        StopLog {
            version: self.control.version,
            system_identifier: self.control.system_identifier,
            epoch: self.unlogged_epoch.unwrap_or(self.position()),
            has_unlogged: self.has_unlogged_data(),
            may_be_unchanged: self.logs_unlogged_changes && self.has_unlogged_data(),
            boundary: shutdown,
            run: Vec::new(),
            relation: None,
        }
    }
}

impl StopLog {
    /// Names a file of an unlogged relation that has changed. All of its files but the init fork's
    /// must be named, before any of another relation.
    pub fn unlogged_file(&mut self, file: RelationPath, blocks: u32) {
        // Reads and rollbacks change pages too, which the library does not log.
        if std::mem::take(&mut self.may_be_unchanged) {
            self.push(&StopRecord::Changed);
        }
        if self.relation.is_some_and(|(relation, _)| relation != file.relation) {
            self.end_relation();
        }
        let (_, lengths) = self.relation.get_or_insert((file.relation, [None; 3]));
        // A truncation leaves empty files behind.
        let end = match blocks {
            0 => 0,
            _ => file.segment.saturating_mul(FILE_BLOCKS).saturating_add(blocks),
        };
        if let Some(index) = UNLOGGED_FORKS.iter().position(|fork| *fork == file.fork) {
            lengths[index] = lengths[index].max(Some(end));
        }
    }

    /// Saves a page of such a file, which storage may lack.
    pub fn unlogged_page(&mut self, id: PageId, mut page: Page) {
        prepare_unlogged_page(id, &mut page);
        self.push_page(id, &page);
    }

    /// Saves a page of a logged relation if it is a sequence's.
    pub fn logged_page(&mut self, id: PageId, mut page: Page) {
        if sequences::make_exact(id, &mut page) {
            self.push_page(id, &page);
        }
    }

    /// The records since the last call.
    pub fn take_run(&mut self) -> Bytes {
        std::mem::take(&mut self.run).into()
    }

    /// The last records. Call it only once every change has been named.
    pub fn finish(mut self, are_indexes_sound: bool) -> Bytes {
        self.end_relation();
        if self.has_unlogged && are_indexes_sound {
            self.lay_out(&StopRecord::encode_vouching_marker(self.epoch, self.boundary.last_start));
        } else if self.has_unlogged {
            self.push(&StopRecord::Marker { epoch: self.epoch });
        }
        self.take_run()
    }

    fn end_relation(&mut self) {
        if let Some((relation, blocks)) = self.relation.take() {
            self.has_unlogged = true;
            self.push(&StopRecord::Relation { relation, blocks, epoch: self.epoch });
        }
    }

    fn push_page(&mut self, PageId { relation, fork, block }: PageId, page: &Page) {
        let image = PageImage(Box::<[u8; PAGE_BYTES]>::new(*page.bytes()));
        // No fork is long enough to have the last number, which ingest would refuse.
        if block != crate::page::NO_BLOCK {
            self.push(&StopRecord::Page { relation, fork, block, image });
        }
    }

    fn push(&mut self, record: &StopRecord) {
        self.lay_out(&record.encode(self.boundary.last_start));
    }

    fn lay_out(&mut self, record: &[u8]) {
        let end = self.boundary.end;
        let log = layout::lay_out(self.version, record, end, self.system_identifier);
        self.boundary =
            Boundary { last_start: layout::skip_header(end), end: end + log.len() as u64 };
        self.run.extend(log);
    }
}

/// Takes from a page of an unlogged relation what held only for the Postgres that wrote it.
pub(crate) fn prepare_unlogged_page(id: PageId, page: &mut Page) {
    if id.fork == Fork::Main {
        gist::forget_fake_lsns(page);
        sequences::make_exact(id, page);
    }
}

fn is_vouching(version: PostgresVersion, marker: Boundary, epoch: Lsn) -> bool {
    let record = StopRecord::encode_vouching_marker(epoch, Lsn::ZERO);
    let length = layout::lay_out(version, &record, marker.last_start, 0).len();
    marker.end == marker.last_start + length as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_markers_length_tells_whether_it_vouches_wherever_it_lies() {
        let (version, epoch) = (PostgresVersion::V15, Lsn(layout::SEGMENT_BYTES));
        let segment = 3 * layout::SEGMENT_BYTES;
        for end in (segment - 200..segment + 9000).step_by(8).map(Lsn) {
            let page = Lsn(end.0 - end.0 % layout::LOG_PAGE_BYTES);
            if end > page && end < layout::skip_header(page) {
                continue;
            }
            for is_sound in [false, true] {
                let log = StopLog {
                    version,
                    system_identifier: 7,
                    epoch,
                    has_unlogged: true,
                    may_be_unchanged: false,
                    boundary: Boundary { last_start: epoch, end },
                    run: Vec::new(),
                    relation: None,
                };
                let length = log.finish(is_sound).len() as u64;
                let marker = Boundary { last_start: layout::skip_header(end), end: end + length };
                assert_eq!(is_vouching(version, marker, epoch), is_sound, "after {end}");
            }
        }
    }
}
