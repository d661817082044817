//! Has Postgres replay the WAL of a source's copy.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;

use silt_base::{Error, Lsn, Result};

use super::staging::{self, RECOVERY_SIGNAL, STANDBY_SIGNAL, StagingDirectory};
use crate::directory::control::ControlFile;

/// These would have Postgres wait for more log, or follow links out of the copy.
const LEFT_BEHIND: [&str; 4] =
    [STANDBY_SIGNAL, RECOVERY_SIGNAL, "tablespace_map", "postmaster.pid"];
/// Postgres recovers, finds that it has no such database, and shuts down. So it reads no database's
/// catalogs, which may still be sparse files.
const NO_DATABASE: &str = "silt opens no database";
const TARGET_NOT_REACHED: &str = "recovery ended before configured recovery target was reached";
const REDO_DONE: &str = "redo done at ";

pub struct Recovered {
    /// The control file as the source had it.
    pub source: ControlFile,
    /// Where the last record that Postgres has read begins.
    pub last_record: Option<Lsn>,
}

/// Gives the copy our configuration, and leaves it shut down. A standby goes only as far as it had
/// `applied`, if that is known.
pub fn recover(staging: &StagingDirectory, applied: Option<Lsn>) -> Result<Recovered> {
    let data = staging.data();
    let was_to_follow = data.join(STANDBY_SIGNAL).try_exists()?;
    for name in LEFT_BEHIND {
        match fs::remove_file(data.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
    }
    let slots = data.join("pg_replslot");
    if slots.try_exists()? {
        fs::remove_dir_all(&slots)?;
    }
    fs::create_dir(slots)?;
    fs::set_permissions(&data, fs::Permissions::from_mode(0o700))?;

    let source = staging.configure()?;
    let is_standby = source.is_standby || was_to_follow;
    if is_standby {
        fs::File::create_new(data.join(RECOVERY_SIGNAL))?;
    }
    staging.binaries.account().take(&data)?;
    let last_record = match is_standby {
        true => promote(staging, applied)?,
        false if source.is_shut_down => None,
        false => replay(staging, &[])?,
    };
    Ok(Recovered { source, last_record })
}

/// Replays the WAL of a standby's copy, up to `end` if given, onto the latest timeline that it has.
///
/// Crash recovery would stay on the control file's timeline, and single-user mode has no standby
/// mode. So this is archive recovery from an empty archive, which falls back on `pg_wal`.
fn promote(staging: &StagingDirectory, end: Option<Lsn>) -> Result<Option<Lsn>> {
    let recover = |target: &str| {
        let target = format!("recovery_target_lsn={target}");
        let action = "recovery_target_action=promote";
        let settings = ["restore_command=exit 1", "hot_standby=off", action];
        replay(staging, &[&settings[..], &["recovery_target_inclusive=off", &target]].concat())
    };
    match recover(&end.map(|it| it.to_string()).unwrap_or_default()) {
        // All of its WAL lies before `end`.
        Err(error) if error.to_string().contains(TARGET_NOT_REACHED) => recover(""),
        outcome => outcome,
    }
}

fn replay(staging: &StagingDirectory, settings: &[&str]) -> Result<Option<Lsn>> {
    // Even our `restore_command` takes a shell.
    let needs_shell = !settings.is_empty();
    let output = staging.output_of_postgres(needs_shell, |postgres| {
        postgres.args(["--single", "-c", "lc_messages=C"]);
        postgres.args(settings.iter().flat_map(|setting| ["-c", setting]));
        postgres.arg("-D").arg(staging.data()).arg(NO_DATABASE)
    })?;
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    // It looks for the database only after the checkpoint that ends recovery.
    if output.status.code() != Some(1) || !log.contains(NO_DATABASE) {
        staging::printed_by("postgres", output)?;
    }
    let last = log.rsplit_once(REDO_DONE).and_then(|(_, rest)| rest.split_whitespace().next());
    last.map(|lsn| lsn.parse().map_err(Error::internal)).transpose()
}
