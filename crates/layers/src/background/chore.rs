//! Recurring work that has at most one task, and none while there is nothing to do.

use parking_lot::Mutex;

#[derive(Default)]
pub struct Chore(Mutex<State>);

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Idle,
    Requested,
    Running,
}

impl Chore {
    /// Asks for one more round. Returns whether the caller has to start the task.
    #[must_use]
    pub fn request(&self) -> bool {
        std::mem::replace(&mut *self.0.lock(), State::Requested) == State::Idle
    }

    /// Called by the task between rounds. It must end if this returns false.
    pub fn begin_round(&self) -> bool {
        let mut state = self.0.lock();
        *state = if *state == State::Requested { State::Running } else { State::Idle };
        *state == State::Running
    }
}
