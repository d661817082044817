//! What the command under `silt run` can see: its fork, and no way to anything else of Silt's.

use std::process::Command;

use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use silt_api::PostgresUrl;
use silt_base::{Error, Result};

/// The variables of libpq that would lead to another server, or that hold its secrets.
const OTHER_SERVERS: [&str; 8] = [
    "PGHOSTADDR",
    "PGSERVICE",
    "PGSERVICEFILE",
    "PGPASSFILE",
    "PGSSLCERT",
    "PGSSLKEY",
    "PGSSLMODE",
    "PGCHANNELBINDING",
];

/// Aims `command` at `url`, and leaves out every variable of Silt's own.
pub fn give_only_the_fork(command: &mut Command, url: &str) -> Result<()> {
    let own = std::env::vars_os().map(|(name, _)| name);
    for name in own.filter(|name| name.as_encoded_bytes().starts_with(b"SILT_")) {
        command.env_remove(name);
    }
    for name in OTHER_SERVERS {
        command.env_remove(name);
    }
    command.env("DATABASE_URL", url).envs(PostgresUrl::parse(url)?.variables());
    Ok(())
}

/// The command runs as the same user, and so could read this process's environment and memory
/// under `/proc`. Call this once the API's client has its own copy of the token.
pub fn hide_own_secrets() -> Result<()> {
    // Root can read the environment even of a process that is not dumpable.
    // SAFETY: `getenv` gives null or a writable C string, which keeps its length here. The commands
    // that call this run on one thread.
    #[allow(unsafe_code)]
    unsafe {
        let token = libc::getenv(c"SILT_TOKEN".as_ptr());
        if !token.is_null() {
            token.write_bytes(b'x', libc::strlen(token));
        }
    }
    set_dumpable_behavior(DumpableBehavior::NotDumpable).map_err(Error::internal)
}
