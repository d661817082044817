//! Silt as a made-up next release, for `make rolling-upgrade`.
//!
//! It has another form for calls and for the catalog's rows. The code that reads that form is in this
//! file alone, so the real program cannot.

use silt_wire::release::{self, NextRelease};

const MAGIC: &[u8] = b"\xffnext";

fn pack(bytes: &[u8]) -> Vec<u8> {
    MAGIC.iter().copied().chain(bytes.iter().map(|byte| !byte)).collect()
}

fn unpack(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(bytes.strip_prefix(MAGIC)?.iter().map(|byte| !byte).collect())
}

fn main() -> std::process::ExitCode {
    release::become_next(NextRelease { pack, unpack });
    silt::main()
}
