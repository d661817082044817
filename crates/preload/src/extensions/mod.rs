//! Lets a database's owner create the extensions on the operator's list.
//!
//! Postgres has that already for *trusted* extensions, whose scripts it runs as a superuser. So
//! `trusted = true` is added to each control file as Postgres reads it.
//!
//! These scripts were not written for that: they call functions by unqualified names, which the
//! owner could have overloaded. So each begins with `guard.sql`, which refuses to go on if that is
//! so. Only a superuser may update one, since its owner can have changed it in the meantime.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use rustix::io::{Errno, Result};

use crate::link::lock;

const GUARD: &str = include_str!("guard.sql");
/// The guard and the grants together. PostGIS's take about 30 KiB.
const ADDED_BYTES_MAX: usize = 256 << 10;

/// What the owner needs in order to use an extension, and a superuser would have had anyway.
#[rustfmt::skip]
const GRANTS: &[(&str, &[&str])] = &[
    ("dblink", &["USAGE ON FOREIGN DATA WRAPPER dblink_fdw"]),
    ("pg_cron", &["USAGE ON SCHEMA cron"]),
    ("pg_stat_statements", &["EXECUTE ON FUNCTION pg_stat_statements_reset"]),
    ("postgis", &["INSERT, UPDATE, DELETE ON spatial_ref_sys"]),
    ("postgres_fdw", &["USAGE ON FOREIGN DATA WRAPPER postgres_fdw"]),
];

const AFTER_CRON: &str = include_str!("after_cron.sql");

/// How far this process has come with a listed extension.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Postgres reads the control file at the start of each command, and not between its scripts.
    ControlRead,
    /// The scripts that follow bring a new installation up to its version.
    Installing,
    /// Its authors have made it trusted themselves.
    Untouched,
}

pub struct Extensions(Mutex<BTreeMap<String, Stage>>);

enum File<'a> {
    Control,
    /// `1.0`, or for an update `1.0--1.1`.
    Script(&'a str),
}

impl Extensions {
    /// `list` is separated by commas.
    pub fn new(list: &str) -> Self {
        let names = list.split(',').map(|name| (name.trim().to_owned(), Stage::ControlRead));
        Self(Mutex::new(names.collect()))
    }

    /// What Postgres is to read in place of this file, if that differs.
    pub fn read(&self, path: &str) -> Option<Result<Vec<u8>>> {
        let (name, file) = parse(path)?;
        let stage = *lock(&self.0).get(name)?;
        if stage == Stage::Untouched {
            return None;
        }
        let original = match std::fs::read(path) {
            Ok(original) => original,
            Err(error) => return Some(Err(Errno::from_io_error(&error).unwrap_or(Errno::IO))),
        };
        let (next, contents) = match file {
            File::Control if is_trusted(&original) => (Stage::Untouched, Ok(original)),
            File::Control => {
                (Stage::ControlRead, Ok([&original[..], b"\ntrusted = true\n"].concat()))
            }
            // Such a script takes over objects that exist already.
            File::Script(versions) if versions.contains("unpackaged") => {
                (Stage::ControlRead, guarded(name, &original, true))
            }
            File::Script(versions) if versions.contains("--") => {
                (stage, guarded(name, &original, stage != Stage::Installing))
            }
            File::Script(_) => (Stage::Installing, guarded(name, &original, false)),
        };
        lock(&self.0).insert(name.into(), next);
        Some(contents)
    }

    /// By how much [`Self::read`] may exceed the file's own length.
    pub fn added_bytes_max(&self, path: &str) -> usize {
        match parse(path) {
            Some((name, File::Script(_))) if lock(&self.0).contains_key(name) => ADDED_BYTES_MAX,
            _ => 0,
        }
    }
}

fn parse(path: &str) -> Option<(&str, File<'_>)> {
    let (directory, file) = path.rsplit_once('/')?;
    if !(directory.starts_with('/') && directory.ends_with("/extension")) {
        return None;
    }
    match file.strip_suffix(".control") {
        Some(name) => Some((name, File::Control)),
        None => {
            file.strip_suffix(".sql")?.split_once("--").map(|(name, it)| (name, File::Script(it)))
        }
    }
}

/// Also true of one whose scripts another directory holds, where they would get no guard.
fn is_trusted(control: &[u8]) -> bool {
    String::from_utf8_lossy(control).lines().map(str::trim).any(|line| {
        line.starts_with("directory") || line.starts_with("trusted") && line.contains("true")
    })
}

fn guarded(name: &str, script: &[u8], is_update: bool) -> Result<Vec<u8>> {
    let called = Vec::from_iter(called_names(script).into_iter().map(|name| format!("\"{name}\"")));
    let guard =
        GUARD.replace("@IS_UPDATE@", &is_update.to_string()).replace("@CALLED@", &called.join(","));
    let grants =
        GRANTS.iter().filter(|(of, _)| *of == name && !is_update).flat_map(|(_, all)| *all);
    let grants =
        grants.map(|grant| format!("GRANT {grant} TO pg_database_owner WITH GRANT OPTION;\n"));
    let ending = format!(
        "\n;\n{}{}",
        String::from_iter(grants),
        if name == "pg_cron" { AFTER_CRON } else { "" }
    );
    if guard.len() + ending.len() > ADDED_BYTES_MAX {
        return Err(Errno::FBIG);
    }
    Ok([guard.as_bytes(), script, ending.as_bytes()].concat())
}

/// Every word that a parenthesis follows, in lower case. Those in the bodies of functions count too.
fn called_names(script: &[u8]) -> BTreeSet<String> {
    let mut pieces = script.split(|&byte| byte == b'(');
    pieces.next_back();
    let last_word = |piece: &[u8]| {
        let piece = piece.trim_ascii_end();
        let mut words = piece
            .strip_suffix(b"\"")
            .unwrap_or(piece)
            .rsplit(|it| !it.is_ascii_alphanumeric() && *it != b'_');
        let word =
            words.next().filter(|word| word.first().is_some_and(|it| !it.is_ascii_digit()))?;
        Some(String::from_utf8_lossy(word).to_lowercase())
    };
    pieces.filter_map(last_word).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_call_is_found() {
        let script = br#"SELECT Format ('%s', a.b_2(("c"(1)))), 7(x); tail"#;
        assert_eq!(Vec::from_iter(called_names(script)), ["b_2", "c", "format"]);
    }
}
