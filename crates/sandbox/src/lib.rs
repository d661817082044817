//! Runs a program that may be hostile, so that it reaches only its own files and the descriptors
//! that it is handed. `docs/internals/sandbox.md` says what each kind of machine enforces.
//!
//! The *host* is the process that uses this crate. It calls [`run_launcher_if_asked`] first, opens
//! one [`Sandboxes`], and spawns a [`Sandbox`] for each [`Spec`].

mod cgroup;
mod directory;
mod launcher;
mod priority;
mod processes;
mod protection;
mod protocol;
mod sandbox;
mod sandboxes;
mod watch;

pub use cgroup::{MemoryLimit, memory_limits};
pub use directory::Entry;
pub use launcher::filesystem::is_always_visible;
pub use launcher::run_launcher_if_asked;
pub use launcher::seccomp::install as filter_system_calls;
pub use priority::Priority;
pub use protection::{Isolation, Limits, Protection, User};
pub use sandbox::Sandbox;
pub use sandboxes::{Sandboxes, Spec};
