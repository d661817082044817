//! The rules of this repository that a program can check. There is nothing here but tests.
#![cfg(test)]

mod crates;
mod links;
mod planted;
mod sources;

use std::fs;
use std::path::{Path, PathBuf};

use silt_testkit::{files_under, repository_file};

const FOLDERS: [&str; 8] =
    ["changes", "crates", "deploy", "docs", "examples", "integrations", "journal", "scripts"];

/// The files that we wrote with one of these extensions, each with its text.
fn files_of_kind(extensions: &[&str]) -> Vec<(PathBuf, String)> {
    let root = repository_file("").canonicalize().unwrap();
    let at_the_top = fs::read_dir(&root).unwrap().map(|entry| entry.unwrap().path());
    let below = FOLDERS.iter().flat_map(|folder| files_under(&root.join(folder)));
    let is_wanted = |path: &PathBuf| {
        path.extension().is_some_and(|found| extensions.iter().any(|wanted| found == *wanted))
            && !path.iter().any(|part| part == "node_modules")
    };
    let files: Vec<_> = at_the_top.chain(below).filter(is_wanted).map(with_text).collect();
    assert!(!files.is_empty(), "no file ends in {extensions:?}");
    files
}

fn with_text(path: PathBuf) -> (PathBuf, String) {
    let text = read(&path);
    (path, text)
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

/// Shows every breach of `rule` at once.
#[track_caller]
fn assert_none(rule: &str, breaches: Vec<String>) {
    assert!(breaches.is_empty(), "{rule}:\n  {}", breaches.join("\n  "));
}
