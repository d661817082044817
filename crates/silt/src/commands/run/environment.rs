//! What the command under `silt run` can see: its fork, and no way to anything else of Silt's.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use silt_api::{Driver, PostgresUrl};
use silt_base::{Error, Result};
use tempfile::NamedTempFile;

use super::trust::Trust;
use crate::commands::connect::aim;

/// The variables of libpq that hold the secrets of other servers, or the demands on them.
const FOR_OTHER_SERVERS: [&str; 6] =
    ["PGSERVICEFILE", "PGPASSFILE", "PGSSLCERT", "PGSSLKEY", "PGSSLMODE", "PGCHANNELBINDING"];

const NODE_AUTHORITIES: &str = "NODE_EXTRA_CA_CERTS";

/// Aims `command` at `url`, and leaves out every variable of Silt's own. Returns the files that it
/// will read, which last until they are dropped.
pub fn give_only_the_fork(
    command: &mut Command,
    url: &str,
    driver: Driver,
    trust: Option<Trust>,
) -> Result<Vec<NamedTempFile>> {
    let own = std::env::vars_os().map(|(name, _)| name);
    for name in own.filter(|name| name.as_encoded_bytes().starts_with(b"SILT_")) {
        command.env_remove(name);
    }
    for name in FOR_OTHER_SERVERS {
        command.env_remove(name);
    }
    let url = PostgresUrl::parse(url)?;
    let (mut for_node, mut for_others) = (None, None);
    if let Some(Trust { pem, covers_gateways }) = trust.filter(|_| url.uses_tls()) {
        // Node.js takes one such file, and itself goes on without one that it cannot read.
        let theirs = std::env::var_os(NODE_AUTHORITIES).and_then(|path| fs::read(path).ok());
        let both = public_file(&[pem.as_bytes(), &theirs.unwrap_or_default()].concat())?;
        command.env(NODE_AUTHORITIES, for_node.insert(both).path());
        if covers_gateways {
            command.env("PGSSLROOTCERT", for_others.insert(public_file(pem.as_bytes())?).path());
        }
    }
    let authority = for_others.as_ref().map(|file| file.path().to_string_lossy());
    command.env("DATABASE_URL", url.for_driver(driver, authority.as_deref()));
    aim(command, url, driver);
    Ok(for_node.into_iter().chain(for_others).collect())
}

/// Readable even by a command that changes user.
fn public_file(content: &[u8]) -> Result<NamedTempFile> {
    let file = tempfile::Builder::new().prefix("silt-authority-").suffix(".pem").tempfile()?;
    fs::write(&file, content)?;
    fs::set_permissions(&file, Permissions::from_mode(0o644))?;
    Ok(file)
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
