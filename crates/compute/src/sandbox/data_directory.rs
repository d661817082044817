//! The directory that Postgres is started in.
//!
//! All that outlives a compute is a link into a mount. The rest, which Postgres would clear or
//! rebuild after a crash anyway, is local, and so costs no request to the host.
//!
//! Postgres is started before there is a branch for it. Until then the links lead to a blank
//! directory, with which it gets as far as its first look at the log, and waits for that mount.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, fchown, lchown, symlink};
use std::path::Path;

use silt_postgres::MAJOR_VERSION;
use silt_postgres::directory::TRANSIENT_DIRECTORIES;

/// The entries of a launcher's working directory.
pub const DATA: &str = "data";
pub const MOUNT: &str = "storage";
pub const LOG_MOUNT: &str = "log";
const BLANK: &str = "blank";
/// A link to the blank directory, and later to the mount.
const CURRENT: &str = "current";
const CURRENT_DRAFT: &str = "next";

pub const SOCKET: &str = ".s.PGSQL.5432";

/// Postgres reads the first when it starts. When it shuts down, it fills the second and renames it.
const STATISTICS: &str = "pg_stat/pgstat.stat";
const STATISTICS_DRAFT: &str = "pg_stat/pgstat.tmp";

const MOUNTED: &[&str] = &[
    "PG_VERSION",
    "base",
    "global",
    "pg_commit_ts",
    "pg_multixact",
    "pg_tblspc",
    "pg_twophase",
    "pg_xact",
    "standby.signal",
];

/// Only the host can reach the socket, and the gateway has checked the client's password.
const AUTHENTICATION: &str = "local all all trust\n";

pub fn create(configuration: &str, control_file: &[u8], user: Option<u32>) -> std::io::Result<()> {
    create_blank(control_file, user)?;
    let data = Path::new(DATA);
    for name in [""].into_iter().chain(TRANSIENT_DIRECTORIES) {
        DirBuilder::new().mode(0o700).create(data.join(name))?;
        lchown(data.join(name), user, user)?;
    }
    for name in MOUNTED {
        symlink(Path::new("..").join(CURRENT).join(name), data.join(name))?;
    }
    symlink(Path::new("..").join(LOG_MOUNT).join("pg_wal"), data.join("pg_wal"))?;
    let files = [
        ("postgresql.conf", configuration),
        ("pg_hba.conf", AUTHENTICATION),
        ("pg_ident.conf", ""),
    ];
    for (name, text) in files {
        fs::write(data.join(name), text)?;
        lchown(data.join(name), user, user)?;
    }
    Ok(())
}

fn create_blank(control_file: &[u8], user: Option<u32>) -> std::io::Result<()> {
    let blank = Path::new(BLANK);
    for name in ["", "base", "global", "pg_tblspc"] {
        fs::create_dir(blank.join(name))?;
    }
    fs::write(blank.join("PG_VERSION"), format!("{MAJOR_VERSION}\n"))?;
    fs::write(blank.join("global/pg_control"), control_file)?;
    lchown(blank.join("global/pg_control"), user, user)?;
    symlink(BLANK, CURRENT)?;
    symlink(MOUNT, CURRENT_DRAFT)
}

/// Turns the links in a launcher's `directory` to its mount, and tells Postgres where the log ends.
pub fn bind(directory: &Path, label: &str, user: u32) -> std::io::Result<()> {
    let mut file = File::create_new(directory.join(DATA).join("backup_label"))?;
    fchown(&file, Some(user), None)?;
    file.write_all(label.as_bytes())?;
    fs::rename(directory.join(CURRENT_DRAFT), directory.join(CURRENT))
}

/// Gives a Postgres that has yet to start the statistics of an `earlier` one. Returns the file that
/// will hold its own after a shutdown, and that stays readable when the directory is gone.
pub fn pass_statistics(data: &Path, earlier: Option<Vec<u8>>, user: u32) -> std::io::Result<File> {
    let create = |name| {
        let file = File::create_new(data.join(name))?;
        fchown(&file, Some(user), None).map(|()| file)
    };
    if let Some(bytes) = earlier {
        create(STATISTICS)?.write_all(&bytes)?;
    }
    create(STATISTICS_DRAFT)
}
