//! Starts and stops the process of one local node.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process, setsid};
use silt_base::{Context, Error, Result};
use silt_wire::Role;
use tokio::process::Command;
use tokio::time::sleep;

use super::ports::is_unused;
use super::{LocalCluster, LocalNode, MASKING_KEY_VARIABLE, POLL_INTERVAL};
use crate::serve::{PidFile, Process};

const START_PATIENCE: Duration = Duration::from_secs(60);
/// After this long a node that was asked to stop is killed, which loses nothing that was saved.
const STOP_PATIENCE: Duration = Duration::from_secs(15);
/// A compute host saves unlogged tables first, and gives up on that after ten minutes.
const HOST_STOP_PATIENCE: Duration = Duration::from_secs(11 * 60);
const KILL_PATIENCE: Duration = Duration::from_secs(60);
const LOG_LINES_QUOTED: usize = 5;
const MOUNTS: &str = "/proc/self/mounts";

impl LocalCluster {
    pub fn process_of(&self, node: &LocalNode) -> Option<Process> {
        PidFile::holder(&self.pid_file(node))
    }

    /// Whether `node`, which the controllers know at `address`, surely has no process. Its pid file
    /// alone would miss one that was started by hand, here or on another machine.
    pub fn has_ended(&self, node: &LocalNode, address: &str) -> bool {
        let socket = self.plan.socket(node.port);
        address.parse() == Ok(socket) && self.process_of(node).is_none() && is_unused(socket)
    }

    pub fn log_file(&self, node: &LocalNode) -> PathBuf {
        self.dir.join("logs").join(format!("{}.log", node.name))
    }

    fn pid_file(&self, node: &LocalNode) -> PathBuf {
        self.dir.join("run").join(format!("{}.pid", node.name))
    }

    pub(super) async fn start_process(&self, node: &LocalNode) -> Result<()> {
        let waiter = match self.process_of(node) {
            Some(_) => None,
            None => {
                let mut child = self.command(node)?.spawn().context(node.name)?;
                // Waiting also keeps a foreground `silt up` from collecting zombies.
                let waiter = tokio::spawn(async move { child.wait().await });
                self.children
                    .lock()
                    .expect("nothing panics with it")
                    .push((node.clone(), waiter.abort_handle()));
                Some(waiter)
            }
        };
        let deadline = Instant::now() + START_PATIENCE;
        loop {
            match self.process_of(node) {
                Some(process) if process.is_serving => return Ok(()),
                None if waiter.as_ref().is_none_or(|waiter| waiter.is_finished()) => {
                    return Err(self.failure(node, "stopped while starting"));
                }
                _ if Instant::now() > deadline => {
                    return Err(self.failure(node, "runs, but does not serve yet"));
                }
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// A node is found by its pid file, which it locks only some time after it is started.
    pub(super) async fn until_children_can_be_found(&self) -> Result<()> {
        let children = self.children.lock().expect("nothing panics with it").clone();
        let deadline = Instant::now() + START_PATIENCE;
        for (node, waiter) in children {
            while self.process_of(&node).is_none() && !waiter.is_finished() {
                if Instant::now() > deadline {
                    return Err(self.failure(&node, "neither starts nor ends"));
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// This program, with the directory and the settings of the first controller.
    pub fn command_in_place_of_controller(&self) -> Result<std::process::Command> {
        let controller = self.plan.nodes_of(Role::Controller).next();
        let controller =
            controller.ok_or_else(|| Error::invalid("the cluster has no controller"))?;
        let mut command = self.command_with_settings()?;
        command.env("SILT_NODE_DIR", self.dir_of(controller));
        Ok(command)
    }

    fn command_with_settings(&self) -> Result<std::process::Command> {
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.env("SILT_OBJECT_STORE", self.dir.join("objects")).env_remove(MASKING_KEY_VARIABLE);
        // A variable that is set now wins over the one that `silt up` was given.
        for (name, remembered) in &self.plan.settings {
            command.env(name, std::env::var(name).as_ref().unwrap_or(remembered));
        }
        Ok(command)
    }

    fn command(&self, node: &LocalNode) -> Result<Command> {
        let plan = &self.plan;
        let controllers =
            plan.nodes_of(Role::Controller).map(|node| plan.socket(node.port).to_string());
        let [for_nodes, for_users, for_monitors] =
            self.sockets_of(node).map(|socket| socket.to_string());
        let log = File::options().append(true).create(true).open(self.log_file(node))?;
        let mut command = Command::from(self.command_with_settings()?);
        command.args(["serve", node.role.as_str(), "--name", node.name.as_str()]);
        command.arg("--dir").arg(self.dir_of(node));
        command.arg("--secrets").arg(self.secrets_dir());
        command.arg("--pid-file").arg(self.pid_file(node));
        command
            .env_remove("SILT_TOKEN")
            .env("SILT_PLAINTEXT", (!plan.tls).to_string())
            .env("SILT_CONTROLLERS", controllers.collect::<Vec<_>>().join(","))
            .env("SILT_LISTEN", for_nodes)
            .env("SILT_HTTP_LISTEN", &for_users)
            .env("SILT_POSTGRES_LISTEN", &for_users)
            .env("SILT_MONITOR_LISTEN", for_monitors)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        // A session of its own is out of reach of the terminal's Ctrl-C, so that nodes stop in
        // order, and gets its own share of the processors.
        #[allow(unsafe_code)]
        // SAFETY: the closure makes one system call and touches no memory.
        unsafe {
            command.pre_exec(|| Ok(setsid().map(drop)?));
        }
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
        let patience = if node.role == Role::Compute { HOST_STOP_PATIENCE } else { STOP_PATIENCE };
        let gentle = (&[Signal::INT, Signal::CONT][..], patience);
        let forceful = (&[Signal::KILL][..], KILL_PATIENCE);
        for (signals, patience) in [gentle, forceful].into_iter().skip(usize::from(at_once)) {
            let Some(process) = self.process_of(node) else { return Ok(()) };
            for &signal in signals {
                // It may have just ended by itself.
                let _ = kill_process(process.pid, signal);
            }
            let deadline = Instant::now() + patience;
            while Instant::now() < deadline {
                if process.has_ended() {
                    self.wait_for_unmounts(node).await;
                    return Ok(());
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Err(Error::internal(format_args!("{} does not stop, even when killed", node.name)))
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
