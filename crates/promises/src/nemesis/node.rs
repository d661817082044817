//! One process of the local cluster, with an address and a disk of its own.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use silt_base::{Context, Error, Result};
use tokio::process::{Child, Command};

/// Where an acceptor keeps a file that outlives its process and not its machine.
const MEMORY: &str = "/dev/shm";
const COPY: &str = "copy";
/// Far longer than any run of the workload, and than any fault.
pub const STOP_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Objects,
    Etcd,
    Controller,
    Acceptor,
    Pageserver,
    Compute,
    Gateway,
}

pub struct Node {
    pub kind: Kind,
    pub name: String,
    pub address: Ipv4Addr,
    /// The group that it runs in, by which the firewall knows its connections.
    pub group: Option<u32>,
    /// As under `silt up`, so that it gets its own share of a busy machine's processors.
    pub has_own_session: bool,
    /// A file system of its own, if the cluster is isolated. Its files are in [`Self::dir`].
    pub disk: PathBuf,
    pub log: PathBuf,
    /// What its next start runs. An upgrade replaces it.
    pub program: Mutex<PathBuf>,
    pub arguments: Vec<String>,
    pub variables: Vec<(String, String)>,
    pub process: Mutex<Option<Child>>,
    /// How its processes ended, other than by [`Self::kill`].
    pub exits: Mutex<Vec<ExitStatus>>,
    /// How often its machine has restarted.
    pub reboots: Mutex<u32>,
}

impl Node {
    pub fn dir(&self) -> PathBuf {
        self.disk.join("data")
    }

    /// Does nothing if it is running.
    pub fn start(&self) -> Result<()> {
        self.start_with(&[])
    }

    /// Starts it on `program`, which later starts run too.
    pub fn start_on(&self, program: &Path) -> Result<()> {
        *self.program.lock() = program.into();
        self.start()
    }

    pub fn start_with(&self, variables: &[(&str, &str)]) -> Result<()> {
        if self.pid().is_some() {
            return Ok(());
        }
        let program: &Path = &self.program.lock();
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command =
            Command::new(if self.has_own_session { "setsid".as_ref() } else { program });
        command.args(self.has_own_session.then_some(program));
        command.args(&self.arguments).envs(self.variables.clone()).envs(variables.iter().copied());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        if let Some(group) = self.group {
            command.gid(group);
        }
        *self.process.lock() = Some(command.spawn().context(program.display())?);
        Ok(())
    }

    /// `None` once it has ended.
    pub fn pid(&self) -> Option<Pid> {
        let mut process = self.process.lock();
        let child = process.as_mut()?;
        if let Ok(Some(status)) = child.try_wait() {
            self.exits.lock().push(status);
            *process = None;
            return None;
        }
        Pid::from_raw(child.id()?.cast_signed())
    }

    /// Those since the last call.
    pub fn take_exits(&self) -> Vec<ExitStatus> {
        self.pid();
        std::mem::take(&mut self.exits.lock())
    }

    /// The processes of its computes' Postgres.
    pub fn postgres_processes(&self) -> Vec<Pid> {
        let mut found = self.pid().map(descendants).unwrap_or_default();
        found.retain(|pid| {
            fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name == "postgres\n")
        });
        found
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            let _ = kill_process(pid, signal);
        }
    }

    pub async fn kill(&self) {
        // One that has just ended by itself must not pass for killed.
        self.pid();
        let process = self.process.lock().take();
        if let Some(mut child) = process {
            let _ = child.kill().await;
        }
    }

    /// Waits for an end that is expected, and so is not recorded. It sends `signal` first.
    pub async fn until_ended(&self, signal: Option<Signal>) -> Result<ExitStatus> {
        signal.inspect(|&signal| self.signal(signal));
        let process = self.process.lock().take();
        let gone = || Error::unavailable(format_args!("{} has ended by itself", self.name));
        Ok(process.ok_or_else(gone)?.wait().await?)
    }

    /// Removes what a restart of its machine would. It must not be running.
    pub fn forget_the_boot(&self) {
        *self.reboots.lock() += 1;
        let place =
            self.dir().to_string_lossy().replace(|it: char| !it.is_ascii_alphanumeric(), "-");
        let files = fs::read_dir(MEMORY).into_iter().flatten().flatten();
        for file in files.filter(|it| it.file_name().to_string_lossy().contains(&place)) {
            let _ = fs::remove_file(file.path());
        }
    }

    /// It must not be running, or be paused.
    pub async fn keep_a_copy(&self) -> Result<()> {
        super::disk::until_unmounted(self).await?;
        fs::create_dir_all(self.dir())?;
        super::disk::copy(&self.dir(), &self.disk.join(COPY)).await
    }

    /// It must not be running.
    pub async fn go_back_to_the_copy(&self) -> Result<()> {
        self.wipe().await?;
        Ok(fs::rename(self.disk.join(COPY), self.dir())?)
    }

    /// It must not be running.
    pub async fn wipe(&self) -> Result<()> {
        super::disk::until_unmounted(self).await?;
        match fs::remove_dir_all(self.dir()) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => result.context(format_args!("wipe {}", self.name)),
        }
    }
}

fn descendants(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    let list = lists.collect::<Vec<_>>().join(" ");
    let children = list.split_whitespace().filter_map(|word| Pid::from_raw(word.parse().ok()?));
    children.flat_map(|child| descendants(child).into_iter().chain([child])).collect()
}
