//! Keeps the latest mark of the catalog that a controller has shown. See [`silt_consensus::witness`].
//!
//! The file has two slots that are written in turn, so a torn write leaves the mark before it. It
//! is apart from the journal so that a disk which is full of WAL can still confirm a purge.

use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{Error, Result};
use silt_consensus::witness::{CatalogMark, Verdict};

use super::index::{decode, encode};
use crate::disk::{Disk, File, space_error};

pub(super) const NAME: &str = "catalog-mark";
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
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, stored: Mutex::default() }
    }

    /// Stores `shown` if the rules say so, and returns the mark that is on the disk then.
    pub fn show(&self, shown: Option<CatalogMark>) -> Result<CatalogMark> {
        let mut place = self.stored.lock();
        let mut stored = place.take().map_or_else(|| self.load(), Ok)?;
        if let Some(shown) = shown.filter(|it| stored.mark.judge(it) == Verdict::Store) {
            (stored.writes, stored.mark) = (stored.writes + 1, shown);
            let body = encode(&(FORMAT, stored.writes, &stored.mark));
            let slot = postcard::to_stdvec(&body).expect("plain data");
            if slot.len() as u64 > SLOT_BYTES {
                return Err(Error::invalid("the catalog's mark names too many controllers"));
            }
            stored.file.write(stored.writes % SLOTS * SLOT_BYTES, &slot)?;
            stored.file.sync()?;
        }
        Ok(place.insert(stored).mark.clone())
    }

    fn load(&self) -> Result<Stored> {
        let exists = self.disk.names()?.iter().any(|name| name == NAME);
        let file = if exists { self.disk.open(NAME) } else { self.disk.create(NAME) };
        let file = file.map_err(space_error)?;
        file.resize(SLOTS * SLOT_BYTES).map_err(space_error)?;
        self.disk.sync_names()?;
        let mut newest = Stored { file, writes: 0, mark: CatalogMark::default() };
        for slot in 0..SLOTS {
            let mut bytes = vec![0; SLOT_BYTES as usize];
            newest.file.read(slot * SLOT_BYTES, &mut bytes)?;
            let body: &[u8] = postcard::from_bytes(&bytes).unwrap_or(&[]);
            match decode::<u32>(body) {
                Ok(FORMAT) => {}
                Ok(other) => return Err(Error::invalid(format_args!("{NAME} has format {other}"))),
                // It is unused, or its write was torn.
                Err(_) => continue,
            }
            let (_, writes, mark) = decode::<(u32, u64, CatalogMark)>(body)?;
            if writes > newest.writes {
                (newest.writes, newest.mark) = (writes, mark);
            }
        }
        Ok(newest)
    }
}

#[cfg(test)]
mod tests {
    use silt_consensus::witness::Raise;

    use super::*;
    use crate::disk::breakable::BreakableDisk;

    #[test]
    fn a_mark_that_was_acknowledged_survives_a_power_cut_at_any_step() {
        for seed in 0..200 {
            let disk = BreakableDisk::new(seed);
            let witness = CatalogWitness::new(Arc::new(disk.clone()));
            disk.die_after(seed % 20);
            let mut mark = CatalogMark::default();
            let is_acknowledged = |&edition: &u64| {
                mark.raises.add(Raise { edition, start: 1, attempt: edition }, 0);
                witness.show(Some(mark.clone())).is_ok_and(|held| held == mark)
            };
            let acknowledged = (1..100).take_while(is_acknowledged).count() as u64;
            disk.lose_power();
            disk.revive();
            let held = CatalogWitness::new(Arc::new(disk)).show(None).unwrap().edition();
            assert!((acknowledged..=acknowledged + 1).contains(&held), "seed {seed}");
        }
    }
}
