//! Every planted bug has a test that sets it, and no release build can be talked into one.

use std::collections::HashSet;
use std::process::Command;

use silt_testkit::repository_file;

use crate::{assert_none, files_of_kind};

const SWITCH: &str = "planted::is_on(\"";

/// A comment does not count, so a switch that is only ever set by hand must go.
#[test]
fn a_test_or_a_script_sets_every_planted_bug() {
    let files = files_of_kind(&["rs", "sh"]);
    let lines = files.iter().filter(|(path, _)| !path.ends_with(file!()));
    let code = lines.flat_map(|(_, text)| text.lines().map(str::trim_start));
    let (switches, others): (Vec<_>, Vec<_>) = code
        .filter(|line| !line.starts_with("//") && !line.starts_with("# "))
        .partition(|line| line.contains(SWITCH));
    let is_separator = |letter: char| !letter.is_alphanumeric() && !"-_.".contains(letter);
    let words: HashSet<_> = others.iter().flat_map(|line| line.split(is_separator)).collect();
    let names = switches.iter().flat_map(|line| line.split(SWITCH).skip(1));
    let names: Vec<_> = names.filter_map(|rest| rest.split('"').next()).collect();
    assert!(names.contains(&"journal-skips-sync"), "the search finds no switches");
    let unused = names.into_iter().filter(|name| !words.contains(name));
    assert_none("nothing sets these planted bugs", unused.map(str::to_owned).collect());
}

/// Builds the switches as `cargo test` does, with and without `--release`.
#[test]
fn only_a_debug_build_plants_the_bug_that_the_environment_names() {
    let directory = tempfile::tempdir().unwrap();
    let [source, program] = ["main.rs", "main"].map(|name| directory.path().join(name));
    let switches = repository_file("crates/base/src/planted.rs");
    let main = r#"fn main() { print!("{}", planted::is_on("bug")) }"#;
    std::fs::write(&source, format!("#[path = {switches:?}] pub mod planted; {main}")).unwrap();
    for is_debug in ["true", "false"] {
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "--cap-lints=allow", r#"--cfg=feature="planted-bugs""#]);
        rustc.arg(format!("-Cdebug-assertions={is_debug}")).arg(&source).arg("-o").arg(&program);
        assert!(rustc.status().unwrap().success());
        let output = Command::new(&program).env("SILT_PLANTED_BUG", "bug").output().unwrap();
        assert_eq!(String::from_utf8(output.stdout).unwrap(), is_debug);
    }
}
