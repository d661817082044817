//! The one place at which a session waits for its fork's confirmation.
//!
//! Every write to a client passes here first. So no greeting, error, row or acknowledgement leaves a
//! fork that an old copy of the catalog could still undo, whoever confirms the term for it.

use std::sync::atomic::Ordering::Acquire;

use rustix::io::{Errno, Result};
use silt_preload_protocol::{ControlBlock, Request, SessionSlot};

use super::sending::HOST_CHECK_INTERVAL;
use crate::link::Link;

/// Fails if the session or the compute ends first.
pub fn pass(control: &ControlBlock, slot: &SessionSlot, link: &Link) -> Result<()> {
    while !control.fork_gate.wait(HOST_CHECK_INTERVAL) {
        // The handler of SIGQUIT may have interrupted a request to the host.
        if slot.is_cut_off() || control.is_stopping.load(Acquire) != 0 || link.is_in_use() {
            return Err(Errno::PIPE);
        }
        link.send(&Request::ConfirmTerm)?;
    }
    Ok(())
}
