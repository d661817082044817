//! A lighter confinement, for a trusted program such as `pg_dump` that reads the replies of a
//! Postgres that may be hostile. It keeps the network.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use landlock::{
    ABI, Access, AccessFs, Ruleset, RulesetAttr, RulesetCreatedAttr, Scope, path_beneath_rules,
};
use rustix::process::{Resource, Rlimit, setrlimit};
use silt_base::{Error, Result};

use crate::launcher::{DEVICES, SYSTEM};

const SETTINGS: [&str; 2] = ["/etc/passwd", "/etc/ssl/openssl.cnf"];
const MEMORY_BYTES: u64 = 1 << 30;

/// Bounds the memory of `command`, which can then be spawned once. Where the kernel has Landlock, it
/// also reads only the system's programs and libraries and `installation`, and writes no file.
pub fn confine_client(command: &mut Command, installation: &Path) -> Result<()> {
    let abi = ABI::V6;
    let own = ["bin", "lib", "lib64", "share"].map(|name| installation.join(name));
    let readable = SYSTEM.iter().chain(&SETTINGS).map(Path::new).chain(own.iter().map(Path::new));
    let rules = || {
        Ruleset::default()
            .handle_access(AccessFs::from_all(abi))?
            .scope(Scope::from_all(abi))?
            .create()?
            .add_rules(path_beneath_rules(readable, AccessFs::from_read(abi)))?
            .add_rules(path_beneath_rules(DEVICES, AccessFs::ReadFile | AccessFs::WriteFile))
    };
    let mut rules = Some(rules().map_err(Error::unavailable)?);
    let confine = move || {
        setrlimit(
            Resource::Data,
            Rlimit { current: Some(MEMORY_BYTES), maximum: Some(MEMORY_BYTES) },
        )?;
        match rules.take().map(|rules| rules.restrict_self()) {
            Some(Ok(_)) => Ok(()),
            _ => Err(std::io::ErrorKind::PermissionDenied.into()),
        }
    };
    #[allow(unsafe_code)]
    // SAFETY: the rules were built before the fork, so the closure only makes system calls.
    unsafe {
        command.pre_exec(confine);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confined_client_cannot_read_the_host_s_files() {
        if crate::protection::landlock_version() == 0 {
            return eprintln!("SKIPPED: this kernel has no Landlock");
        }
        let secret = tempfile::NamedTempFile::new().unwrap();
        let can_read = |path: &Path| {
            let mut cat = Command::new("cat");
            confine_client(cat.arg(path), Path::new("/usr")).unwrap();
            cat.output().unwrap().status.success()
        };
        assert!(can_read(Path::new("/etc/passwd")) && !can_read(secret.path()));
    }
}
