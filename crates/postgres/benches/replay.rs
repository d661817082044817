//! Times each step of replay on the log of a pgbench run, beside stock recovery of the same log.
//!
//! Run it with `cargo bench -p silt-postgres --bench replay`.

#[path = "../tests/oracle/mod.rs"]
mod oracle;

use std::collections::HashMap;
use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use oracle::log::Entry;
use oracle::server::succeed;
use oracle::{Model, Server};
use silt_base::{Lsn, Value};
use silt_postgres::PageId;
use silt_postgres::redo::{self, Translator};
use silt_postgres::version_under_test;
use silt_postgres::wal::record::{self, Record};

const RUNS: usize = 5;

fn time(name: &str, count: usize, mut run: impl FnMut()) {
    let timed = |_| {
        let started = Instant::now();
        run();
        started.elapsed().as_nanos() / count as u128
    };
    let mut each: Vec<_> = (0..RUNS).map(timed).collect();
    each.sort_unstable();
    println!("{name:44}{:6} ns each ({} to {})", each[RUNS / 2], each[0], each[RUNS - 1]);
}

fn main() {
    let mut server = Server::start(&["autovacuum=off"]);
    succeed(server.command("pgbench").args(["--initialize", "--scale=4"]));
    succeed(server.command("pgbench").args(["--client=4", "--transactions=40000", "-Mprepared"]));
    server.stop();
    let log: Vec<Entry> = server.log().collect();
    println!(
        "{} records, {} bytes",
        log.len(),
        log.iter().map(|entry| entry.bytes.len()).sum::<usize>()
    );

    time_translation(&log);
    time_replay(&log, &Model::of_directory(&server.path("initial")));

    let output = server.recover(log[log.len() - 2].start).log();
    let usage = output.lines().find_map(|line| line.split_once("system usage: ")).unwrap().1;
    println!("stock recovery of all records: {usage}");
}

fn time_translation(log: &[Entry]) {
    let mut translator = Translator::default();
    let records =
        || log.iter().map(|entry| Record::decode(version_under_test(), &entry.bytes).unwrap());
    time("check a record's checksum", log.len(), || {
        assert!(log.iter().all(|entry| record::is_intact(&entry.bytes)));
    });
    time("... and decode it", log.len(), || {
        records().for_each(|record| _ = black_box(&record));
    });
    time("... and translate it, as a compute does", log.len(), || {
        records().for_each(|record| assert!(translator.translate(&record).is_ok()));
    });
    time("... and make its values, as ingest does", log.len(), || {
        records().for_each(|record| {
            translator.translate(&record).unwrap().for_each(|value| _ = black_box(value))
        });
    });
}

/// Replays each page's whole history in one call, as a read of that page would.
fn time_replay(log: &[Entry], initial: &Model) {
    let mut translator = Translator::default();
    let mut chains = HashMap::<PageId, Vec<(Lsn, Bytes)>>::new();
    for entry in log {
        for (page, value) in translator
            .translate(&Record::decode(version_under_test(), &entry.bytes).unwrap())
            .unwrap()
        {
            let (Value::Delta(delta) | Value::Seed(delta) | Value::Image(delta)) = value;
            chains.entry(page).or_default().push((entry.end, delta));
        }
    }
    let deltas = || chains.values().flatten();
    let bytes: usize = deltas().map(|(_, delta)| delta.len()).sum();
    println!("{} deltas, {bytes} bytes, on {} pages", deltas().count(), chains.len());
    time("replay a delta", deltas().count(), || {
        for (page, chain) in &chains {
            black_box(redo::replay(Some(initial.page(*page).bytes()), chain).unwrap());
        }
    });
}
