//! A node of the local cluster, which a benchmark can measure, stop and start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use silt_base::{Error, NodeName, Result};

use super::processes;

#[derive(Clone, Debug)]
pub struct LocalNode {
    pub name: NodeName,
    /// As `silt status` names it.
    pub role: &'static str,
    pub dir: PathBuf,
    process: Arc<AtomicU32>,
}

/// Keeps a node frozen until it is dropped.
pub struct Frozen(Pid);

impl Drop for Frozen {
    fn drop(&mut self) {
        // Someone may have killed it meanwhile.
        let _ = kill_process(self.0, Signal::CONT);
    }
}

impl LocalNode {
    pub fn new(name: NodeName, role: &'static str, dir: PathBuf, process: u32) -> Self {
        Self { name, role, dir, process: Arc::new(process.into()) }
    }

    pub fn process(&self) -> u32 {
        self.process.load(Relaxed)
    }

    /// Kills the node, as a crash would.
    pub async fn kill(&self) -> Result<()> {
        silt(&["node", "stop", self.name.as_str(), "--kill"], &[]).await.map(drop)
    }

    /// Stops the node in its tracks, with its connections open.
    pub fn freeze(&self) -> Result<Frozen> {
        let process = Pid::from_raw(self.process().cast_signed()).expect("no process is number 0");
        kill_process(process, Signal::STOP).map_err(Error::internal)?;
        Ok(Frozen(process))
    }

    /// Returns once the node serves.
    pub async fn start(&self) -> Result<()> {
        self.start_with(&[]).await
    }

    /// The same with `settings`, such as `SILT_DISK_CACHE`, which last until it stops.
    pub async fn start_with(&self, settings: &[(&str, &str)]) -> Result<()> {
        silt(&["node", "start", self.name.as_str()], settings).await?;
        let status = silt(&["--json", "status"], &[]).await?;
        let status: Value = serde_json::from_slice(&status).map_err(Error::internal)?;
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        let own = nodes.find(|node| node["name"] == self.name.as_str());
        let process = own.and_then(|node| node["pid"].as_u64()?.try_into().ok());
        let stopped = || Error::unavailable(format_args!("{} has stopped again", self.name));
        self.process.store(process.ok_or_else(stopped)?, Relaxed);
        Ok(())
    }

    /// The size of all its files.
    pub fn disk_bytes(&self) -> u64 {
        bytes_under(&self.dir)
    }

    /// The memory that it holds now, apart from its program.
    pub fn memory_bytes(&self) -> Result<u64> {
        processes::memory(self.process()).ok_or_else(|| self.unreadable())
    }

    /// What it has read from and written to disks since it started.
    pub fn input_output_bytes(&self) -> Result<u64> {
        processes::input_output(self.process()).ok_or_else(|| self.unreadable())
    }

    fn unreadable(&self) -> Error {
        Error::unavailable(format_args!("cannot read what {} uses from /proc", self.name))
    }
}

/// Runs the program that this benchmark is part of, on the same cluster, and returns its output.
pub async fn silt(arguments: &[&str], variables: &[(&str, &str)]) -> Result<Vec<u8>> {
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    let output = command.args(arguments).envs(variables.iter().copied()).output().await?;
    match output.status.success() {
        true => Ok(output.stdout),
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
