//! Builds the library that is preloaded into Postgres, so that this crate can carry it.
//!
//! Stable Cargo cannot make one package's `cdylib` an input of another, so this runs Cargo again.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

const LIBRARY: &str = "libsilt_preload.so";
/// It must name every crate of this workspace that the library is built from.
const INPUTS: [&str; 5] =
    ["../preload", "../preload-protocol", "../tls-records", "../../Cargo.toml", "../../Cargo.lock"];
/// From `OUT_DIR`, which is `<target>/<profile>/build/<package>/out`, up to `<target>`.
const LEVELS_BELOW_TARGET: usize = 4;

fn main() {
    for input in INPUTS {
        println!("cargo::rerun-if-changed={input}");
    }
    let variable = |name| env::var_os(name).unwrap_or_else(|| panic!("Cargo sets {name}"));
    let (out, platform) = (PathBuf::from(variable("OUT_DIR")), variable("TARGET"));
    // A directory of its own, since the outer Cargo has locked the usual one.
    let target = out.ancestors().nth(LEVELS_BELOW_TARGET).unwrap_or(&out).join("preload");
    let status = Command::new(variable("CARGO"))
        .args(["build", "--locked", "--package=silt-preload", "--profile=preload", "--target"])
        .arg(&platform)
        .arg("--target-dir")
        .arg(&target)
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .status()
        .expect("run Cargo");
    assert!(status.success(), "cannot build {LIBRARY}");
    let built = target.join(platform).join("preload").join(LIBRARY);
    std::fs::copy(built, Path::new(&out).join(LIBRARY)).expect("copy the library");
}
