//! A node of the local cluster, which a benchmark can measure, stop and start.

use std::path::{Path, PathBuf};

use silt_base::{Error, NodeName, Result};

#[derive(Clone, Debug)]
pub struct LocalNode {
    pub name: NodeName,
    /// As `silt status` names it.
    pub role: &'static str,
    /// As it was when the benchmark began.
    pub process: u32,
    pub dir: PathBuf,
}

impl LocalNode {
    /// Kills the node, as a crash would.
    pub async fn kill(&self) -> Result<()> {
        silt(&["node", "stop", self.name.as_str(), "--kill"]).await
    }

    /// Returns once the node serves.
    pub async fn start(&self) -> Result<()> {
        silt(&["node", "start", self.name.as_str()]).await
    }

    /// The size of all its files.
    pub fn disk_bytes(&self) -> u64 {
        bytes_under(&self.dir)
    }
}

/// Runs the program that this benchmark is part of, on the same cluster.
async fn silt(arguments: &[&str]) -> Result<()> {
    let output =
        tokio::process::Command::new(std::env::current_exe()?).args(arguments).output().await?;
    match output.status.success() {
        true => Ok(()),
        false => Err(Error::unavailable(String::from_utf8_lossy(&output.stderr).trim())),
    }
}

/// Files that vanish meanwhile count as nothing.
fn bytes_under(directory: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata().ok()? {
        found if found.is_dir() => Some(bytes_under(&entry.path())),
        found => Some(found.len()),
    };
    std::fs::read_dir(directory).into_iter().flatten().flatten().filter_map(size).sum()
}
