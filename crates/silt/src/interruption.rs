//! Lets a command or a node clean up after itself when it is told to stop.

use rustix::process::Signal;
use silt_base::{Error, Result};
use tokio::signal::unix::{self, SignalKind};

/// Ctrl-C and SIGTERM. Once they are listened for, they no longer end the process.
pub struct StopRequests {
    interrupt: unix::Signal,
    terminate: unix::Signal,
}

impl StopRequests {
    pub fn listen() -> Result<Self> {
        let interrupt = unix::signal(SignalKind::interrupt())?;
        Ok(Self { interrupt, terminate: unix::signal(SignalKind::terminate())? })
    }

    pub async fn next(&mut self) -> Signal {
        tokio::select! {
            _ = self.interrupt.recv() => Signal::INT,
            _ = self.terminate.recv() => Signal::TERM,
        }
    }

    /// Turns a request to stop into an error, also one that came before `work` began.
    pub async fn interrupt<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            outcome = work => outcome,
            _ = self.next() => Err(Error::unavailable("interrupted")),
        }
    }
}

/// Turns a request to stop into an error.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    StopRequests::listen()?.interrupt(work).await
}
