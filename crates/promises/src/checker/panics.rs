//! Looks through the nodes' logs for panics, which a client's retry would hide.

use std::fs;
use std::path::Path;

use silt_base::Result;

use super::{Promise, Verdict};
use crate::record::{Span, now};

/// How Rust says it. etcd, which panics on an old disk by design, has other words.
const PANIC: &str = "panicked at";

pub fn judge(dir: &Path, verdict: &mut Verdict) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "log") {
            let log = fs::read(&path)?;
            let log = String::from_utf8_lossy(&log);
            let panic = log.lines().find(|line| line.contains(PANIC));
            let complaint = format_args!("{}: {}", path.display(), panic.unwrap_or_default());
            verdict.expect(Promise::NodesLast, panic.is_none(), Span::since(now()), complaint);
        }
    }
    Ok(())
}
