//! Keeps the recovery of a copy away from the source's tablespaces.
//!
//! Replay of `CREATE TABLESPACE` links the data directory to the location in the record, which is
//! the source's own, and then writes there. With an empty location it makes or keeps a directory
//! under `pg_tblspc`, where the copy has the tablespace's files. So the copy's WAL is given that.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use silt_base::{Context, PostgresVersion, Result};

use crate::page::Scalar;
use crate::wal::layout::{LOG_PAGE_BYTES, RECORD_ALIGNMENT};
use crate::wal::operation::tablespace;
use crate::wal::record::{self, HEADER_BYTES, Header, Manager, Record};

const PAGE_BYTES: usize = LOG_PAGE_BYTES as usize;
const SEGMENT_NAME_BYTES: usize = 24;
/// The name of a segment begins with its timeline.
pub const TIMELINE_DIGITS: usize = 8;
/// Far more than the longest location takes, and so little that a record spans two pages at most.
const RECORD_BYTES_MAX: usize = 4096;

/// Empties the location in every `CREATE TABLESPACE` record under `pg_wal`.
///
/// It looks at each page of each timeline by itself, so it need not know where recovery begins.
pub fn keep_inside(data_directory: &Path, version: PostgresVersion) -> Result<()> {
    let directory = data_directory.join("pg_wal");
    let mut names = segment_names(&directory)?;
    names.sort_by(|one, other| one[TIMELINE_DIGITS..].cmp(&other[TIMELINE_DIGITS..]));
    let segments = names.chunk_by(|one, other| one[TIMELINE_DIGITS..] == other[TIMELINE_DIGITS..]);
    let segments: Vec<Vec<_>> =
        segments.map(|names| names.iter().map(|name| directory.join(name)).collect()).collect();
    for (index, timelines) in segments.iter().enumerate() {
        let following = segments.get(index + 1).map_or(&[][..], Vec::as_slice);
        for path in timelines {
            patch_segment(version, path, following).context(path.display())?;
        }
    }
    Ok(())
}

pub fn segment_names(directory: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory).context("pg_wal")? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_segment =
            name.len() == SEGMENT_NAME_BYTES && name.bytes().all(|it| it.is_ascii_hexdigit());
        // A link could lead out of the copy.
        if is_segment && entry.file_type()?.is_file() {
            names.push(name);
        }
    }
    Ok(names)
}

/// `SizeOfXLogLongPHD` and `SizeOfXLogShortPHD`. The source's segments may be of any size.
pub fn page_header_bytes(begins_segment: bool) -> usize {
    if begins_segment { 40 } else { 24 }
}

/// The last record of the segment goes on in one of the files of `following`.
fn patch_segment(version: PostgresVersion, path: &Path, following: &[PathBuf]) -> Result<()> {
    let pages = fs::metadata(path)?.len() / LOG_PAGE_BYTES;
    let file = File::open(path)?;
    for number in 0..pages {
        let page = WalPage::read(&file, path, number)?;
        for start in page.candidates() {
            if number + 1 < pages {
                patch_record(
                    version,
                    &page,
                    start,
                    Some(&WalPage::read(&file, path, number + 1)?),
                )?;
                continue;
            }
            patch_record(version, &page, start, None)?;
            for path in following {
                if let Ok(next) = WalPage::read(&File::open(path)?, path, 0) {
                    patch_record(version, &page, start, Some(&next))?;
                }
            }
        }
    }
    Ok(())
}

/// Does nothing unless an intact record of the type begins at `start`.
fn patch_record(
    version: PostgresVersion,
    page: &WalPage,
    start: usize,
    next: Option<&WalPage>,
) -> Result<()> {
    let rest = next.map_or(&[][..], |next| &next.bytes[next.header_bytes()..]);
    let mut bytes = [&page.bytes[start..], rest].concat();
    bytes.truncate(u32::load(&bytes[..u32::BYTES]) as usize);
    let Ok(Record { manager: Manager::Tablespace, operation: tablespace::CREATE, main, .. }) =
        Record::decode(version, &bytes)
    else {
        return Ok(());
    };
    // The main data ends the record: the tablespace's OID, and its location.
    let location = bytes.len() - main.len().saturating_sub(u32::BYTES);
    bytes[location..].fill(0);
    let checksum = record::checksum(&bytes);
    checksum.store(&mut bytes[HEADER_BYTES - u32::BYTES..HEADER_BYTES]);

    let (here, there) = bytes.split_at(bytes.len().min(PAGE_BYTES - start));
    page.write(start, here)?;
    next.map_or(Ok(()), |next| next.write(next.header_bytes(), there))
}

struct WalPage<'a> {
    path: &'a Path,
    number: u64,
    bytes: [u8; PAGE_BYTES],
}

impl<'a> WalPage<'a> {
    fn read(file: &File, path: &'a Path, number: u64) -> Result<Self> {
        let mut bytes = [0; PAGE_BYTES];
        file.read_exact_at(&mut bytes, number * LOG_PAGE_BYTES)?;
        Ok(Self { path, number, bytes })
    }

    fn write(&self, at: usize, bytes: &[u8]) -> Result<()> {
        // A copied file may be read-only.
        fs::set_permissions(self.path, fs::Permissions::from_mode(0o600))?;
        let file = File::options().write(true).open(self.path)?;
        Ok(file.write_all_at(bytes, self.number * LOG_PAGE_BYTES + at as u64)?)
    }

    fn header_bytes(&self) -> usize {
        page_header_bytes(self.number == 0)
    }

    /// Where those records begin on this page that may create a tablespace.
    fn candidates(&self) -> Vec<usize> {
        const XLP_REM_LEN: std::ops::Range<usize> = 16..20;
        let aligned = |at: usize| at.next_multiple_of(RECORD_ALIGNMENT as usize);
        let mut start = aligned(self.header_bytes() + u32::load(&self.bytes[XLP_REM_LEN]) as usize);
        let mut found = Vec::new();
        while start < PAGE_BYTES {
            let length = u32::load(&self.bytes[start..][..u32::BYTES]) as usize;
            if length < HEADER_BYTES {
                break;
            }
            // The header itself may be cut by the page's end.
            let is_other = Header::decode(&self.bytes[start..])
                .is_ok_and(|header| header.manager != Manager::Tablespace as u8);
            found.extend((!is_other && length <= RECORD_BYTES_MAX).then_some(start));
            start = aligned(start + length);
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use silt_base::Lsn;
    use silt_base::PostgresVersion::V15;

    use super::*;
    use crate::wal::layout::{SEGMENT_BYTES, lay_out, segment_name};

    fn record(manager: Manager, main: &[u8]) -> Vec<u8> {
        let mut bytes = [&[0; HEADER_BYTES][..], &[254], &[0; 4], main].concat();
        (bytes.len() as u32).store(&mut bytes[..4]);
        (main.len() as u32).store(&mut bytes[HEADER_BYTES + 1..][..4]);
        bytes[17] = manager as u8;
        record::checksum(&bytes).store(&mut bytes[20..HEADER_BYTES]);
        bytes
    }

    /// A segment's last two pages and the next one's first, with a record `gap` bytes before the
    /// end of the page that ends at `boundary`.
    fn wal(boundary: u64, gap: usize, location: &[u8]) -> Vec<u8> {
        let start = Lsn(boundary - LOG_PAGE_BYTES);
        let filler = record(Manager::LogicalMessage, &vec![7; PAGE_BYTES - 24 - 29 - gap]);
        let mut wal = vec![0; (start.0 - (SEGMENT_BYTES - 2 * LOG_PAGE_BYTES)) as usize];
        wal.extend(lay_out(V15, &filler, start, 0));
        let create = record(Manager::Tablespace, &[&[1, 2, 3, 4], location].concat());
        wal.extend(lay_out(V15, &create, Lsn(boundary - gap as u64), 0));
        wal.resize(3 * PAGE_BYTES, 0);
        wal
    }

    #[test]
    fn a_location_is_emptied_wherever_a_page_or_a_segment_cuts_its_record() {
        for boundary in [SEGMENT_BYTES - LOG_PAGE_BYTES, SEGMENT_BYTES] {
            for gap in (0..64).step_by(8) {
                let data = tempfile::tempdir().unwrap();
                fs::create_dir(data.path().join("pg_wal")).unwrap();
                let path = |at| data.path().join("pg_wal").join(segment_name(Lsn(at)));
                let before = wal(boundary, gap, b"/mnt/production\0");
                let first = [&[0; PAGE_BYTES], &before[..2 * PAGE_BYTES]].concat();
                fs::write(path(0), first).unwrap();
                fs::write(path(SEGMENT_BYTES), &before[2 * PAGE_BYTES..]).unwrap();

                keep_inside(data.path(), V15).unwrap();
                let after = [0, SEGMENT_BYTES].map(|at| fs::read(path(at)).unwrap()).concat();
                assert!(after[PAGE_BYTES..] == wal(boundary, gap, &[0; 16]), "{boundary} {gap}");
            }
        }
    }
}
