//! A disk in memory that loses, tears, flips and refuses on request, all from a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{fmt, io, mem};

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, File};

const SECTOR: usize = 512;

#[derive(Clone)]
pub struct BreakableDisk(Arc<Mutex<Machine>>);

#[derive(Clone)]
struct Machine {
    random: ChaCha8Rng,
    contents: Vec<Content>,
    names: Names,
    /// The names after each change since the last sync, the synced ones first. A crash keeps one.
    past_names: Vec<Names>,
    /// Changes that succeed before the process is taken to have died.
    changes_left: u64,
    fail_next_sync: bool,
    capacity: usize,
    syncs: u64,
}

type Names = BTreeMap<String, usize>;

#[derive(Clone, Default)]
struct Content {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    /// The offset of a byte that cannot be read.
    unreadable: Option<usize>,
}

impl Content {
    fn write_back(&mut self, mut reaches_device: impl FnMut() -> bool) {
        if reaches_device() {
            self.durable.resize(self.cached.len(), 0);
        }
        let size = self.cached.len().min(self.durable.len());
        for sector in mem::take(&mut self.dirty_sectors) {
            let bytes = (sector * SECTOR).min(size)..((sector + 1) * SECTOR).min(size);
            if reaches_device() {
                self.durable[bytes.clone()].copy_from_slice(&self.cached[bytes]);
            }
        }
    }

    fn dirty(&mut self, from: usize, to: usize) {
        self.dirty_sectors.extend(from / SECTOR..to.div_ceil(SECTOR));
    }
}

impl BreakableDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Machine {
            random: ChaCha8Rng::seed_from_u64(seed),
            contents: Vec::new(),
            names: Names::new(),
            past_names: vec![Names::new()],
            changes_left: u64::MAX,
            fail_next_sync: false,
            capacity: usize::MAX,
            syncs: 0,
        })))
    }

    /// An independent copy, as a snapshot of the device and its cache would be.
    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Lets `changes` more writes, syncs and renames succeed, and fails all that follow.
    pub fn die_after(&self, changes: u64) {
        self.0.lock().changes_left = changes;
    }

    /// Fails one sync as Linux does: its pages stay cached and count as written.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// Nothing is read or written until the result is dropped.
    pub fn stall(&self) -> impl Drop {
        self.0.lock()
    }

    /// Whether the disk is only as large as what it now holds.
    pub fn set_full(&self, full: bool) {
        self.0.lock().capacity = if full { self.bytes_used() as usize } else { usize::MAX };
    }

    /// Ends injected failures, keeping the cache, as the restart of a process does.
    pub fn revive(&self) {
        let mut machine = self.0.lock();
        (machine.changes_left, machine.fail_next_sync) = (u64::MAX, false);
    }

    /// Keeps a random part of all that was not synced.
    pub fn lose_power(&self) {
        self.revive();
        let Machine { random, contents, names, past_names, .. } = &mut *self.0.lock();
        *names = past_names.swap_remove(random.random_range(0..past_names.len()));
        *past_names = vec![names.clone()];
        let luck = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for content in contents {
            content.write_back(|| random.random_bool(luck));
            content.cached = content.durable.clone();
        }
    }

    pub fn flip_bit(&self, name: &str, offset: usize) {
        let Machine { random, contents, names, .. } = &mut *self.0.lock();
        let (content, bit) = (&mut contents[names[name]], 1 << random.random_range(0..8));
        content.cached[offset] ^= bit;
        content.durable[offset] ^= bit;
    }

    pub fn make_unreadable(&self, name: &str, offset: usize) {
        let Machine { contents, names, .. } = &mut *self.0.lock();
        contents[names[name]].unreadable = Some(offset);
    }

    pub fn bytes_used(&self) -> u64 {
        let machine = self.0.lock();
        machine.names.values().map(|&file| machine.contents[file].cached.len() as u64).sum()
    }

    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    fn change(&self) -> io::Result<MutexGuard<'_, Machine>> {
        let mut machine = self.0.lock();
        let left = machine.changes_left.checked_sub(1);
        machine.changes_left = left.ok_or_else(|| io::Error::other("injected failure"))?;
        Ok(machine)
    }

    fn change_names<T>(&self, edit: impl FnOnce(&mut Machine) -> Option<T>) -> io::Result<T> {
        let mut machine = self.change()?;
        let result = edit(&mut machine).ok_or(io::ErrorKind::NotFound)?;
        let names = machine.names.clone();
        machine.past_names.push(names);
        Ok(result)
    }
}

impl Disk for BreakableDisk {
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let number = self.change_names(|machine| {
            machine.names.insert(name.to_owned(), machine.contents.len());
            machine.contents.push(Content::default());
            Some(machine.contents.len() - 1)
        })?;
        Ok(Arc::new(BreakableFile { disk: self.clone(), number }))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut machine = self.change()?;
        let number = *machine.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        let content = &mut machine.contents[number];
        content.write_back(|| true);
        content.cached = content.durable.clone();
        Ok(Arc::new(BreakableFile { disk: self.clone(), number }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change_names(|machine| {
            let number = machine.names.remove(from)?;
            machine.names.insert(to.to_owned(), number);
            Some(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change_names(|machine| machine.names.remove(name).map(drop))
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut machine = self.change()?;
        machine.past_names = vec![machine.names.clone()];
        Ok(())
    }
}

struct BreakableFile {
    disk: BreakableDisk,
    number: usize,
}

impl fmt::Debug for BreakableFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "file {}", self.number)
    }
}

impl File for BreakableFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().contents[self.number].cached.len() as u64)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let (used, growth) = (self.disk.bytes_used(), size.saturating_sub(self.size()?));
        let Machine { contents, capacity, .. } = &mut *self.disk.change()?;
        let content = &mut contents[self.number];
        if growth > 0 && used + growth > *capacity as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        content.dirty(content.cached.len(), size as usize);
        content.cached.resize(size as usize, 0);
        Ok(())
    }

    fn read_from_device(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let machine = self.disk.0.lock();
        let range = offset as usize..offset as usize + into.len();
        let content = &machine.contents[self.number];
        if content.unreadable.is_some_and(|offset| range.contains(&offset)) {
            return Err(rustix::io::Errno::IO.into());
        }
        let bytes = content.cached.get(range);
        into.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (from, to) = (offset as usize, offset as usize + bytes.len());
        if to as u64 > self.size()? {
            self.resize(to as u64)?;
        }
        let content = &mut self.disk.change()?.contents[self.number];
        content.cached[from..to].copy_from_slice(bytes);
        content.dirty(from, to);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let Machine { contents, random, fail_next_sync, syncs, .. } = &mut *self.disk.change()?;
        *syncs += 1;
        let fails = mem::take(fail_next_sync);
        contents[self.number].write_back(|| !fails || random.random());
        if fails { Err(io::Error::other("injected sync failure")) } else { Ok(()) }
    }
}
