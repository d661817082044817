//! Starts and stops the process of one local node.

use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process, setsid};
use silt_base::{Context, Error, Result};
use silt_wire::Role;
use tokio::process::Command;
use tokio::time::sleep;

use super::plan::{Settings, settings_in_environment};
use super::{LocalCluster, LocalNode, POLL_INTERVAL};
use crate::serve::{PidFile, Process};

pub(super) const START_PATIENCE: Duration = Duration::from_secs(60);
/// After this long a node that was asked to stop is killed, which loses nothing that was saved.
const STOP_PATIENCE: Duration = Duration::from_secs(15);
const KILL_PATIENCE: Duration = Duration::from_secs(60);
const LOG_LINES_QUOTED: usize = 5;
const MOUNTS: &str = "/proc/self/mounts";

impl LocalCluster {
    pub fn process_of(&self, node: &LocalNode) -> Option<Process> {
        PidFile::holder(&self.pid_file(node))
    }

    pub fn log_file(&self, node: &LocalNode) -> PathBuf {
        self.dir.join("logs").join(format!("{}.log", node.name))
    }

    fn pid_file(&self, node: &LocalNode) -> PathBuf {
        self.dir.join("run").join(format!("{}.pid", node.name))
    }

    fn wanted_file(&self, node: &LocalNode) -> PathBuf {
        self.pid_file(node).with_extension("wanted")
    }

    /// Whether the node has served, and has not been stopped on purpose since.
    pub fn should_run(&self, node: &LocalNode) -> bool {
        self.wanted_file(node).exists()
    }

    /// Orders the starts, restarts and stops of one node. Dropping the file ends the turn.
    pub(super) async fn lock_node(&self, node: &LocalNode) -> Result<File> {
        let path = self.pid_file(node).with_extension("lock");
        let file = File::create(&path).context(path.display())?;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) => sleep(POLL_INTERVAL).await,
                Err(TryLockError::Error(error)) => return Err(error).context(path.display()),
            }
        }
    }

    pub(super) async fn start_process(&self, node: &LocalNode) -> Result<()> {
        let turn = self.lock_node(node).await?;
        if self.process_of(node).is_none() {
            // A variable that is set now wins over the one that `silt up` was given.
            let mut settings = self.plan.settings.clone();
            settings.extend(settings_in_environment());
            self.spawn(node, &settings).await?;
        }
        drop(turn);
        let deadline = Instant::now() + START_PATIENCE;
        loop {
            let turn = self.lock_node(node).await?;
            match self.process_of(node) {
                Some(process) if process.is_serving => {
                    return fs::write(self.wanted_file(node), "").context(node.name);
                }
                None => return Err(self.failure(node, "stopped while starting")),
                _ if Instant::now() > deadline => {
                    return Err(self.failure(node, "runs, but does not serve yet"));
                }
                _ => drop(turn),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the new process holds the node's pid file or has ended, so that whoever has the
    /// next turn finds it.
    pub(super) async fn spawn(&self, node: &LocalNode, settings: &Settings) -> Result<()> {
        let mut child = self.command(node, settings)?.spawn().context(node.name)?;
        // Waiting also keeps a supervisor from collecting zombies.
        let waiter = tokio::spawn(async move { child.wait().await });
        let deadline = Instant::now() + START_PATIENCE;
        while self.process_of(node).is_none() && !waiter.is_finished() && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Fills the controllers' empty catalog from object storage, and returns what there is to say.
    pub async fn restore_catalog(&self) -> Result<String> {
        let mut controllers = self.plan.nodes_of(Role::Controller);
        if let Some(running) = controllers.find(|node| self.process_of(node).is_some()) {
            return Err(Error::conflict(format_args!(
                "{} is running; stop it first",
                running.name
            )));
        }
        let first = self.plan.nodes_of(Role::Controller).next();
        let first = first.ok_or_else(|| Error::not_found("the cluster has no controller"))?;
        // In a process of its own, which has the nodes' variables.
        let mut command = own_program()?;
        command.env("SILT_OBJECT_STORE", self.dir.join("objects")).envs(&self.plan.settings);
        command.args(["rebuild", "--catalog-only", "--dir"]).arg(self.dir_of(first));
        let output = command.output().await?;
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        match output.status.success() {
            true => Ok(text(&output.stdout)),
            false => {
                Err(Error::conflict(text(&output.stderr).trim().trim_start_matches("error: ")))
            }
        }
    }

    fn command(&self, node: &LocalNode, settings: &Settings) -> Result<Command> {
        let plan = &self.plan;
        let controllers =
            plan.nodes_of(Role::Controller).map(|node| plan.socket(node.port).to_string());
        let [for_nodes, for_users, for_monitors] = self.sockets_of(node);
        let log = File::options().append(true).create(true).open(self.log_file(node))?;
        let mut command = own_program()?;
        command.args(["serve", node.role.as_str(), "--name", node.name.as_str()]);
        command.arg("--dir").arg(self.dir_of(node));
        command.arg("--secrets").arg(self.secrets_dir());
        command.arg("--pid-file").arg(self.pid_file(node));
        command.env("SILT_OBJECT_STORE", self.dir.join("objects")).envs(settings);
        if for_users.ip().is_unspecified() && !settings.contains_key("SILT_ADVERTISE") {
            command.env("SILT_ADVERTISE", plan.address.to_string());
        }
        command
            .env_remove("SILT_TOKEN")
            .env("SILT_PLAINTEXT", (!plan.tls).to_string())
            .env("SILT_CONTROLLERS", controllers.collect::<Vec<_>>().join(","))
            .env("SILT_LISTEN", for_nodes.to_string())
            .env("SILT_HTTP_LISTEN", for_users.to_string())
            .env("SILT_POSTGRES_LISTEN", for_users.to_string())
            .env("SILT_MONITOR_LISTEN", for_monitors.to_string())
            .stdout(log.try_clone()?)
            .stderr(log);
        Ok(command)
    }

    pub(super) fn failure(&self, node: &LocalNode, what: &str) -> Error {
        let file = self.log_file(node);
        let log = fs::read_to_string(&file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_LINES_QUOTED)..].join("\n  ");
        Error::unavailable(format!("{} {what}. {} ends with:\n  {tail}", node.name, file.display()))
    }

    /// Returns once the node's process is gone, and its directory is free to be moved or removed.
    pub async fn stop_process(&self, node: &LocalNode, at_once: bool) -> Result<()> {
        let turn = self.lock_node(node).await?;
        match fs::remove_file(self.wanted_file(node)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            removed => removed.context(node.name)?,
        }
        terminate(node.name.as_str(), || self.process_of(node), at_once).await?;
        drop(turn);
        self.wait_for_unmounts(node).await;
        Ok(())
    }

    /// The launchers of an ordinary user's computes outlive a killed host for a moment, to remove
    /// their mounts. Any that they fail to remove, the host does at its next start.
    async fn wait_for_unmounts(&self, node: &LocalNode) {
        let Ok(directory) = self.dir_of(node).canonicalize() else { return };
        let inside = format!(" {}/", directory.display().to_string().replace(' ', r"\040"));
        let has_mounts = || fs::read_to_string(MOUNTS).is_ok_and(|table| table.contains(&inside));
        let deadline = Instant::now() + STOP_PATIENCE;
        while node.role == Role::Compute && has_mounts() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// A command that runs this program in a session of its own. That is out of reach of the terminal's
/// Ctrl-C, so that nodes stop in order, and gets its own share of the processors.
pub(super) fn own_program() -> Result<Command> {
    static PATH: LazyLock<Result<PathBuf>> = LazyLock::new(|| Ok(std::env::current_exe()?));
    let mut command = Command::new(PATH.clone()?);
    command.stdin(Stdio::null());
    #[allow(unsafe_code)]
    // SAFETY: the closure makes one system call and touches no memory.
    unsafe {
        command.pre_exec(|| Ok(setsid().map(drop)?));
    }
    Ok(command)
}

/// Ends the process that `find` gives, if any: by SIGTERM unless `at_once`, and then by SIGKILL.
pub(super) async fn terminate(
    name: &str,
    find: impl Fn() -> Option<Process>,
    at_once: bool,
) -> Result<()> {
    let gentle = (&[Signal::TERM, Signal::CONT][..], STOP_PATIENCE);
    let forceful = (&[Signal::KILL][..], KILL_PATIENCE);
    for (signals, patience) in [gentle, forceful].into_iter().skip(usize::from(at_once)) {
        let Some(process) = find() else { return Ok(()) };
        for &signal in signals {
            // It may have just ended by itself.
            let _ = kill_process(process.pid, signal);
        }
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline {
            if process.has_ended() {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Err(Error::internal(format_args!("{name} does not stop, even when killed")))
}
