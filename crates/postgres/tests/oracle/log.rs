//! Reads the records of a log archive, in a way of its own so as not to trust the crate's.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use silt_base::Lsn;
use silt_postgres::wal::record::{self, Header, Manager};

const SEGMENT_BYTES: u64 = 16 << 20;
const LOG_PAGE_BYTES: u64 = 8192;
const SWITCH_SEGMENT: u8 = 0x40;
const END_MARK: &str = "end";

/// One record, without page headers.
pub struct Entry {
    pub start: Lsn,
    pub end: Lsn,
    pub bytes: Vec<u8>,
}

pub struct Log {
    archive: PathBuf,
    deletes_segments: bool,
    position: u64,
    /// The segment that was read last, and its number.
    segment: Option<(u64, Vec<u8>)>,
}

impl Log {
    pub fn after_checkpoint_of(data_directory: &Path, archive: PathBuf) -> Self {
        const CHECKPOINT_AT: usize = 32;
        let control = fs::read(data_directory.join("global/pg_control")).unwrap();
        let position = u64::from_le_bytes(*control[CHECKPOINT_AT..].first_chunk().unwrap());
        Self { archive, deletes_segments: false, position, segment: None }
    }

    /// Tells readers that no more segments will come.
    pub fn mark_end(archive: &Path) {
        fs::write(archive.join(END_MARK), "").unwrap();
    }

    /// Deletes each segment once it is read.
    pub fn consuming(self) -> Self {
        Self { deletes_segments: true, ..self }
    }

    fn skip_page_header(&mut self) {
        if self.position.is_multiple_of(LOG_PAGE_BYTES) {
            self.position += if self.position.is_multiple_of(SEGMENT_BYTES) { 40 } else { 24 };
        }
    }

    /// Reads on until `bytes` has `length`.
    fn fill(&mut self, bytes: &mut Vec<u8>, length: usize) -> Option<()> {
        while bytes.len() < length {
            self.skip_page_header();
            let on_page = (LOG_PAGE_BYTES - self.position % LOG_PAGE_BYTES) as usize;
            let taken = on_page.min(length - bytes.len());
            let offset = (self.position % SEGMENT_BYTES) as usize;
            bytes.extend_from_slice(&self.segment()?[offset..offset + taken]);
            self.position += taken as u64;
        }
        Some(())
    }

    fn segment(&mut self) -> Option<&[u8]> {
        let number = self.position / SEGMENT_BYTES;
        if self.segment.as_ref().is_none_or(|(held, _)| *held != number) {
            let path =
                self.archive.join(format!("00000001{:08X}{:08X}", number >> 8, number & 0xFF));
            while !path.exists() && self.archive.exists() && !self.archive.join(END_MARK).exists() {
                std::thread::sleep(Duration::from_millis(10));
            }
            self.segment = Some((number, fs::read(&path).ok()?));
            if self.deletes_segments {
                fs::remove_file(path).unwrap();
            }
        }
        self.segment.as_ref().map(|(_, bytes)| bytes.as_slice())
    }
}

/// Makes the length and the checksum of an altered record right again.
pub fn reseal(bytes: &mut [u8]) {
    if bytes.len() >= record::HEADER_BYTES {
        let length = bytes.len() as u32;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        let checksum = record::checksum(bytes);
        bytes[record::HEADER_BYTES - 4..][..4].copy_from_slice(&checksum.to_le_bytes());
    }
}

impl Iterator for Log {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        self.skip_page_header();
        let start = Lsn(self.position);
        let mut bytes = Vec::new();
        self.fill(&mut bytes, size_of::<u32>())?;
        let length = u32::from_le_bytes(*bytes.first_chunk().unwrap());
        self.fill(&mut bytes, length as usize)?;

        let header = Header::decode(&bytes).unwrap();
        let switches =
            (header.manager, header.info & 0xF0) == (Manager::Xlog as u8, SWITCH_SEGMENT);
        self.position = self.position.next_multiple_of(if switches { SEGMENT_BYTES } else { 8 });
        Some(Entry { start, end: Lsn(self.position), bytes })
    }
}
