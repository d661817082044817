//! Holds a base backup to its `backup_manifest`, the only record of how long its files should be.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::{self, SHA224, SHA256, SHA384, SHA512};
use serde::Deserialize;
use silt_base::{Context, Error, Lsn, Result};

use super::contents::paths_read;
use super::copy::{BACKUP_LABEL, FileVersion};
use super::side_by_side;

pub const BACKUP_MANIFEST: &str = "backup_manifest";
const READ_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
struct Manifest {
    #[serde(rename = "Files")]
    files: Vec<Entry>,
    #[serde(rename = "WAL-Ranges")]
    wal: Vec<WalRange>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    /// Absent for a name that is not UTF-8, which is none of Postgres's.
    #[serde(default)]
    path: PathBuf,
    size: u64,
    #[serde(rename = "Checksum-Algorithm")]
    algorithm: Option<Algorithm>,
    checksum: Option<String>,
}

#[derive(Deserialize)]
struct WalRange {
    #[serde(rename = "Start-LSN")]
    start: String,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
enum Algorithm {
    Crc32c,
    Sha224,
    Sha256,
    Sha384,
    Sha512,
}

/// Checks the files of data among `files`. People edit a backup's configuration, and add to it.
///
/// A manifest stays behind once its directory has run, and is then copied into later backups. So it
/// counts only beside the label of its own backup, which Postgres renames before it changes a page.
pub fn check(
    files: &BTreeMap<PathBuf, FileVersion>,
    open: impl Fn(&Path) -> Result<File> + Sync,
) -> Result<()> {
    let [label, manifest] = [BACKUP_LABEL, BACKUP_MANIFEST].map(Path::new);
    if !(files.contains_key(label) && files.contains_key(manifest)) {
        return Ok(());
    }
    let mut manifest: Manifest = serde_json::from_reader(BufReader::new(open(manifest)?))
        .map_err(|error| damage(manifest, &format!("cannot be read ({error})")))?;
    let start = start_of(open(label)?)?;
    if !manifest.wal.iter().any(|range| range.start.parse().ok() == Some(start)) {
        return Ok(());
    }
    manifest.files.retain(|entry| paths_read().any(|it| entry.path.starts_with(it)));
    side_by_side(&manifest.files, |Entry { path, size, algorithm, checksum }| {
        let bytes = files.get(path).ok_or_else(|| damage(path, "is missing"))?.bytes;
        if bytes != *size {
            return Err(damage(path, &format!("has {bytes} bytes, and its manifest says {size}")));
        }
        let Some((algorithm, expected)) = algorithm.zip(checksum.as_ref()) else { return Ok(()) };
        match algorithm.sum(open(path)?).context(path.display())?.eq_ignore_ascii_case(expected) {
            true => Ok(()),
            false => Err(damage(path, "does not have the checksum that its manifest says")),
        }
    })
}

fn damage(path: &Path, fault: &str) -> Error {
    Error::invalid(format_args!("the backup is damaged: {} {fault}", path.display()))
}

fn start_of(mut label: File) -> Result<Lsn> {
    let mut text = Vec::new();
    label.read_to_end(&mut text)?;
    let text = String::from_utf8_lossy(&text);
    let start = || text.strip_prefix("START WAL LOCATION: ")?.split_once(' ')?.0.parse().ok();
    start().ok_or_else(|| damage(Path::new(BACKUP_LABEL), "does not say where its WAL starts"))
}

impl Algorithm {
    /// As a manifest spells it.
    fn sum(self, file: File) -> Result<String> {
        let mut hash = digest::Context::new(match self {
            Self::Crc32c => {
                let mut crc = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
                feed(file, |bytes| crc.update(bytes))?;
                return Ok(hex::encode((crc.finalize() as u32).to_le_bytes()));
            }
            Self::Sha224 => &SHA224,
            Self::Sha256 => &SHA256,
            Self::Sha384 => &SHA384,
            Self::Sha512 => &SHA512,
        });
        feed(file, |bytes| hash.update(bytes))?;
        Ok(hex::encode(hash.finish()))
    }
}

fn feed(file: File, mut take: impl FnMut(&[u8])) -> Result<()> {
    let mut reader = BufReader::with_capacity(READ_BYTES, file);
    while !reader.fill_buf()?.is_empty() {
        take(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(())
}
