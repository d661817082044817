//! Replay against stock Postgres, over Postgres's own regression and isolation suites.

mod oracle;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use oracle::server::succeed;
use oracle::writer::Writer;
use oracle::{COPIES, Server, after_images, recovery, run_workloads};

const PREPARE_SUITES: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/postgres-suites.sh");

/// A directory of the prepared suites, with its runner and its schedule.
type Suite = (&'static str, &'static str, &'static str);
const REGRESSION: Suite = ("regress", "pg_regress", "parallel_schedule");
const ISOLATION: Suite = ("isolation", "pg_isolation_regress", "isolation_schedule");

fn suites_of(server: &Server) -> PathBuf {
    let suites = server.path("suites");
    if !suites.exists() {
        let prepared = succeed(&mut Command::new(PREPARE_SUITES));
        succeed(Command::new("cp").arg("-r").arg(prepared.trim()).arg(&suites));
        server.hand_over(&suites);
    }
    suites
}

/// Stock Postgres is not on trial here, and some of its tests depend on timing. So a suite must
/// run to its end, and what it says of single tests is only shown.
fn run_suite(server: &Server, (name, runner, schedule): Suite, options: &[&str]) {
    let suites = suites_of(server);
    let mut command = server.command(suites.join("bin").join(runner).to_str().unwrap());
    command.current_dir(suites.join(name)).arg("--bindir").arg(server.bin_directory());
    command.arg("--dlpath").arg(suites.join(name)).args(options);
    command.arg("--inputdir").arg(suites.join(name)).args(["--schedule", schedule]);
    let output = command.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    let verdict = printed
        .lines()
        .find(|line| line.contains(" tests passed.") || line.contains(" tests failed"));
    println!("{name}:{}", verdict.unwrap_or_else(|| panic!("{name} did not finish: {output:?}")));
}

fn run_everything(server: &Server) {
    run_suite(server, REGRESSION, &[]);
    run_suite(server, ISOLATION, &[]);
    run_workloads(server);
    server.psql(include_str!("oracle/workloads/long_table.sql"));
}

#[test]
fn every_block_of_the_suites_equals_its_after_image() {
    after_images::check(&[], run_everything).assert_complete();
}

#[test]
fn pages_of_the_suites_equal_those_of_stock_recovery() {
    let mut server = Server::start(&[]);
    run_everything(&server);
    server.stop();
    recovery::check(&server, 12);
}

/// Runs a suite in `parts`, since its tests drop much of what earlier ones have made.
fn compare_along(writer: &mut Writer, (name, runner, schedule): Suite, parts: usize) {
    let directory = suites_of(&writer.server).join(name);
    let schedule = fs::read_to_string(directory.join(schedule)).unwrap();
    let groups: Vec<_> = schedule.lines().filter(|line| line.starts_with("test:")).collect();
    for (index, part) in groups.chunks(groups.len().div_ceil(parts)).enumerate() {
        fs::write(directory.join("part"), part.join("\n") + "\n").unwrap();
        let options = if index == 0 { &[][..] } else { &["--use-existing"] };
        run_suite(&writer.server, (name, runner, "part"), options);
        writer.compare();
    }
}

#[test]
fn storage_equals_the_writer_of_the_suites() {
    let mut writer = Writer::start();
    compare_along(&mut writer, REGRESSION, 13);
    compare_along(&mut writer, ISOLATION, 4);
    run_workloads(&writer.server);
    writer.server.psql(COPIES);
    writer.server.psql("CREATE DATABASE regression_copy TEMPLATE regression STRATEGY WAL_LOG");
    writer.compare();
    writer.findings.assert_all_listed();
}
