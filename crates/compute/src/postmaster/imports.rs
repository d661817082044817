//! Refuses a Postgres that reaches files or clients through a call that the library does not know.
//!
//! Most such calls would fail by themselves. These would not: they would find a paged file absent
//! or a directory empty, or talk to a client without asking a quorum.

use std::collections::HashSet;

use object::Object;
use silt_base::{Error, Result};

#[rustfmt::skip]
const MUST_BE_INTERPOSED: &[&str] = &[
    "__fxstatat", "__fxstatat64", "__openat_2", "__recv_chk", "accept4", "creat", "euidaccess",
    "faccessat", "fdopendir", "fstatat", "fstatat64", "fts_open", "ftw", "getdents64", "glob",
    "nftw", "openat", "openat64", "readdir_r", "recvmsg", "renameat", "renameat2", "rewinddir",
    "scandir", "sendfile", "sendmsg", "statx", "unlinkat",
];

/// Both arguments are the contents of ELF files.
pub fn check(postgres: &[u8], library: &[u8]) -> Result<()> {
    let parse = |bytes| object::File::parse(bytes).map_err(Error::invalid);
    let exports = parse(library)?.exports().map_err(Error::invalid)?;
    let interposed: HashSet<&[u8]> = exports.iter().map(|symbol| symbol.name()).collect();
    let imports = parse(postgres)?.imports().map_err(Error::invalid)?;
    let is_missed = |name: &&&str| {
        imports.iter().any(|it| it.name() == name.as_bytes())
            && !interposed.contains(name.as_bytes())
    };
    match MUST_BE_INTERPOSED.iter().find(is_missed) {
        Some(name) => {
            Err(Error::invalid(format_args!("it calls {name}, which Silt does not follow")))
        }
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use silt_postgres::Binaries;

    use super::*;
    use crate::postmaster::launcher::LIBRARY;

    #[test]
    fn postgres_passes_and_a_program_that_walks_directories_its_own_way_does_not() {
        let check = |path| check(&std::fs::read(path).unwrap(), LIBRARY);
        for version in silt_base::PostgresVersion::ALL {
            assert_eq!(check(Binaries::find(version).unwrap().path("postgres")), Ok(()));
        }
        assert!(check("/usr/bin/find".into()).is_err());
    }
}
