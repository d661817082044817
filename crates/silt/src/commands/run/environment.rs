//! What the command under `silt run` can see: its fork, and no way to anything else of Silt's.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use silt_api::{Driver, PostgresUrl};
use silt_base::{Error, Result};
use silt_forwarder::Forwarder;
use tempfile::NamedTempFile;

use super::trust::Trust;
use crate::commands::connect::aim;

/// The variables of libpq that hold the secrets of other servers, or the demands on them.
const FOR_OTHER_SERVERS: [&str; 6] =
    ["PGSERVICEFILE", "PGPASSFILE", "PGSSLCERT", "PGSSLKEY", "PGSSLMODE", "PGCHANNELBINDING"];

const NODE_AUTHORITIES: &str = "NODE_EXTRA_CA_CERTS";
const LIBPQ_AUTHORITIES: &str = "PGSSLROOTCERT";

/// Aims `command` at the fork, through `forwarder` if there is one, and leaves out every variable of
/// Silt's own. Returns the files that it will read, which last until they are dropped.
pub fn give_only_the_fork(
    command: &mut Command,
    direct_url: &str,
    forwarder: Option<&Forwarder>,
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
    let direct = PostgresUrl::parse(direct_url)?;
    let url = forwarder.map_or(Ok(direct), |forwarder| PostgresUrl::parse(forwarder.url()))?;
    let trust = trust.filter(|_| direct.uses_tls());
    let (clusters, forwarders) =
        (trust.as_ref().map_or("", |it| &it.pem), forwarder.map_or("", Forwarder::authority));
    let theirs = |name| std::env::var_os(name).and_then(|path| fs::read(path).ok());
    let mut files = Vec::new();
    let mut give = |name, parts: [&[u8]; 3]| {
        let file = public_file(&parts.concat())?;
        command.env(name, file.path());
        let path = file.path().to_string_lossy().into_owned();
        files.push(file);
        Ok::<_, Error>(path)
    };
    if trust.is_some() || forwarder.is_some() {
        // Node.js takes one such file, and itself goes on without one that it cannot read.
        let theirs = theirs(NODE_AUTHORITIES).unwrap_or_default();
        give(NODE_AUTHORITIES, [clusters.as_bytes(), forwarders.as_bytes(), &theirs])?;
    }
    // libpq trusts only this file, for any server, so a forwarder is no reason to name one.
    let mut authority = None;
    if trust.as_ref().is_some_and(|it| it.covers_gateways) {
        authority = Some(give(LIBPQ_AUTHORITIES, [clusters, forwarders, ""].map(str::as_bytes))?);
    } else if let Some(theirs) = forwarder.and_then(|_| theirs(LIBPQ_AUTHORITIES)) {
        give(LIBPQ_AUTHORITIES, [forwarders.as_bytes(), &theirs, &[]])?;
    }
    command.env("DATABASE_URL", url.for_driver(driver, authority.as_deref()));
    command.env("DATABASE_URL_DIRECT", direct.for_driver(driver, authority.as_deref()));
    aim(command, url, driver);
    Ok(files)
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
