//! The second witness: the files that Postgres's own recovery makes from the same log.
//!
//! Nothing is masked. Lock bits, visibility bits, stamps, padding and even the leftovers in free
//! space must be the same. (Only against older releases is one obsolete flag ignored.)

use std::collections::BTreeSet;
use std::path::Path;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_postgres::Fork;
use silt_postgres::page::Page;
use silt_postgres::version_under_test;
use silt_postgres::wal::record::Record;

use super::model::RelationPath;
use super::{Model, Server, difference};

/// Compares every page at the end of a stopped server's log, and after `samples` random records.
pub fn check(server: &Server, samples: usize) {
    let record_count = server.log().count();
    let mut random = ChaCha8Rng::seed_from_u64(record_count as u64);
    let mut stops: BTreeSet<_> =
        (0..samples).map(|_| random.random_range(1..record_count)).collect();
    // The last record only closes its segment.
    stops.insert(record_count - 2);

    let mut model = Model::of_directory(&server.path("initial"));
    for (index, entry) in server.log().enumerate() {
        model
            .apply(&Record::decode(version_under_test(), &entry.bytes).unwrap(), entry.end)
            .unwrap();
        if stops.contains(&index) {
            let (pages, failures) = compare(&model, &server.recover(entry.start).data());
            println!("at {}: {pages} pages compared, {} differ", entry.end, failures.len());
            assert!(failures.is_empty(), "{:#?}", &failures[..failures.len().min(20)]);
        }
    }
}

/// How many pages `directory` has, and what is wrong with ours.
pub fn compare(model: &Model, directory: &Path) -> (usize, Vec<String>) {
    let (mut compared, mut failures) = (0, Vec::new());
    for file in RelationPath::all_in(directory) {
        let pages = file.read();
        if model.length(file.relation, file.fork) as usize > pages.len() {
            failures.push(format!("{} is absent", file.page_id(pages.len() as u32)));
        }
        for (block, theirs) in (0..).zip(&pages) {
            let (id, ours) = (file.page_id(block), model.page(file.page_id(block)));
            let is_blank_map = id.fork == Fork::Visibility && *theirs == Page::empty(0);
            if !(is_blank_map && ours.is_new()) {
                failures.extend(difference(ours, theirs).map(|how| format!("{id}: {how}")));
            }
        }
        compared += pages.len();
    }
    (compared, failures)
}
