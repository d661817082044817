//! The directory that Postgres is started in.
//!
//! All that outlives a compute is a link into the mount. The rest, which Postgres would clear or
//! rebuild after a crash anyway, is local, and so costs no request to the host.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, fchown, lchown, symlink};
use std::path::Path;

use silt_postgres::directory::TRANSIENT_DIRECTORIES;

/// The two entries of a launcher's working directory.
pub const DATA: &str = "data";
pub const MOUNT: &str = "storage";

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
    "pg_wal",
    "pg_xact",
    "standby.signal",
];

/// Only the host can reach the socket, and the gateway has checked the client's password.
const AUTHENTICATION: &str = "local all all trust\n";

pub fn create(configuration: &str, user: Option<u32>) -> std::io::Result<()> {
    let data = Path::new(DATA);
    for name in [""].into_iter().chain(TRANSIENT_DIRECTORIES) {
        DirBuilder::new().mode(0o700).create(data.join(name))?;
        lchown(data.join(name), user, user)?;
    }
    for name in MOUNTED {
        symlink(Path::new("..").join(MOUNT).join(name), data.join(name))?;
    }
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
