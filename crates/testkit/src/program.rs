//! Runs other programs.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use silt_postgres::{Binaries, version_under_test};
use tokio::process::Command;

/// How a program ended, and what it printed.
#[derive(Debug)]
pub struct Outcome {
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    /// The output of a program that must have succeeded.
    #[track_caller]
    pub fn success(self) -> String {
        assert_eq!(self.code, Some(0), "{}\n{}", self.stdout, self.stderr);
        self.stdout.trim_end().to_owned()
    }

    /// The complaint of a program that must have failed.
    #[track_caller]
    pub fn failure(self) -> String {
        assert_ne!(self.code, Some(0), "it should have failed:\n{}", self.stdout);
        self.stderr
    }
}

pub async fn run(command: &mut Command) -> Outcome {
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output.unwrap_or_else(|error| panic!("run {command:?}: {error}"));
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    Outcome {
        code: output.status.code(),
        stdout: text(&output.stdout),
        stderr: text(&output.stderr),
    }
}

/// One of Postgres's own programs, such as `pgbench` or `pg_amcheck`.
pub fn postgres_program(name: &str) -> Command {
    Command::new(postgres_binaries().path(name))
}

/// The installation of the version that `TEST_POSTGRES` names.
pub fn postgres_binaries() -> Binaries {
    Binaries::find(version_under_test()).unwrap()
}

#[track_caller]
pub fn send_signal(process: u32, signal: Signal) {
    assert!(try_send_signal(process, signal), "there is no process {process}");
}

/// Returns whether the process was still there.
pub fn try_send_signal(process: u32, signal: Signal) -> bool {
    Pid::from_raw(process.cast_signed()).is_some_and(|pid| kill_process(pid, signal).is_ok())
}
