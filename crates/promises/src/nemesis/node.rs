//! One process of the local cluster, with an address and a disk of its own.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use silt_base::{Context, Error, Result};
use tokio::process::{Child, Command};

const GONE_POLLS: u32 = 600;
const GONE_POLL_PAUSE: Duration = Duration::from_millis(50);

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

impl Kind {
    pub fn is_silt(self) -> bool {
        !matches!(self, Self::Objects | Self::Etcd)
    }
}

pub struct Node {
    pub kind: Kind,
    pub name: String,
    pub address: Ipv4Addr,
    /// The group that it runs in, by which the firewall knows its connections.
    pub group: Option<u32>,
    /// A file system of its own, if the cluster `has_disks`. Its files are in [`Self::dir`].
    pub disk: PathBuf,
    pub log: PathBuf,
    pub program: PathBuf,
    pub arguments: Vec<String>,
    pub variables: Vec<(String, String)>,
    pub process: Mutex<Option<Child>>,
}

impl Node {
    pub fn dir(&self) -> PathBuf {
        self.disk.join("data")
    }

    /// Does nothing if it is running.
    pub fn start(&self) -> Result<()> {
        self.start_with(&[])
    }

    pub fn start_with(&self, variables: &[(&str, &str)]) -> Result<()> {
        self.spawn(&self.arguments, variables)
    }

    /// With another `value` for one of its flags.
    pub fn start_with_flag(&self, flag: &str, value: &str) -> Result<()> {
        let mut arguments = self.arguments.clone();
        let place = arguments.iter().position(|argument| argument == flag);
        arguments[place.expect("every node has that flag") + 1] = value.to_owned();
        self.spawn(&arguments, &[])
    }

    fn spawn(&self, arguments: &[String], variables: &[(&str, &str)]) -> Result<()> {
        if self.pid().is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.log)?;
        // Linux shares processors among sessions, and every sandbox has one. In a single session all
        // nodes together would get one share. Only an isolated cluster is sure to end with the check.
        let mut command =
            Command::new(if self.group.is_some() { "setsid".as_ref() } else { &*self.program });
        command.args(self.group.map(|_| &self.program));
        command.args(arguments).envs(self.variables.clone()).envs(variables.iter().copied());
        command.current_dir(&self.disk);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        if let Some(group) = self.group {
            command.gid(group);
        }
        *self.process.lock() = Some(command.spawn().context(self.program.display())?);
        Ok(())
    }

    /// `None` once it has ended.
    pub fn pid(&self) -> Option<Pid> {
        let mut process = self.process.lock();
        let child = process.as_mut()?;
        let _ = child.try_wait();
        Pid::from_raw(child.id()?.cast_signed())
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            let _ = kill_process(pid, signal);
        }
    }

    /// What it has started may run on for a moment: see [`Self::until_gone`].
    pub async fn kill(&self) {
        let process = self.process.lock().take();
        if let Some(mut child) = process {
            let _ = child.kill().await;
        }
    }

    /// Waits until no process of a killed node is left to change its files. A compute host's
    /// sandboxes outlive it for a moment, and remove their own; one that stays is a failure.
    pub async fn until_gone(&self) -> Result<()> {
        // They have inherited its working directory.
        let is_left =
            |process: PathBuf| fs::read_link(process.join("cwd")).is_ok_and(|it| it == self.disk);
        for _ in 0..GONE_POLLS {
            if !fs::read_dir("/proc")?.flatten().map(|entry| entry.path()).any(is_left) {
                return Ok(());
            }
            tokio::time::sleep(GONE_POLL_PAUSE).await;
        }
        Err(Error::internal(format_args!("{} was killed, and has left a process", self.name)))
    }

    /// It must not be running.
    pub async fn wipe(&self) -> Result<()> {
        self.until_gone().await?;
        match fs::remove_dir_all(self.dir()) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => result.context(format_args!("wipe {}", self.name)),
        }
    }
}
