//! Keeps the latest mark of the catalog that a controller has shown. See [`silt_consensus::witness`].
//!
//! The file has two slots that take new marks in turn, so a torn write leaves the mark before it.
//! Once a mark is synced it is copied over that earlier one, so damage cannot bring the earlier one
//! back. The next mark goes where the copy is, so the copy needs no sync of its own.
//!
//! It is apart from the journal so that a disk which is full of WAL can still confirm a purge.

use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{Error, ErrorKind, Result};
use silt_consensus::witness::{CatalogMark, Verdict};

use super::index::{decode, encode};
use crate::disk::{Disk, File, space_error};

pub(super) const NAME: &str = "catalog-mark";
/// An empty file, which is made before the first mark is acknowledged.
const USED: &str = "catalog-mark-used";
/// A slot holds a length, and under a checksum this number, a count of writes, and the mark.
const FORMAT: u32 = 1;
const SLOT_BYTES: u64 = 16 << 10;
const SLOTS: u64 = 2;

pub struct CatalogWitness {
    disk: Arc<dyn Disk>,
    /// `None` until the first request, and after a failure, so that only what is durable counts.
    stored: Mutex<Option<Stored>>,
}

struct Stored {
    file: Arc<dyn File>,
    writes: u64,
    mark: CatalogMark,
}

impl CatalogWitness {
    /// Fails as `Damaged` if a mark has been lost.
    pub(super) fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let witness = Self { disk, stored: Mutex::default() };
        if witness.disk.has(NAME)? || witness.disk.has(USED)? {
            // Any other failure, as on a full disk, is for a request to meet.
            if let Err(error) = witness.show(None)
                && error.kind() == ErrorKind::Damaged
            {
                return Err(error);
            }
        }
        Ok(witness)
    }

    /// Stores `shown` if the rules say so, and returns the mark that is on the disk then.
    pub fn show(&self, shown: Option<CatalogMark>) -> Result<CatalogMark> {
        let mut place = self.stored.lock();
        let mut stored = place.take().map_or_else(|| self.load(), Ok)?;
        if let Some(shown) = shown.filter(|it| stored.mark.judge(it) == Verdict::Store) {
            (stored.writes, stored.mark) = (stored.writes + 1, shown);
            stored.write_to(stored.writes % SLOTS)?;
            stored.file.sync()?;
            stored.write_to((stored.writes + 1) % SLOTS)?;
            if stored.writes == 1 {
                self.note_used()?;
            }
        }
        Ok(place.insert(stored).mark.clone())
    }

    fn load(&self) -> Result<Stored> {
        let file = if self.disk.has(NAME)? { self.disk.open(NAME) } else { self.disk.create(NAME) };
        let file = file.map_err(space_error)?;
        file.resize(SLOTS * SLOT_BYTES).map_err(space_error)?;
        self.disk.sync_names()?;
        let slots = [read_slot(&*file, 0)?, read_slot(&*file, 1)?];
        let Some((writes, mark)) = slots.iter().flatten().max_by_key(|it| it.0).cloned() else {
            if self.disk.has(USED)? {
                return Err(Error::damaged(format_args!("{NAME} has lost its mark")));
            }
            return Ok(Stored { file, writes: 0, mark: CatalogMark::default() });
        };
        let newest = Stored { file, writes, mark };
        let is_behind = |slot: &Option<(u64, _)>| slot.as_ref().is_none_or(|it| it.0 < writes);
        if let Some(slot) = slots.iter().position(is_behind) {
            newest.write_to(slot as u64)?;
            newest.file.sync()?;
        }
        self.note_used().map(|()| newest)
    }

    fn note_used(&self) -> Result<()> {
        if !self.disk.has(USED)? {
            self.disk.create(USED).map_err(space_error)?.sync()?;
        }
        Ok(self.disk.sync_names()?)
    }
}

impl Stored {
    fn write_to(&self, slot: u64) -> Result<()> {
        let body = encode(&(FORMAT, self.writes, &self.mark));
        let bytes = postcard::to_stdvec(&body).expect("plain data");
        if bytes.len() as u64 > SLOT_BYTES {
            return Err(Error::invalid("the catalog's mark names too many controllers"));
        }
        Ok(self.file.write(slot * SLOT_BYTES, &bytes)?)
    }
}

/// The count of writes and the mark, unless the slot is unused, torn or damaged.
fn read_slot(file: &dyn File, slot: u64) -> Result<Option<(u64, CatalogMark)>> {
    let mut bytes = vec![0; SLOT_BYTES as usize];
    file.read(slot * SLOT_BYTES, &mut bytes)?;
    let body: &[u8] = postcard::from_bytes(&bytes).unwrap_or(&[]);
    match decode::<u32>(body) {
        Ok(FORMAT) => decode(body).map(|(_, writes, mark): (u32, _, _)| Some((writes, mark))),
        Ok(other) => Err(Error::invalid(format_args!("{NAME} has format {other}"))),
        Err(_) => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use silt_consensus::witness::Raise;

    use super::*;
    use crate::disk::breakable::BreakableDisk;

    fn edition_on(disk: BreakableDisk) -> Result<u64> {
        Ok(CatalogWitness::open(Arc::new(disk))?.show(None)?.edition())
    }

    fn disk_with_edition(last: u64) -> BreakableDisk {
        let (disk, mut mark) = (BreakableDisk::new(0), CatalogMark::default());
        let witness = CatalogWitness::open(Arc::new(disk.clone())).unwrap();
        for edition in 1..=last {
            mark.raises.add(Raise { edition, start: 1, attempt: edition }, 0);
            witness.show(Some(mark.clone())).unwrap();
        }
        disk
    }

    #[test]
    fn damage_to_one_slot_is_mended_and_to_both_is_reported() {
        for (edition, offset) in (1..4).flat_map(|it| (0..12).map(move |offset| (it, offset))) {
            let (disk, places) =
                (disk_with_edition(edition), [offset, offset + SLOT_BYTES as usize]);
            for place in [places, places].concat() {
                disk.flip_bit(NAME, place);
                assert_eq!(edition_on(disk.clone()), Ok(edition), "at {place}");
            }
            places.into_iter().for_each(|place| disk.flip_bit(NAME, place));
            assert_eq!(edition_on(disk).unwrap_err().kind(), ErrorKind::Damaged);
        }
    }

    #[test]
    fn a_file_that_is_gone_or_empty_does_not_pass_for_an_unused_one() {
        let [gone, empty] = [(); 2].map(|()| disk_with_edition(1));
        gone.remove(NAME).unwrap();
        empty.create(NAME).unwrap();
        for disk in [gone, empty] {
            assert_eq!(edition_on(disk).unwrap_err().kind(), ErrorKind::Damaged);
        }
    }

    #[test]
    fn the_two_marks_that_an_earlier_release_left_become_two_copies_of_the_later() {
        let (disk, earlier) = (disk_with_edition(2), disk_with_edition(1));
        let mut slot = vec![0; SLOT_BYTES as usize];
        earlier.open(NAME).unwrap().read(SLOT_BYTES, &mut slot).unwrap();
        disk.open(NAME).unwrap().write(SLOT_BYTES, &slot).unwrap();
        disk.remove(USED).unwrap();
        CatalogWitness::open(Arc::new(disk.clone())).unwrap();
        disk.flip_bit(NAME, 1);
        assert_eq!(edition_on(disk), Ok(2));
    }

    #[test]
    fn a_mark_that_was_acknowledged_survives_a_power_cut_at_any_step() {
        for seed in 0..200 {
            let disk = BreakableDisk::new(seed);
            let witness = CatalogWitness::open(Arc::new(disk.clone())).unwrap();
            disk.die_after(seed % 20);
            let mut mark = CatalogMark::default();
            let is_acknowledged = |&edition: &u64| {
                mark.raises.add(Raise { edition, start: 1, attempt: edition }, 0);
                witness.show(Some(mark.clone())).is_ok_and(|held| held == mark)
            };
            let acknowledged = (1..100).take_while(is_acknowledged).count() as u64;
            disk.lose_power();
            disk.revive();
            let held = edition_on(disk).unwrap();
            assert!((acknowledged..=acknowledged + 1).contains(&held), "seed {seed}");
        }
    }
}
