//! The tree and its files against a model, with a storage that is as unhelpful as it may be.

use std::os::unix::fs::{FileExt, MetadataExt};

use bytes::Bytes;
use fuser::Errno;
use proptest::prelude::*;
use silt_base::{ErrorKind, Key, TenantId};
use silt_postgres::directory::{PagedFile, RelationPath};
use tempfile::TempDir;

use super::tree::Inode;
use super::{Bounds, Disk, Lender, Medium, PAGE_BYTES, Scratch, Tree};

const PAGE: usize = PAGE_BYTES as usize;
const HALF: usize = PAGE / 2;
const PAGES_MAX: usize = 70;

/// A database directory in a tree.
struct Fixture {
    tree: Tree,
    database: Inode,
    directory: TempDir,
}

impl Fixture {
    fn new(scratch_pages: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let disk = Disk::new(Bounds { limit: (scratch_pages * PAGE) as u64, target: 0 }, u64::MAX);
        let allotment = disk.allot(TenantId(0), Default::default());
        let medium = Medium::new(directory.path().join("scratch"), Lender::new(0).into());
        let scratch = Scratch::new(medium, allotment);
        let mut tree = Tree::new(scratch, &["base".into(), "base/5".into()], Vec::new());
        let base = tree.look_up(Inode::ROOT, "base").unwrap().inode;
        let database = tree.look_up(base, "5").unwrap().inode;
        Self { tree, database, directory }
    }

    fn create(&mut self, name: &str, bytes: &[u8]) -> Inode {
        let inode = self.tree.create_file(self.database, name).unwrap().inode;
        let (file, scratch) = self.tree.file(inode).unwrap();
        file.write(scratch, 0, bytes).unwrap();
        inode
    }

    fn drop_all(&mut self) -> u64 {
        let closed = self.tree.scratch.close_epoch();
        self.tree.drop_before(closed.next())
    }

    fn names(&self) -> Vec<String> {
        self.tree.list(self.database).unwrap().into_iter().map(|(name, _)| name).collect()
    }
}

fn first_key(name: &str) -> Key {
    RelationPath::parse(&format!("base/5/{name}")).unwrap().page_at(0).key()
}

fn stored(name: &str, pages: usize) -> PagedFile {
    PagedFile { name: name.into(), length: (pages * PAGE) as u64, first: first_key(name) }
}

#[derive(Clone, Debug)]
enum Step {
    Write {
        half: usize,
        halves: usize,
        fill: u8,
    },
    Truncate {
        pages: usize,
    },
    /// An epoch ends, and the log as it is then will be the next floor.
    CloseEpoch,
    /// The floor rises to the last closed epoch, whose pages are dropped.
    RaiseFloor,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => (0..2 * PAGES_MAX - 8, 1..8usize, 1..=u8::MAX)
            .prop_map(|(half, halves, fill)| Step::Write { half, halves, fill }),
        1 => (0..PAGES_MAX).prop_map(|pages| Step::Truncate { pages }),
        1 => Just(Step::CloseEpoch),
        1 => Just(Step::RaiseFloor),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn a_file_reads_as_written_whatever_is_dropped(steps in prop::collection::vec(step(), 1..50)) {
        let mut truth: Vec<u8> = (1..=40).flat_map(|page| [page; PAGE]).collect();
        let (mut at_floor, mut closed) = (truth.clone(), None);
        let mut fixture = Fixture::new(PAGES_MAX);
        fixture.tree.settle(fixture.database, Some("100"), vec![stored("100", 40)]);
        let inode = fixture.tree.look_up(fixture.database, "100").unwrap().inode;
        for step in steps {
            let (file, scratch) = fixture.tree.file(inode).unwrap();
            match step {
                Step::Write { half, halves, fill } => {
                    let range = half * HALF..(half + halves) * HALF;
                    truth.resize(truth.len().max(range.end), 0);
                    truth[range.clone()].fill(fill);
                    file.write(scratch, range.start as u64, &truth[range]).unwrap();
                }
                Step::Truncate { pages } => {
                    truth.resize(pages * PAGE, 0);
                    file.truncate(scratch, truth.len() as u64).unwrap();
                }
                Step::CloseEpoch => closed = Some((scratch.close_epoch(), truth.clone())),
                Step::RaiseFloor => {
                    let Some((epoch, logged)) = closed.take() else { continue };
                    at_floor = logged;
                    at_floor.resize(at_floor.len().next_multiple_of(PAGE), 0);
                    fixture.tree.drop_before(epoch.next());
                }
            }
            let (file, scratch) = fixture.tree.file(inode).unwrap();
            let reading = file.read(scratch, 0, (PAGES_MAX * PAGE) as u64).unwrap();
            let page = |key: Key| at_floor.chunks(PAGE).nth(key.block as usize);
            let values: Vec<_> =
                reading.missing.iter().map(|it| page(it.key).map(Bytes::copy_from_slice)).collect();
            prop_assert!(reading.complete(&values).unwrap() == truth);
        }
    }
}

#[test]
fn only_what_the_log_describes_is_dropped() {
    let logged = [7; PAGE];
    let mut never_logged = logged;
    never_logged[..8].fill(0);
    let mut sequence = logged;
    sequence[16..18].copy_from_slice(&(PAGE as u16 - 8).to_le_bytes());

    let mut fixture = Fixture::new(100);
    for name in ["100_fsm", "t3_101", "102", "102_vm", "102_init", "pg_internal.init"] {
        fixture.create(name, &logged);
    }
    fixture.create("103", &never_logged);
    fixture.create("104", &sequence);
    assert_eq!(fixture.drop_all(), 0);

    fixture.create("100", &logged);
    fixture.create("100_vm", &logged);
    fixture.create("100.1", &logged);
    assert_eq!(fixture.drop_all(), 3);
}

#[test]
fn a_full_scratch_refuses_writes_until_a_file_is_gone() {
    let mut fixture = Fixture::new(2);
    let temporary = fixture.create("t3_100", &[7; 2 * PAGE]);
    let other = fixture.create("t3_101", &[]);
    let write = |fixture: &mut Fixture| {
        let (file, scratch) = fixture.tree.file(other).unwrap();
        file.write(scratch, 0, &[7; PAGE])
    };
    assert!(write(&mut fixture).is_err());
    fixture.tree.remove(fixture.database, "t3_100").unwrap();
    assert!(write(&mut fixture).is_err(), "the file may still be open");
    fixture.tree.forget(temporary, 1);
    write(&mut fixture).unwrap();
}

#[test]
fn a_listing_from_storage_does_not_bring_back_what_was_removed() {
    let mut fixture = Fixture::new(1);
    let database = fixture.database;
    assert_eq!(fixture.tree.unsettled_path(database, "100_vm").unwrap(), "base/5/100_vm");
    fixture.tree.settle(database, Some("100_vm"), vec![stored("100", 1), stored("100_vm", 1)]);
    assert_eq!(fixture.tree.unsettled_path(database, "100.1"), None);
    fixture.tree.remove(database, "100").unwrap();
    fixture.tree.remove(database, "100_vm").unwrap();
    let base = fixture.tree.look_up(Inode::ROOT, "base").unwrap().inode;
    assert_eq!(fixture.tree.remove(base, "5"), Err(Errno::ENOTEMPTY));

    fixture.tree.settle(database, None, vec![stored("100", 1), stored("20000", 1)]);
    assert_eq!(fixture.names(), ["20000"]);
    assert_eq!(fixture.tree.unsettled_path(database, "30000"), None);
}

#[test]
fn a_flipped_bit_in_the_scratch_is_an_error_and_not_a_page() {
    let mut fixture = Fixture::new(2);
    let inode = fixture.create("100", &[7; 2 * PAGE]);
    let disk = std::fs::File::options().write(true).open(fixture.directory.path().join("scratch"));
    disk.unwrap().write_all_at(&[6], (PAGE + HALF + 100) as u64).unwrap();

    let (file, scratch) = fixture.tree.file(inode).unwrap();
    let mut read = |offset: usize, size: usize| {
        let reading = file.read(scratch, offset as u64, size as u64);
        reading.map(|reading| reading.bytes).map_err(|error| error.kind())
    };
    assert_eq!(read(1, PAGE + 1), Ok(vec![7; PAGE + 1]));
    assert_eq!(read(0, 2 * PAGE), Err(ErrorKind::Damaged));
    assert_eq!(read(PAGE + HALF + 100, 1), Err(ErrorKind::Damaged));
    assert!(file.truncate(scratch, (PAGE + HALF + 200) as u64).is_err(), "nor is it sealed in");
}

#[test]
fn a_scratch_that_shrinks_frees_the_disk_and_keeps_its_pages() {
    let mut fixture = Fixture::new(1000);
    let gone = fixture.create("gone", &[1; 900 * PAGE]);
    let kept = fixture.create("kept", &[2; 10 * PAGE]);
    let (file, scratch) = fixture.tree.file(gone).unwrap();
    file.truncate(scratch, 0).unwrap();
    scratch.shrink().unwrap();
    let on_disk = fixture.directory.path().join("scratch").metadata().unwrap().blocks() * 512;
    assert!(on_disk < 100 * PAGE_BYTES, "{on_disk}");

    let again = fixture.create("again", &[3; 990 * PAGE]);
    for (inode, bytes) in [(kept, vec![2; 10 * PAGE]), (again, vec![3; 990 * PAGE])] {
        let (file, scratch) = fixture.tree.file(inode).unwrap();
        assert!(file.read(scratch, 0, 1000 * PAGE_BYTES).unwrap().bytes == bytes);
    }
}
