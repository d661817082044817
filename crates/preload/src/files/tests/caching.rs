//! The scratch as a cache: what it keeps of pages that were read, and how it gives room back.

use std::os::unix::fs::MetadataExt;

use super::*;

/// A file of `blocks` pages that have all been evicted, with room for `target` pages from then on.
fn evicted(blocks: u64, target: u32) -> (&'static Files<ModelHost>, OpenFile) {
    let files = &*Box::leak(Box::new(files(is_unlogged)));
    let mut file = open(files, PATH);
    files.host.control.scratch_limit.store(1 << 20, Relaxed);
    (0..blocks).for_each(|block| write(files, &mut file, block, 1));
    shrink(files, 0);
    files.host.control.scratch_target.store(target, Relaxed);
    (files, file)
}

fn shrink(files: &Files<ModelHost>, target: u32) {
    files.host.control.scratch_target.store(target, Relaxed);
    while files.scratch.evict_in_background(&files.host) {}
}

/// The first bytes are as the model stores them, so that patches can be equal.
fn write(files: &Files<ModelHost>, file: &mut OpenFile, block: u64, byte: u8) {
    let mut page = [0xEE; PAGE_BYTES];
    page[PAGE_BYTES - 1] = byte;
    file.write(files, block * PAGE, &page).unwrap();
}

fn read(files: &Files<ModelHost>, file: &mut OpenFile, block: u64) -> u8 {
    let mut page = [0; PAGE_BYTES];
    file.read(files, block * PAGE, &mut page).unwrap();
    page[PAGE_BYTES - 1]
}

/// How many requests it takes to read these blocks.
fn requests(
    files: &Files<ModelHost>,
    file: &mut OpenFile,
    blocks: impl Iterator<Item = u64>,
) -> u32 {
    let before = files.host.evicted_reads.get();
    blocks.for_each(|block| assert_eq!(read(files, file, block), 1));
    files.host.evicted_reads.get() - before
}

#[test]
fn pages_in_use_are_fetched_once_whatever_else_is_read() {
    let (files, file) = &mut evicted(4000, 512);
    let hot = || (0..200).rev().map(|it| it * 20);
    assert_eq!(requests(files, file, hot()), 200);
    for round in 0..10 {
        requests(files, file, hot().map(|it| it + 1 + round));
        assert_eq!(requests(files, file, hot()), 0);
    }
    // Nor do the pages that are left in the scratch cut a scan into small requests.
    assert!(requests(files, file, 0..4000) <= 4000 / 64 + 8);
    assert_eq!(requests(files, file, hot()), 0);
    assert!(files.host.control.scratch_pages.load(Relaxed) <= 512 + 64);
}

#[test]
fn inherited_pages_are_kept_only_if_the_host_says_so_and_are_no_change() {
    for (keeps, copied) in [(0, 2), (1, 1)] {
        let (files, file) = &mut evicted(0, 64);
        files.host.control.keeps_inherited_pages.store(keeps, Relaxed);
        open(files, &format!("{PATH}_init"));
        assert_eq!([7, 7].map(|block| read(files, file, block)), [8, 8]);
        assert_eq!(files.host.pages_copied.get(), copied);
        files.leftovers(|path, it| panic!("{path} has left {it:?}"));

        write(files, file, 3, 1);
        let mut blocks = Vec::new();
        files.leftovers(|_, it| {
            if let Leftover::UnloggedPage { block, .. } = it {
                blocks.push(block);
            }
        });
        assert_eq!(blocks, [3]);
    }
}

/// What a page reads as after another process has done `change` during an earlier read of it.
fn read_after_race(change: fn(&Files<ModelHost>, &mut OpenFile)) -> u8 {
    let (files, mut file) = evicted(1, 64);
    let change = move || change(files, &mut open(files, PATH));
    files.host.during_read.set(Some(Box::new(change)));
    assert_eq!(read(files, &mut file, 0), 1);
    read(files, &mut file, 0)
}

#[test]
fn a_page_that_is_kept_on_reading_hides_no_newer_one() {
    assert_eq!(read_after_race(|files, file| write(files, file, 0, 2)), 2);
    let truncate = |files: &Files<ModelHost>, file: &mut OpenFile| {
        [0, PAGE].into_iter().for_each(|length| file.truncate(files, length).unwrap());
    };
    assert_eq!(read_after_race(truncate), 0);
    let write_and_evict = |files: &Files<ModelHost>, file: &mut OpenFile| {
        let before = files.scratch.locate(file.id, 0);
        while {
            write(files, file, 0, 2);
            shrink(files, 0);
            files.scratch.locate(file.id, 0) != before
        } {}
        shrink(files, 64);
    };
    assert_eq!(read_after_race(write_and_evict), 2);
    assert_eq!(
        silt_base::planted::with("copies-hide-writes", || read_after_race(write_and_evict)),
        1
    );
}

#[test]
fn an_idle_scratch_gives_its_disk_back_and_rewrites_do_not_take_it_again() {
    let (files, file) = &mut evicted(3000, 6000);
    let taken = || files.host.scratch.metadata().unwrap().blocks() * 512 / PAGE;
    requests(files, file, 0..3000);
    (3000..6000).for_each(|block| write(files, file, block, 1));
    assert!(taken() >= 6000);
    shrink(files, 500);
    assert!(taken() < 1800, "{} pages", taken());
    (0..6000).for_each(|count| write(files, file, count % 400, 1));
    assert!(taken() < 1800, "{} pages", taken());
    requests(files, file, 0..6000);
}

#[test]
fn a_logged_relation_grows_beside_an_unlogged_one_that_has_filled_the_scratch() {
    let files = &files(is_unlogged);
    files.host.control.shared_buffers.store(16, Relaxed);
    let (mut unlogged, mut logged) = (open(files, "base/5/9"), open(files, PATH));
    let mut fill = |block| unlogged.write(files, block * PAGE, &[1; PAGE_BYTES]).is_ok();
    assert_eq!((0..).take_while(|&block| fill(block)).count(), 42);
    (40..400).for_each(|block| write(files, &mut logged, block, 1));
}

#[test]
fn a_write_waits_for_the_room_that_other_computes_are_giving_back() {
    let files = &files(is_unlogged);
    let (control, mut file) = (files.host.control, open(files, "base/5/9"));
    let mut fill_from = |first: u64| {
        (first..).find(|block| file.write(files, block * PAGE, &[1; PAGE_BYTES]).is_err()).unwrap()
    };
    let fitted = fill_from(0);
    control.scratch_eventual_limit.store(2 * LIMIT, Relaxed);
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(50));
        control.scratch_limit.store(2 * LIMIT, Relaxed);
    });
    assert_eq!(fill_from(fitted), 2 * fitted);
}
