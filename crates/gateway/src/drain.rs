//! Tells when a draining gateway can stop without cutting a run short.
//!
//! A run may connect many times, and its driver may know only this gateway. So the port stays open
//! until the runs that are under way have ended. Nobody waits for the sessions of a first branch,
//! which never end.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use silt_wire::drain::POLL_INTERVAL;
use silt_wire::protocol::control::Login;
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

#[derive(Default)]
pub struct Runs {
    /// The clients that are logging in, or have a session on a fork.
    clients: TaskTracker,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    runs: HashMap<Login, Run>,
    /// Until then, a run is forgotten with its last session.
    is_draining: bool,
}

struct Run {
    sessions: usize,
    last_closed: Instant,
}

/// A session that a drain waits for.
pub struct RunSession<'a> {
    runs: &'a Runs,
    login: &'a Login,
    _client: TaskTrackerToken,
}

impl Runs {
    pub fn note_client(&self) -> TaskTrackerToken {
        self.clients.token()
    }

    /// `None` for a first branch.
    pub fn note_session<'a>(
        &'a self,
        client: TaskTrackerToken,
        login: &'a Login,
    ) -> Option<RunSession<'a>> {
        if login.is_to_first_branch() {
            return None;
        }
        let first = Run { sessions: 0, last_closed: Instant::now() };
        self.state.lock().runs.entry(login.clone()).or_insert(first).sessions += 1;
        Some(RunSession { runs: self, login, _client: client })
    }

    /// Waits for the runs that show themselves within `pause`. Each is over once it has had no
    /// session for as long.
    pub async fn until_present_runs_end(&self, pause: Duration) {
        self.state.lock().is_draining = true;
        sleep(pause).await;
        let mut awaited = Vec::from_iter(self.state.lock().runs.keys().cloned());
        while !awaited.is_empty() {
            sleep(POLL_INTERVAL).await;
            let runs = &self.state.lock().runs;
            awaited.retain(|it| runs[it].sessions > 0 || runs[it].last_closed.elapsed() < pause);
        }
    }

    /// The port must be closed by now.
    pub async fn until_clients_leave(&self) {
        self.clients.close();
        self.clients.wait().await;
    }
}

impl Drop for RunSession<'_> {
    fn drop(&mut self) {
        let State { runs, is_draining } = &mut *self.runs.state.lock();
        let run = runs.get_mut(self.login).expect("a run outlasts its sessions");
        *run = Run { sessions: run.sessions - 1, last_closed: Instant::now() };
        if run.sessions == 0 && !*is_draining {
            runs.remove(self.login);
        }
    }
}
