//! Stock Postgres on a data directory that Silt has exported.

use std::fs;
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use silt_base::Lsn;
use silt_postgres::Stock;
use silt_postgres::wal::{SEGMENT_BYTES, segment_name};

use crate::memory::Memory;

/// Nothing writes unasked, and the whole log is kept.
const SETTINGS: &str = "fsync = off\nfull_page_writes = off\n\
    autovacuum = off\nwal_keep_size = 10GB\nwal_init_zero = off\nshared_buffers = 16MB\n\
    allow_in_place_tablespaces = on\ntimezone = UTC\n";

const LOGIN: [(&str, &str); 2] = [("PGUSER", "admin"), ("PGDATABASE", "app")];

pub struct Exported(Stock);

impl Exported {
    pub fn at(memory: &Memory, at: Lsn) -> Self {
        let stock = Stock::new().unwrap();
        memory.export(at, &stock.data());
        stock.configure(SETTINGS).unwrap();
        stock.take_files().unwrap();
        Self(stock)
    }

    pub fn data(&self) -> PathBuf {
        self.0.data()
    }

    pub fn configure(&self, lines: &str) {
        self.0.configure(lines).unwrap();
    }

    pub fn run(&self, program: &str, arguments: &[&str], input: &str) -> Result<String, String> {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(input.as_bytes()).unwrap();
        file.rewind().unwrap();
        let output =
            self.0.command(program).envs(LOGIN).args(arguments).stdin(file).output().unwrap();
        let [out, error] =
            [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        if output.status.success() {
            Ok(out.trim().into())
        } else {
            Err(format!("{out}{error}{}", self.0.log()))
        }
    }

    pub fn must_run(&self, program: &str, arguments: &[&str], input: &str) -> String {
        self.run(program, arguments, input).unwrap_or_else(|error| panic!("{program}: {error}"))
    }

    pub fn start(&mut self) {
        self.0.start(&[""; 0]).unwrap();
    }

    pub fn crash(&mut self) {
        self.0.crash();
    }

    /// Starts, recovering if need be, runs one command on each line, and shuts down.
    pub fn alone(&self, database: &str, commands: &str) {
        self.0.take_files().unwrap();
        self.must_run("postgres", &["--single", "-c", "exit_on_error=on", database], commands);
    }

    pub fn try_sql(&self, script: &str) -> Result<String, String> {
        self.run("psql", &["-XAtq", "-v", "ON_ERROR_STOP=1"], script)
    }

    pub fn sql(&self, script: &str) -> String {
        self.try_sql(script).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Where the next record will begin.
    pub fn insert_position(&self) -> Lsn {
        self.sql("SELECT pg_current_wal_insert_lsn()").parse().unwrap()
    }

    /// Stops the server, and returns its log from `start`, a segment's start, through the
    /// checkpoint of this shutdown.
    pub fn finish(&mut self, start: Lsn) -> Bytes {
        self.0.stop().unwrap();
        let mut log = Vec::new();
        let last: Lsn = self.control("Latest checkpoint location").parse().unwrap();
        for segment in (start.0..=last.0).step_by(SEGMENT_BYTES as usize) {
            log.extend(fs::read(self.segment_path(Lsn(segment))).unwrap());
        }
        let mut validator = crate::validator_at(&log, start);
        for (index, segment) in (0..).zip(log.chunks(8192)) {
            if validator.end() <= last {
                validator.write(start + index * 8192, segment).unwrap();
            }
        }
        log.truncate(validator.end().since(start) as usize);
        log.into()
    }

    pub fn segment_path(&self, position: Lsn) -> PathBuf {
        self.data().join("pg_wal").join(segment_name(position))
    }

    /// One line of `pg_controldata`.
    pub fn control(&self, label: &str) -> String {
        let all = self.must_run("pg_controldata", &[], "");
        let line = all.lines().find_map(|line| line.strip_prefix(label)?.strip_prefix(':'));
        line.unwrap_or_else(|| panic!("no {label} in {all}")).trim().into()
    }

    /// Every file's path within the data directory.
    pub fn files(&self) -> Vec<String> {
        fn walk(path: &Path, root: &Path, found: &mut Vec<String>) {
            found.push(path.strip_prefix(root).unwrap().to_str().unwrap().into());
            for entry in path.read_dir().into_iter().flatten() {
                walk(&entry.unwrap().path(), root, found);
            }
        }
        let mut found = Vec::new();
        walk(&self.data(), &self.data(), &mut found);
        found
    }
}
