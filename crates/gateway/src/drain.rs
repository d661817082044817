//! Tells when a draining gateway can stop without cutting a run short.
//!
//! A run may connect many times, and its driver may know only this gateway. So the port stays open
//! until the runs that are under way have ended, and then for the cancel requests of later sessions.
//! Only a closed port sends every driver on to another gateway, so it does close if new sessions
//! keep coming. Nobody waits for the sessions of a first branch, which never end.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use silt_wire::drain::POLL_INTERVAL;
use silt_wire::protocol::control::Login;
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// For how many pauses latecomers may keep the port open.
const LATECOMER_PAUSES: u32 = 20;

/// A tenant and a branch. A run may log in as any role.
type Fork = (String, String);

#[derive(Default)]
pub struct Runs {
    /// The clients that are logging in, or have a session on a fork.
    clients: TaskTracker,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    runs: HashMap<Fork, Run>,
    phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Serving,
    /// Only now is a run remembered after its last session.
    AwaitingRuns,
    AwaitingSessions,
}

struct Run {
    sessions: usize,
    last_closed: Instant,
    /// It has logged in after the runs that the drain waited for had ended.
    is_latecomer: bool,
}

/// A session that a drain waits for.
pub struct RunSession<'a> {
    runs: &'a Runs,
    fork: Fork,
    _client: TaskTrackerToken,
}

impl Runs {
    pub fn note_client(&self) -> TaskTrackerToken {
        self.clients.token()
    }

    /// `None` for a first branch.
    pub fn note_session(&self, login: &Login) -> Option<RunSession<'_>> {
        if login.is_to_first_branch() {
            return None;
        }
        let fork = (login.tenant.clone(), login.branch.clone());
        let State { runs, phase } = &mut *self.state.lock();
        let first = Run { sessions: 0, last_closed: Instant::now(), is_latecomer: false };
        let run = runs.entry(fork.clone()).or_insert(first);
        (run.sessions, run.is_latecomer) = (run.sessions + 1, *phase == Phase::AwaitingSessions);
        Some(RunSession { runs: self, fork, _client: self.note_client() })
    }

    /// Waits for the runs that show themselves within `pause`, each of which is over once it has had
    /// no session for as long. Then waits for the sessions that later ones have.
    pub async fn until_runs_end(&self, pause: Duration) {
        self.state.lock().phase = Phase::AwaitingRuns;
        sleep(pause).await;
        let mut awaited = Vec::from_iter(self.state.lock().runs.keys().cloned());
        tracing::info!(count = awaited.len(), "waiting for runs");
        while !awaited.is_empty() {
            sleep(POLL_INTERVAL).await;
            let runs = &self.state.lock().runs;
            awaited.retain(|it| runs[it].sessions > 0 || runs[it].last_closed.elapsed() < pause);
        }
        self.state.lock().phase = Phase::AwaitingSessions;
        tracing::info!("waiting for the last sessions");
        let (began, patience) = (Instant::now(), pause.saturating_mul(LATECOMER_PAUSES));
        let has_any = |kind: fn(&Run) -> bool| self.state.lock().runs.values().any(kind);
        while has_any(|run| run.sessions > 0) {
            if began.elapsed() >= patience && has_any(|run| run.is_latecomer) {
                return tracing::warn!(
                    "new sessions keep coming, so the port closes to cancels too"
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Whether the port has closed, so that no session may begin.
    pub fn is_closed(&self) -> bool {
        self.clients.is_closed()
    }

    /// The port must be closed by now.
    pub async fn until_clients_leave(&self) {
        self.clients.close();
        self.clients.wait().await;
    }
}

impl Drop for RunSession<'_> {
    fn drop(&mut self) {
        let State { runs, phase } = &mut *self.runs.state.lock();
        let run = runs.get_mut(&self.fork).expect("a run outlasts its sessions");
        *run = Run { sessions: run.sessions - 1, last_closed: Instant::now(), ..*run };
        if run.sessions == 0 && *phase != Phase::AwaitingRuns {
            runs.remove(&self.fork);
        }
    }
}
