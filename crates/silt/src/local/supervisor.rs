//! Restarts the local nodes that die.
//!
//! A node *should run* from the moment that it serves until `silt node stop` or `silt down`. The
//! file `run/NODE.wanted` says so. One that has never served is not retried: the command that
//! started it has reported why.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use silt_base::{Context, Error, NodeName, Result};
use tokio::time::sleep;

use super::process::{START_PATIENCE, own_program, terminate};
use super::{LocalCluster, LocalNode, POLL_INTERVAL};
use crate::serve::{PidFile, Process};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Doubles with each restart of a node that does not stay up.
const RESTART_DELAY_MIN: Duration = Duration::from_secs(1);
const RESTART_DELAY_MAX: Duration = Duration::from_secs(30);
/// A node that has run this long has its delay reset.
const STABLE_AFTER: Duration = Duration::from_secs(10);

/// When to restart one node.
struct Backoff {
    delay: Duration,
    restarted_at: Option<Instant>,
    /// Set from the first check that finds the node dead until its restart.
    due_at: Option<Instant>,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { delay: RESTART_DELAY_MIN, restarted_at: None, due_at: None }
    }
}

impl Backoff {
    /// Whether to restart the node now.
    fn is_due(&mut self, is_dead: bool, now: Instant) -> bool {
        if !is_dead {
            self.due_at = None;
            if self.restarted_at.is_some_and(|then| now - then > STABLE_AFTER) {
                *self = Self::default();
            }
            return false;
        }
        if now < *self.due_at.get_or_insert(now + self.delay) {
            return false;
        }
        let delay = RESTART_DELAY_MAX.min(self.delay * 2);
        *self = Self { delay, restarted_at: Some(now), due_at: None };
        true
    }
}

/// Restarts the dead nodes of the cluster in `dir`, until its plan is deleted.
pub async fn supervise(dir: &Path) -> Result<()> {
    // Remembered now, in case an upgrade replaces the file.
    own_program()?;
    let mut backoffs = HashMap::<NodeName, Backoff>::new();
    while LocalCluster::exists_in(dir) {
        // Read each time, since `silt up` adds nodes and changes settings.
        match LocalCluster::open(dir) {
            Ok(cluster) => cluster.restart_dead_nodes(&mut backoffs),
            Err(error) => report(error),
        }
        sleep(CHECK_INTERVAL).await;
    }
    Ok(())
}

/// [`supervise`], in the process that [`LocalCluster::start_supervisor`] starts.
pub async fn run_supervisor(dir: &Path) -> Result<()> {
    let _pid_file = PidFile::hold(&LocalCluster::open(dir)?.supervisor_pid_file())?;
    supervise(dir).await
}

/// Never fails, not even on a full disk or a closed terminal.
fn report(message: impl std::fmt::Display) {
    use std::io::Write;
    let now = humantime::format_rfc3339_seconds(std::time::SystemTime::now());
    let _ = writeln!(std::io::stderr(), "{now} {message}");
}

impl LocalCluster {
    fn restart_dead_nodes(&self, backoffs: &mut HashMap<NodeName, Backoff>) {
        for node in self.nodes() {
            let backoff = backoffs.entry(node.name).or_default();
            if backoff.is_due(self.is_dead(node), Instant::now()) {
                let (cluster, node) = (self.dir.clone(), node.clone());
                tokio::spawn(async move {
                    let restart = async { Self::open(&cluster)?.restart(&node).await };
                    restart.await.unwrap_or_else(report);
                });
            }
        }
    }

    async fn restart(&self, node: &LocalNode) -> Result<()> {
        let _turn = self.lock_node(node).await?;
        // A command may have stopped or started it meanwhile.
        if self.is_dead(node) {
            report(self.failure(node, "died, and is being restarted"));
            self.spawn(node, &self.plan.settings).await?;
        }
        Ok(())
    }

    /// Whether the node should run, and does not.
    pub fn is_dead(&self, node: &LocalNode) -> bool {
        self.should_run(node) && self.process_of(node).is_none()
    }

    /// The process that supervises a detached cluster.
    pub fn supervisor(&self) -> Option<Process> {
        PidFile::holder(&self.supervisor_pid_file())
    }

    fn supervisor_pid_file(&self) -> PathBuf {
        self.dir.join("run/supervisor.pid")
    }

    /// Leaves a process that supervises the cluster until `silt down`, unless there is one.
    pub async fn start_supervisor(&self) -> Result<()> {
        if self.supervisor().is_some() {
            return Ok(());
        }
        let path = self.dir.join("logs/supervisor.log");
        let log = File::options().append(true).create(true).open(&path).context(path.display())?;
        let mut command = own_program()?;
        command.args(["up", "--supervise"]).env("SILT_DIR", &self.dir).env_remove("SILT_TOKEN");
        let mut child = command.stdout(Stdio::null()).stderr(log).spawn()?;
        let deadline = Instant::now() + START_PATIENCE;
        loop {
            // If it lost to the supervisor of another `silt up`, that one holds the file by then.
            let has_failed = child.try_wait()?.is_some() || Instant::now() > deadline;
            if self.supervisor().is_some() {
                return Ok(());
            } else if has_failed {
                let log = path.display();
                return Err(Error::unavailable(format!("the supervisor did not start: see {log}")));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn stop_supervisor(&self) -> Result<()> {
        terminate("the supervisor", || self.supervisor(), false).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_keeps_dying_is_restarted_ever_more_slowly_until_it_stays_up() {
        let (mut backoff, start) = (Backoff::default(), Instant::now());
        let mut due =
            |is_dead, second| backoff.is_due(is_dead, start + Duration::from_secs(second));
        let restarts = Vec::from_iter((0..100).filter(|&second| due(true, second)));
        assert_eq!(restarts, [1, 4, 9, 18, 35, 66, 97]);
        assert!(!due(false, 200) && !due(true, 201) && due(true, 202));
    }
}
