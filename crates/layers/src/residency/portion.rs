//! What one shard needs of one layer, and how much of that is pinned.

use std::iter::Sum;
use std::ops::Range;
use std::sync::Arc;

use silt_base::Shard;

use super::stripes::{Overlap, overlap, own_blocks};
use crate::format::Directory;
use crate::storage::{Chunks, Layer, Loan, Pin};

/// Ranges of chunk numbers that ascend, and neither touch nor are empty.
pub type Stretches = Vec<Range<u64>>;

/// The room that something takes in the disk cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    /// The part that is kept first.
    pub directories: u64,
    pub all: u64,
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |sum, it| Self {
            directories: sum.directories + it.directories,
            all: sum.all + it.all,
        })
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Kept {
    #[default]
    Nothing,
    Directory,
    /// All is downloaded, and the data is then left to eviction.
    Once,
    All,
}

/// Invariant: `pins` are for `kept`, and for no data while `data` is unknown or there is a `loan`.
pub struct Portion {
    pub layer: Arc<Layer>,
    /// The chunks before the directory's that hold the shard's keys. `None` until the directory has
    /// been read, if only that can tell.
    data: Option<Stretches>,
    /// While `data` is unknown, it is taken to be the shard's even share.
    pub size: Size,
    kept: Kept,
    pins: Vec<Pin>,
    /// The room of data that is kept [`Kept::Once`], and has been downloaded.
    loan: Option<Loan>,
}

impl Portion {
    /// `None` if the layer has no key of the shard.
    pub fn new(chunks: &Chunks, shard: Shard, layer: Arc<Layer>) -> Option<Self> {
        let (data, directory) = (0..chunks.of_directory(&layer).start, chunks.of_directory(&layer));
        let share = chunks.bytes_of(&data).div_ceil(shard.count.max(1).into());
        let size = size_of(chunks, &layer, chunks.bytes_of(&directory) + share);
        let (kept, pins, loan) = Default::default();
        let mut portion = Self { layer, data: None, size, kept, pins, loan };
        match overlap(shard, &portion.layer.record) {
            Overlap::None => return None,
            Overlap::Unknown if !data.is_empty() => {}
            Overlap::All | Overlap::Unknown => portion.set_data(chunks, joined([data])),
        }
        Some(portion)
    }

    /// What [`Self::learn_data`] takes.
    pub fn find_data(
        chunks: &Chunks,
        shard: Shard,
        layer: &Layer,
        directory: &Directory,
    ) -> Stretches {
        let end = chunks.of_directory(layer).start;
        let numbers = own_blocks(shard, directory).map(|bytes| chunks.numbers(bytes));
        joined(numbers.map(|it| it.start..it.end.min(end)))
    }

    pub fn data(&self) -> Option<&Stretches> {
        self.data.as_ref()
    }

    /// Whether its directory has to be read before all that is kept can be pinned and counted.
    pub fn awaits_directory(&self) -> bool {
        self.data.is_none() && self.kept != Kept::Nothing
    }

    pub fn learn_data(&mut self, chunks: &Arc<Chunks>, data: Stretches) {
        self.set_data(chunks, data);
        self.pin(chunks);
    }

    fn set_data(&mut self, chunks: &Chunks, data: Stretches) {
        let directory = chunks.of_directory(&self.layer);
        let all = data.iter().chain([&directory]).map(|it| chunks.bytes_of(it)).sum();
        (self.size, self.data) = (size_of(chunks, &self.layer, all), Some(data));
    }

    pub fn keep(&mut self, chunks: &Arc<Chunks>, kept: Kept) {
        if std::mem::replace(&mut self.kept, kept) != kept {
            self.pin(chunks);
        }
    }

    pub fn is_lent(&self) -> bool {
        self.loan.is_some()
    }

    /// Unpins data that is to be downloaded only once, and does not fetch it again.
    pub fn lend(&mut self, chunks: &Arc<Chunks>) {
        if self.kept == Kept::Once && self.data.is_some() && !self.is_lent() {
            let directory = (self.size.directories > 0).then(|| chunks.of_directory(&self.layer));
            self.pins = Vec::from_iter(directory.map(|numbers| chunks.pin(&self.layer, numbers)));
            self.loan = Some(chunks.lend(self.size.all - self.size.directories));
        }
    }

    pub fn lend_if_downloaded(&mut self, chunks: &Arc<Chunks>) {
        if self.kept == Kept::Once && !self.is_lent() && self.bytes_on_disk() == self.size.all {
            self.lend(chunks);
        }
    }

    /// The old pins go only after the new ones are taken.
    fn pin(&mut self, chunks: &Arc<Chunks>) {
        let has_data = matches!(self.kept, Kept::Once | Kept::All);
        let data = self.data.iter().flatten().filter(|_| has_data).cloned();
        let directory = (self.kept != Kept::Nothing).then(|| chunks.of_directory(&self.layer));
        let pin = |numbers| chunks.pin(&self.layer, numbers);
        self.pins = joined(data.chain(directory)).into_iter().map(pin).collect();
        self.loan = None;
        self.lend_if_downloaded(chunks);
    }

    pub fn kept_bytes(&self) -> u64 {
        match self.kept {
            Kept::Nothing => 0,
            Kept::Directory => self.size.directories,
            Kept::Once | Kept::All => self.size.all,
        }
    }

    /// The part of [`Self::kept_bytes`] that has arrived, even if eviction has taken lent data since.
    pub fn bytes_on_disk(&self) -> u64 {
        self.pins.iter().map(Pin::bytes_on_disk).chain(self.loan.as_ref().map(|it| it.bytes)).sum()
    }

    /// The pinned stretches of which some chunk is not on the disk.
    pub fn lacking(&self, chunks: &Chunks) -> impl Iterator<Item = Range<u64>> {
        let lacking =
            self.pins.iter().filter(|it| it.bytes_on_disk() < chunks.bytes_of(&it.numbers));
        lacking.map(|it| it.numbers.clone())
    }
}

/// A small layer comes whole with its directory, so it gains nothing if that is kept apart.
fn size_of(chunks: &Chunks, layer: &Layer, all: u64) -> Size {
    let directory = chunks.bytes_of(&chunks.of_directory(layer));
    Size { directories: if chunks.is_small(layer) { 0 } else { directory }, all }
}

/// `ranges` ascend, and may overlap.
fn joined(ranges: impl IntoIterator<Item = Range<u64>>) -> Stretches {
    let mut stretches = Stretches::new();
    for range in ranges.into_iter().filter(|it| !it.is_empty()) {
        match stretches.last_mut() {
            Some(last) if last.end >= range.start => last.end = last.end.max(range.end),
            _ => stretches.push(range),
        }
    }
    stretches
}
