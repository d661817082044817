//! A whole data directory as a tar archive, which plain Postgres starts from.

use std::collections::VecDeque;
use std::time::SystemTime;

use bytes::{Bytes, BytesMut};
use silt_base::{Error, Lsn, Result, TenantId};

use super::{ANSWER_DEFAULTS, Access, Listing, PagedFile, SmallFile, Snapshot};
use crate::legacy::unlogged_indexes::{self, Suspects};
use crate::page::PAGE_BYTES;
use crate::{Sequences, Store};

const TAR_BLOCK_BYTES: u64 = 512;
/// An archive ends with two blocks of zeros.
const TAR_END_BYTES: u64 = 2 * TAR_BLOCK_BYTES;
/// The pages of one chunk are all asked for at once.
const CHUNK_BYTES: u64 = 256 * PAGE_BYTES as u64;
/// A few bytes of WAL can make a relation 32 TiB long, and all its files must be counted.
const ARCHIVE_BYTES_MAX: u64 = 1 << 50;
/// What `initdb` allows by default: anyone on the same machine.
const HOST_RULES: &str = "local all all trust\nhost all all localhost trust\n";

/// An archive that is being read out. It holds one listing of files, and one chunk of data.
pub struct Export {
    snapshot: Snapshot,
    position: Lsn,
    /// When every file was last modified, in seconds.
    time: u64,
    length: u64,
    sequences: Sequences,
    /// No compute has rebuilt these, so they leave as invalid.
    suspects: Vec<Suspects>,
    /// `pg_control` is last, so that Postgres does not start from half an archive.
    parts: VecDeque<Part>,
}

enum Part {
    Bytes(Bytes),
    Zeros(u64),
    /// A file's pages from an offset on.
    Pages(PagedFile, u64),
    /// The paged files of a directory, from a number on.
    Files(String, u32),
}

impl Export {
    /// `image_lsn` is where the tenant's first timeline begins.
    pub async fn begin(
        store: &impl Store,
        at: Lsn,
        image_lsn: Lsn,
        tenant: TenantId,
        now: SystemTime,
        directories_max: usize,
    ) -> Result<Self> {
        let mut snapshot = Snapshot::read_up_to(store, at, directories_max).await?;
        snapshot.control.system_identifier = super::system_identifier(tenant);
        let boot = snapshot.boot(Access::Write, now);
        let time = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let sequences = Sequences::new(image_lsn);
        let suspects = match snapshot.doubted_epoch() {
            Some(epoch) => unlogged_indexes::suspects(store, at, epoch).await?,
            None => Vec::new(),
        };
        let (settings, parts) = (snapshot.implied_settings().into_iter(), VecDeque::new());
        let mut export =
            Self { snapshot, position: at, time, length: 0, sequences, suspects, parts };

        for directory in &boot.directories {
            export.push(header(directory, None, time)?);
            export.push_files(store, directory).await?;
        }
        let defaults = ANSWER_DEFAULTS.map(|(name, value)| format!("{name} = '{value}'\n"));
        let settings: String =
            settings.map(|(name, value)| format!("{name} = {value}\n")).chain(defaults).collect();
        let configuration = [
            SmallFile::new("postgresql.conf", settings),
            SmallFile::new("pg_hba.conf", HOST_RULES),
            SmallFile::new("pg_ident.conf", ""),
        ];
        for file in configuration.into_iter().chain(boot.files) {
            export.push_small(file, time)?;
        }
        export.push(Part::Zeros(TAR_END_BYTES));
        Ok(export)
    }

    /// The length of the whole archive, in bytes.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// The next bytes of the archive, or `None` at its end. An error ends the export.
    pub async fn next(&mut self, store: &impl Store) -> Result<Option<Bytes>> {
        let (chunk, rest) = loop {
            break match self.parts.pop_front() {
                None => return Ok(None),
                Some(Part::Bytes(bytes)) => (bytes, None),
                Some(Part::Zeros(length)) => {
                    let taken = length.min(CHUNK_BYTES);
                    (vec![0; taken as usize].into(), Some(Part::Zeros(length - taken)))
                }
                Some(Part::Pages(file, start)) => {
                    let end = file.length.min(start + CHUNK_BYTES);
                    (self.read_pages(store, &file, start, end).await?, Some(Part::Pages(file, end)))
                }
                Some(Part::Files(directory, first)) => {
                    self.expand_files(store, &directory, first).await?;
                    continue;
                }
            };
        };
        if let Some(rest) = rest.filter(|rest| rest.length() > 0) {
            self.parts.push_front(rest);
        }
        Ok(Some(chunk))
    }

    /// Counts the paged files of `directory`. They are listed again when their turn comes.
    async fn push_files(&mut self, store: &impl Store, directory: &str) -> Result<()> {
        let (length_before, mut next) = (self.length, Some(0));
        while let Some(first) = next {
            let Listing { files, next_number } = self.list(store, directory, first).await?;
            self.length += files.iter().map(|file| TAR_BLOCK_BYTES + file.length).sum::<u64>();
            if self.length > ARCHIVE_BYTES_MAX {
                return Err(Error::invalid("the branch's files are longer than 1 PiB"));
            }
            next = next_number;
        }
        if self.length > length_before {
            self.parts.push_back(Part::Files(directory.into(), 0));
        }
        Ok(())
    }

    /// Puts one listing at the front of the parts.
    async fn expand_files(
        &mut self,
        store: &impl Store,
        directory: &str,
        first: u32,
    ) -> Result<()> {
        let Listing { files, next_number } = self.list(store, directory, first).await?;
        if let Some(next) = next_number {
            self.parts.push_front(Part::Files(directory.into(), next));
        }
        for file in files.into_iter().rev() {
            let path = format!("{directory}/{}", file.name);
            let header = header(&path, Some(file.length), self.time)?;
            if file.length > 0 {
                self.parts.push_front(Part::Pages(file, 0));
            }
            self.parts.push_front(header);
        }
        Ok(())
    }

    async fn list(&self, store: &impl Store, directory: &str, first: u32) -> Result<Listing> {
        self.snapshot.list(store, self.position, directory, first..=u32::MAX).await
    }

    async fn read_pages(
        &self,
        store: &impl Store,
        file: &PagedFile,
        start: u64,
        end: u64,
    ) -> Result<Bytes> {
        let keys: Vec<_> = (start..end).step_by(PAGE_BYTES).map(|at| file.key_at(at)).collect();
        let mut pages = store.get_many(&keys, self.position).await?;
        self.sequences.skip_unlogged_values(store, self.position, &keys, &mut pages).await?;
        let mut chunk = BytesMut::zeroed((end - start) as usize);
        for ((target, page), key) in chunk.chunks_mut(PAGE_BYTES).zip(pages).zip(keys) {
            match page {
                Some(page) if page.len() == PAGE_BYTES => target.copy_from_slice(&page),
                Some(_) => {
                    return Err(Error::damaged(format_args!("{} has a short page", file.name)));
                }
                None => {}
            }
            self.suspects.iter().try_for_each(|it| it.invalidate_in(key, target))?;
        }
        Ok(chunk.freeze())
    }

    fn push_small(&mut self, file: SmallFile, time: u64) -> Result<()> {
        self.push(header(&file.path, Some(file.length), time)?);
        let mut written = 0;
        for (offset, bytes) in file.pieces {
            self.push(Part::Zeros(offset - written));
            written = offset + bytes.len() as u64;
            self.push(Part::Bytes(bytes));
        }
        self.push(Part::Zeros(file.length.next_multiple_of(TAR_BLOCK_BYTES) - written));
        Ok(())
    }

    fn push(&mut self, part: Part) {
        if part.length() > 0 {
            self.length += part.length();
            self.parts.push_back(part);
        }
    }
}

impl Part {
    fn length(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::Zeros(length) => *length,
            Self::Pages(file, start) => file.length - start,
            Self::Files(..) => unreachable!("files are counted as they are listed"),
        }
    }
}

/// Introduces a file of `length` bytes, or else a directory.
fn header(path: &str, length: Option<u64>, time: u64) -> Result<Part> {
    let (kind, mode) = match length {
        Some(_) => (tar::EntryType::Regular, 0o600),
        None => (tar::EntryType::Directory, 0o700),
    };
    let mut header = tar::Header::new_ustar();
    header.set_path(path)?;
    header.set_entry_type(kind);
    header.set_mode(mode);
    header.set_size(length.unwrap_or(0));
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(time);
    header.set_cksum();
    Ok(Part::Bytes(Bytes::copy_from_slice(header.as_bytes())))
}
