//! The boot witnesses of the directories in which a disk starts.

use tempfile::TempDir;

use super::*;

/// A node's directory. Its boot witnesses go with it.
struct Place(TempDir);

impl Place {
    fn new() -> Self {
        Self(tempfile::Builder::new().prefix("place").rand_bytes(16).tempdir().unwrap())
    }

    /// Starts and kills a process. Returns whether the disk may be old, and who spends its tickets.
    fn start(&self, disk: &BreakableDisk) -> Result<(bool, silt_base::BootId)> {
        let (node, key) = ("acceptor-1".parse().unwrap(), MarkKey::new([0; 32]));
        let (files, place, uptime) =
            (Arc::new(disk.clone()), Some(self.0.path()), Default::default());
        let opened = Store::open(files, node, place, key, LIMIT, Duration::ZERO, uptime);
        disk.die_after(0);
        let found = opened.map(|(store, ..)| (store.may_be_old(), store.spender()));
        disk.revive();
        found
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let name = self.0.path().file_name().unwrap().to_string_lossy();
        let files = std::fs::read_dir("/dev/shm").unwrap().flatten();
        for file in files.filter(|file| file.file_name().to_string_lossy().contains(&*name)) {
            std::fs::remove_file(file.path()).ok();
        }
    }
}

#[test]
fn a_boot_witness_that_missed_a_start_proves_nothing() {
    let (disk, here, there) = (BreakableDisk::new(0), Place::new(), Place::new());
    let may_be_old =
        [&here, &here, &there, &there, &here, &here].map(|it| it.start(&disk).unwrap().0);
    assert_eq!(may_be_old, [false, false, true, false, true, false]);
}

#[test]
fn a_start_that_dies_at_any_step_does_not_pass_for_one_elsewhere() {
    let (disk, place) = (BreakableDisk::new(0), Place::new());
    let first = place.start(&disk).unwrap();
    for changes in 0.. {
        disk.die_after(changes);
        let has_started = place.start(&disk).is_ok();
        assert_eq!(place.start(&disk).unwrap(), first, "after {changes} changes");
        if has_started {
            break;
        }
    }
}
