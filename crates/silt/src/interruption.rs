//! Lets a command clean up after itself when it is told to stop.

use silt_base::{Error, Result};
use tokio::signal::unix::{SignalKind, signal};

/// Turns Ctrl-C and a request to terminate into an error.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        outcome = work => return outcome,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    Err(Error::unavailable("interrupted"))
}
