//! Tells a release build which commit it is made from.
//!
//! A development build is told nothing, or each commit would rebuild this crate and its tests.

use std::path::Path;
use std::process::Command;

const WORKSPACE: &str = "../..";
/// What the program is made from.
const SOURCES: [&str; 3] = ["crates", "Cargo.toml", "Cargo.lock"];
/// What Git writes, in either of its formats, when this worktree moves to another commit. The
/// branches themselves are shared, so watching those would rebuild at each commit of any worktree.
const REFERENCES: [&str; 3] = ["HEAD", "logs/HEAD", "reftable"];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let origin = match std::env::var("PROFILE").as_deref() {
        Ok("release") => commit().unwrap_or("unknown commit".into()),
        _ => "development build".into(),
    };
    println!("cargo::rustc-env=BUILT_FROM={origin}");
}

/// `None` if the sources are not a checkout, or Git is not installed.
fn commit() -> Option<String> {
    let commit = git(&["rev-parse", "--short=12", "HEAD"])?;
    // The log of `HEAD` can be turned off.
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for reference in REFERENCES.into_iter().chain(branch.as_deref()) {
        watch(&git(&["rev-parse", "--git-path", reference])?);
    }
    SOURCES.into_iter().for_each(watch);
    let changes = git(&[&["status", "--porcelain", "--"][..], &SOURCES].concat())?;
    Some(if changes.is_empty() { commit } else { commit + ", modified" })
}

fn watch(path: &str) {
    let path = Path::new(WORKSPACE).join(path);
    // To Cargo, a file that is missing has always changed.
    if path.exists() {
        println!("cargo::rerun-if-changed={}", path.display());
    }
}

fn git(arguments: &[&str]) -> Option<String> {
    let mut git = Command::new("git");
    // Left to search, Git would find any repository that the sources were unpacked into.
    git.current_dir(WORKSPACE).args(["--git-dir=.git", "--no-optional-locks"]);
    let output = git.args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
