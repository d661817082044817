//! The first witness. With `wal_consistency_checking`, each record carries its pages as they are
//! after it, in images that replay ignores. Every page is replayed from our own previous result.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use silt_postgres::page::{HEADER_BYTES, Page};
use silt_postgres::version_under_test;
use silt_postgres::wal::record::{Block, Record};
use silt_postgres::{Fork, PageId};

use super::kinds::{self, Kind};
use super::log::Entry;
use super::model::RelationPath;
use super::{Model, Server, difference, masks};

const FAILURES_SHOWN_PER_KIND: u64 = 3;

/// Runs `workload` on a new server, and checks its log as it appears.
pub fn check(settings: &[&str], workload: impl FnOnce(&Server)) -> Report {
    let mut server = Server::start(&[&["wal_consistency_checking=all"], settings].concat());
    let (log, model) = (server.log().consuming(), Model::of_directory(&server.path("initial")));
    let checker = std::thread::spawn(move || Report::of(log, model));
    workload(&server);
    server.stop();
    let (mut report, model) = checker.join().unwrap();
    report.compare_visibility(&model, &server.path("data"));
    report
}

#[derive(Default)]
struct Tally {
    compared: u64,
    mismatched: u64,
    /// Blocks that the record gives only as an image.
    forced: u64,
    compared_ids: BTreeSet<u8>,
}

#[derive(Default)]
pub struct Report {
    log_bytes: u64,
    tallies: BTreeMap<Kind, Tally>,
    /// `CREATE DATABASE` logs a visibility map as if its bits were free space, and so loses them.
    copied_maps: BTreeSet<PageId>,
    pub failures: Vec<String>,
}

impl Report {
    pub fn of(log: impl Iterator<Item = Entry>, mut model: Model) -> (Self, Model) {
        let mut report = Self::default();
        for entry in log {
            report.log_bytes += entry.bytes.len() as u64;
            let record = Record::decode(version_under_test(), &entry.bytes).unwrap();
            if let Err(error) = model.apply(&record, entry.end) {
                report.failures.push(format!("{:?}: {error}", kinds::kind_of(&record)));
            }
            for block in &record.blocks {
                report.compare(&entry, &record, block, &mut model);
            }
        }
        (report, model)
    }

    fn compare(&mut self, entry: &Entry, record: &Record, block: &Block, model: &mut Model) {
        let kind = kinds::kind_of(record);
        let tally = self.tallies.entry(kind).or_default();
        let Some(image) = block.image.filter(|image| !image.applies) else {
            tally.forced += 1;
            let is_bare = |id| model.page(id).bytes()[HEADER_BYTES..].iter().all(|&byte| byte == 0);
            if block.page.fork == Fork::Visibility && is_bare(block.page) {
                self.copied_maps.insert(block.page);
            }
            return;
        };
        let after = Page::from_bytes(&image.restore().unwrap()).unwrap();
        let masked = |page: &Page| {
            let mut page = page.clone();
            masks::mask(record.manager, block.page.block, &mut page).map(|()| page)
        };
        tally.compared += 1;
        tally.compared_ids.insert(block.id);
        let mismatch = match masked(model.page(block.page)) {
            Ok(ours) => difference(&ours, &masked(&after).unwrap()),
            Err(error) => Some(error.to_string()),
        };
        if let Some(mismatch) = mismatch {
            tally.mismatched += 1;
            if tally.mismatched <= FAILURES_SHOWN_PER_KIND {
                let (start, page, id) = (entry.start, block.page, block.id);
                self.failures.push(format!("{kind:x?} at {start}, {page} (id {id}): {mismatch}"));
            }
            // One bug should not bury the next under its consequences.
            model.set_page(block.page, after);
        }
    }

    /// The log has no image of a map whose bits are cleared, and the masks would hide the bits
    /// anyway. So the maps are held against those that the server left at its shutdown.
    fn compare_visibility(&mut self, model: &Model, directory: &Path) {
        let files = RelationPath::all_in(directory);
        for file in files.iter().filter(|file| file.fork == Fork::Visibility) {
            for (block, theirs) in (0..).zip(file.read()) {
                let id = file.page_id(block);
                let may_lack_bits = self.copied_maps.contains(&id);
                let agree = |(ours, theirs): (&u8, &u8)| {
                    ours == theirs || may_lack_bits && ours & theirs == *ours
                };
                if !model.page(id).bytes().iter().zip(theirs.bytes()).skip(HEADER_BYTES).all(agree)
                {
                    self.failures.push(format!("{id} has other bits than the server's"));
                }
            }
        }
    }

    /// Fails on any mismatch, on a type that was never compared, and on one that is not listed.
    pub fn assert_complete(&self) {
        println!("{self}");
        assert!(self.failures.is_empty(), "{:#?}", self.failures);
        let is_compared = |kind| self.tallies.get(kind).is_some_and(|tally| tally.compared > 0);
        let missed: Vec<_> =
            kinds::REPLAYED.iter().filter(|(kind, _)| !is_compared(kind)).collect();
        assert!(missed.is_empty(), "never compared: {missed:x?}");
        let unlisted: Vec<_> =
            self.tallies.keys().filter(|kind| kinds::name_of(**kind).is_none()).collect();
        assert!(unlisted.is_empty(), "not listed: {unlisted:x?}");
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "{:32}{:>10}{:>12}{:>10}  block ids",
            "type", "compared", "mismatched", "images"
        )?;
        for (kind, Tally { compared, mismatched, forced, compared_ids }) in &self.tallies {
            let name = format!("{:?} {}", kind.0, kinds::name_of(*kind).unwrap_or("?"));
            writeln!(out, "{name:32}{compared:>10}{mismatched:>12}{forced:>10}  {compared_ids:?}")?;
        }
        let sum = |field: fn(&Tally) -> u64| self.tallies.values().map(field).sum::<u64>();
        let (compared, mismatched) = (sum(|tally| tally.compared), sum(|tally| tally.mismatched));
        let megabytes = self.log_bytes >> 20;
        write!(out, "{compared} blocks compared in {megabytes} MiB of log, {mismatched} mismatched")
    }
}
