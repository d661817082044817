//! The journal's files: made ahead of need, and used again when their contents are dead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use silt_base::{Context, Error, ErrorKind, Result};

use super::Layout;
use crate::disk::{Disk, File, space_error};

const PREFIX: &str = "segment-";
const UNFINISHED: &str = "unfinished-segment";
/// Segments kept ready. On a full disk, votes and trims live on them.
const SPARES_MIN: usize = 2;
/// Dead segments are recycled until this many are ready, and deleted after that.
const SPARES_MAX: usize = 6;
/// Zeros are written and synced in pieces, so that no commit waits behind many.
const ZERO_PIECE_BYTES: usize = 256 << 10;

/// The segment files of one journal. Those numbered above the head are spares.
pub struct Segments {
    disk: Arc<dyn Disk>,
    layout: Layout,
    files: Mutex<Files>,
    /// Held while a spare is being added, which takes the next number.
    adding: Mutex<()>,
    /// Set while the journal waits for a spare.
    wanted: AtomicBool,
    disk_full: AtomicBool,
}

struct Files {
    by_number: BTreeMap<u64, Arc<dyn File>>,
    /// By how much the segments that hold a huge batch exceed the usual size.
    excess: BTreeMap<u64, u64>,
    head: u64,
}

impl Files {
    fn spares(&self) -> usize {
        self.by_number.range(self.head + 1..).count()
    }

    fn next_number(&self) -> u64 {
        self.by_number.last_key_value().map_or(0, |(number, _)| number + 1)
    }
}

impl Segments {
    /// Makes the first segment of a new journal.
    pub fn create(disk: Arc<dyn Disk>, layout: Layout) -> Result<()> {
        Self::open(disk, layout)?.add_new(true)
    }

    pub fn open(disk: Arc<dyn Disk>, layout: Layout) -> Result<Self> {
        disk.sync_names()?;
        let (mut by_number, mut excess) = (BTreeMap::new(), BTreeMap::new());
        for name in disk.names()? {
            let Some(number) = name.strip_prefix(PREFIX).and_then(|text| text.parse().ok()) else {
                continue;
            };
            let file = disk.open(&name).context(&name)?;
            match file.size()?.checked_sub(layout.segment_bytes.into()) {
                None => return Err(Error::damaged(format_args!("{name} has been cut short"))),
                Some(0) => {}
                Some(bytes) => drop(excess.insert(number, bytes)),
            }
            by_number.insert(number, file);
        }
        let files = Mutex::new(Files { by_number, excess, head: 0 });
        let (wanted, disk_full) = Default::default();
        Ok(Self { disk, layout, files, adding: Mutex::new(()), wanted, disk_full })
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.files.lock().by_number.keys().copied().collect()
    }

    /// A segment, whose bytes stay as they are for as long as the file is held.
    pub fn file(&self, number: u64) -> Result<Arc<dyn File>> {
        let file = self.files.lock().by_number.get(&number).cloned();
        file.ok_or_else(|| Error::damaged(format_args!("{} is missing", name(number))))
    }

    /// The size of the segments that have been written to and not released.
    pub fn bytes_in_use(&self) -> u64 {
        let files = self.files.lock();
        let count = (files.by_number.len() - files.spares()) as u64;
        count * u64::from(self.layout.segment_bytes) + files.excess.values().sum::<u64>()
    }

    /// Whether the spares are running out because the file system has no room for more.
    pub fn is_disk_full(&self) -> bool {
        self.disk_full.load(Ordering::Relaxed) && self.files.lock().spares() < SPARES_MIN
    }

    /// Tops up the spares. Filling them with zeros makes later syncs cheaper, as they then change
    /// no metadata, but doubles the bytes written: do it when the journal grows slowly.
    pub fn prepare_spares(&self, fill: bool) -> Result<()> {
        let _adding = self.adding.lock();
        while self.files.lock().spares() < SPARES_MIN && !self.wanted.load(Ordering::Relaxed) {
            match self.add_new(fill) {
                Err(error) if error.kind() == ErrorKind::Busy => break,
                other => other?,
            }
        }
        Ok(())
    }

    /// Gives up a segment that nothing durable refers to any more.
    pub fn release(&self, number: u64, is_room_wanted: bool) -> Result<()> {
        let spares_max = if is_room_wanted { SPARES_MIN } else { SPARES_MAX };
        let _adding = self.adding.lock();
        let (file, spares) = {
            let mut files = self.files.lock();
            assert!(number < files.head, "only segments before the head can be dead");
            files.excess.remove(&number);
            (files.by_number.remove(&number), files.spares())
        };
        match file {
            // One that is still being read is unlinked, which leaves the reader its bytes.
            Some(file) if spares < spares_max && Arc::strong_count(&file) == 1 => {
                file.resize(self.layout.segment_bytes.into())?;
                self.add(&name(number), file)
            }
            _ => Ok(self.disk.remove(&name(number))?),
        }
    }

    pub(super) fn read_whole(&self, number: u64) -> Result<Vec<u8>> {
        let file = self.file(number)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes).context(name(number))?;
        Ok(bytes)
    }

    /// Makes the segment after the head, if the spares have run out.
    pub(super) fn provide(&self, number: u64) -> Result<()> {
        let is_missing = || self.files.lock().next_number() == number;
        if is_missing() {
            self.wanted.store(true, Ordering::Relaxed);
            let _adding = self.adding.lock();
            self.wanted.store(false, Ordering::Relaxed);
            if is_missing() {
                self.add_new(false)?;
            }
        }
        Ok(())
    }

    /// Makes `number` the head.
    pub(super) fn enter(&self, number: u64) -> Result<Arc<dyn File>> {
        self.provide(number)?;
        let file = self.file(number)?;
        self.files.lock().head = number;
        Ok(file)
    }

    /// Makes a segment large enough for one huge batch.
    pub(super) fn enlarge(&self, number: u64, size: u64) -> Result<()> {
        self.file(number)?.resize(size).map_err(space_error)?;
        self.files.lock().excess.insert(number, size - u64::from(self.layout.segment_bytes));
        Ok(())
    }

    /// Makes the next segment. See [`Self::prepare_spares`] for `fill`.
    fn add_new(&self, fill: bool) -> Result<()> {
        let made = self.make_file(fill).map_err(space_error);
        self.disk_full.store(made.is_err(), Ordering::Relaxed);
        self.add(UNFINISHED, made?)
    }

    fn make_file(&self, fill: bool) -> std::io::Result<Arc<dyn File>> {
        let file = self.disk.create(UNFINISHED)?;
        let size = self.layout.segment_bytes as usize;
        file.resize(size as u64)?;
        let zeros = vec![0; ZERO_PIECE_BYTES];
        for offset in (0..size).step_by(ZERO_PIECE_BYTES) {
            if !fill || self.wanted.load(Ordering::Relaxed) {
                break;
            }
            file.write(offset as u64, &zeros[..ZERO_PIECE_BYTES.min(size - offset)])?;
            file.sync()?;
        }
        file.sync()?;
        Ok(file)
    }

    /// The name is durable before the journal can write there.
    fn add(&self, old_name: &str, file: Arc<dyn File>) -> Result<()> {
        let number = self.files.lock().next_number();
        self.disk.rename(old_name, &name(number)).context("name a segment")?;
        self.disk.sync_names().context("name a segment")?;
        self.files.lock().by_number.insert(number, file);
        Ok(())
    }
}

pub(super) fn name(number: u64) -> String {
    format!("{PREFIX}{number:012}")
}
