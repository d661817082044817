//! A file in the machine's memory that sees the disk's sequence before any reply does.
//!
//! It outlives the process and not the boot, and no copy of the disk includes it. So a process that
//! finds one can tell whether its disk lacks anything that was done in this place.
//! [`Recovery::carried_on`] has the rules for what may have been done elsewhere.
//!
//! Invariant: the file has seen every reply and every jump made in this place, or it does not exist.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use silt_base::{BootId, Context, Member, Result};
use silt_consensus::{Recovery, Ticket, Uptimes};

use super::LogId;
use super::index::{decode, encode};

const MEMORY: &str = "/dev/shm";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
/// Of the node's directory, as part of the file's name.
const PATH_CHARS_MAX: usize = 160;
/// The file holds the sequence, and then this number and the [`Recovery`] under a checksum.
/// Its uptimes, the hypervisor's generation, its ticket and the [`Succession`] come last, and are missing from the file of an earlier release.
const FORMAT: u32 = 1;

/// What lets the next process carry on if this one dies between a step and its record here.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Succession {
    /// Where the latest jump ends. It is here before it is in the journal.
    pub jump_to: u64,
    /// The name under which tickets are spent, so that the next process may ask again.
    pub spender: BootId,
}

impl Succession {
    pub fn begin() -> Self {
        Self { jump_to: 0, spender: BootId::generate() }
    }
}

/// What the last process in this place has left.
pub struct Left {
    pub recovery: Recovery<LogId>,
    pub vm_generation: Option<u64>,
    pub succession: Succession,
}

pub struct BootWitness {
    path: PathBuf,
    /// `None` until it has been stored, and if that has failed.
    file: Option<File>,
}

impl BootWitness {
    /// `None` if the machine has no place for one.
    pub fn of(node_directory: &Path, member: Member) -> Option<Self> {
        rustix::fs::statfs(MEMORY).ok().filter(|found| found.f_type == TMPFS_MAGIC)?;
        let directory = node_directory.canonicalize().ok()?;
        let legible = |it: char| if it.is_ascii_alphanumeric() { it } else { '-' };
        let place: String = directory.to_string_lossy().chars().map(legible).collect();
        let place = &place[place.len().saturating_sub(PATH_CHARS_MAX)..];
        let path = Path::new(MEMORY).join(format!("silt{place}.{}", member.incarnation));
        Some(Self { path, file: None })
    }

    /// `None` unless the journal's `last_stretch` was written in this place, and is whole.
    pub fn load(&self, last_stretch: &RangeInclusive<u64>) -> Option<Left> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        let mut file = File::options().read(true).custom_flags(flags).open(&self.path).ok()?;
        file.metadata().ok().filter(is_ours)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).ok()?;
        let (sequence, rest) = bytes.split_first_chunk()?;
        let (format, mut recovery): (u32, Recovery<LogId>) = decode(rest).ok()?;
        let mut vm_generation = None;
        if let Ok((_, _, later)) = decode::<(u32, Recovery<LogId>, _)>(rest) {
            (recovery.uptimes, vm_generation) = later;
        }
        type Before = (u32, Recovery<LogId>, Uptimes, Option<u64>);
        if let Ok((_, ticket)) = decode::<(Before, _)>(rest) {
            recovery.ticket = ticket;
        }
        let succession = decode::<(Before, Ticket<LogId>, _)>(rest)
            .map_or_else(|_| Succession::begin(), |it| it.2);
        let mut seen = u64::from_le_bytes(*sequence);
        if succession.jump_to == *last_stretch.start() {
            seen = seen.max(succession.jump_to);
        }
        let recovery = recovery.carried_on(seen, last_stretch).filter(|_| format == FORMAT)?;
        Some(Left { recovery, vm_generation, succession })
    }

    /// Replaces it in one step. Without room for that it is removed, and the next start is suspect.
    pub fn store(
        &mut self,
        sequence: u64,
        recovery: &Recovery<LogId>,
        vm_generation: Option<u64>,
        succession: Succession,
    ) -> Result<()> {
        let unfinished = self.path.with_added_extension("unfinished");
        let replace = || {
            fs::remove_file(&unfinished).ok();
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(&unfinished)?;
            let Recovery { uptimes, ticket, .. } = recovery;
            let doubts = encode(&(FORMAT, recovery, uptimes, vm_generation, ticket, succession));
            file.write_all(&[&sequence.to_le_bytes()[..], &doubts].concat())?;
            fs::rename(&unfinished, &self.path).map(|()| file)
        };
        let warn = |error: &io::Error| {
            tracing::warn!(%error, path = %self.path.display(), "a restart will wait for peers");
        };
        self.file = replace().inspect_err(warn).ok();
        if self.file.is_none() && fs::symlink_metadata(&self.path).is_ok_and(|it| is_ours(&it)) {
            fs::remove_file(&self.path).context(self.path.display())?;
        }
        Ok(())
    }

    /// Must come before any reply shows what `sequence` has made durable.
    pub fn advance(&self, sequence: u64) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let written = file.write_all_at(&sequence.to_le_bytes(), 0);
        written.inspect_err(|_| drop(fs::remove_file(&self.path))).context(self.path.display())
    }
}

/// Anyone may make files there.
fn is_ours(file: &fs::Metadata) -> bool {
    file.uid() == rustix::process::geteuid().as_raw()
}
