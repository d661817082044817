//! Puts a node ahead of the Postgres backends that it shares a machine with.
//!
//! One node serves hundreds of them, and each commit waits for several nodes in turn. Were it to
//! get only one backend's share of the processors, a crowd of forks could starve a primary.

use std::fs;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use silt_base::scheduling::{ProcessClass, Slice, set_session_niceness};
use silt_wire::Role;

const THREAD_ADVANTAGE: i32 = 5;
const SESSION_NICENESS: i32 = -15;

/// Does only part of this without the privilege to.
pub fn raise(role: Role) {
    // Lanes, and the other threads of a commit's path, ask for short slices themselves.
    let slice = if role == Role::Acceptor { Slice::Short } else { Slice::Long };
    let Ok(niceness) = getpriority_process(None) else { return };
    for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let thread = thread.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
        let _ = setpriority_process(thread, niceness - THREAD_ADVANTAGE);
        slice.give_to(thread);
    }
    // No commit waits for a page server, whose work is mostly for forks.
    let me = std::process::id();
    if role != Role::PageServer
        && ProcessClass::of(me).is_some_and(|class| class.session_leader == me)
    {
        set_session_niceness(me, SESSION_NICENESS);
    }
}
