//! The versions of Postgres that this host can run. They may be installed and removed meanwhile.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use parking_lot::Mutex;
use silt_base::{Context, Error, MajorVersion, Result};
use silt_postgres::Binaries;

use super::imports;

/// What was found at the last look.
pub struct Installations {
    library: &'static [u8],
    found: Mutex<BTreeMap<MajorVersion, Installation>>,
}

#[derive(Clone)]
struct Installation {
    /// The server's program, and when it was written.
    program: (PathBuf, SystemTime),
    /// Whether the library covers all its calls.
    verdict: Result<()>,
}

impl Installations {
    /// Fails unless at least one version can run with `library` preloaded.
    pub fn find(library: &'static [u8]) -> Result<Self> {
        let installations = Self { library, found: Mutex::default() };
        installations.refresh()?;
        if installations.versions().is_empty() {
            installations.program(Binaries::newest()?.version().major)?;
        }
        Ok(installations)
    }

    /// Looks again. It blocks, and reads only programs that have changed.
    pub fn refresh(&self) -> Result<()> {
        let (before, mut now) = (self.found.lock().clone(), BTreeMap::new());
        for binaries in Binaries::installed()? {
            let (version, path) = (binaries.version(), binaries.path("postgres").canonicalize()?);
            let program = (path.clone(), path.metadata()?.modified()?);
            let known = before.get(&version.major).filter(|known| known.program == program);
            let verdict = match known {
                Some(known) => known.verdict.clone(),
                None => imports::check(&fs::read(&path)?, self.library)
                    .context(path.display())
                    .inspect(|()| tracing::info!(program = %path.display(), "found {version}"))
                    .inspect_err(|error| tracing::warn!(%error, "cannot run {version}")),
            };
            now.insert(version.major, Installation { program, verdict });
        }
        *self.found.lock() = now;
        Ok(())
    }

    /// Those that can run, ascending.
    pub fn versions(&self) -> Vec<MajorVersion> {
        let found = self.found.lock();
        found.iter().filter(|(_, it)| it.verdict.is_ok()).map(|(major, _)| *major).collect()
    }

    /// The path of `postgres`.
    pub fn program(&self, major: MajorVersion) -> Result<PathBuf> {
        let found = self.found.lock().get(&major).cloned().ok_or_else(|| {
            Error::unavailable(format_args!("this host has no PostgreSQL {major}"))
        })?;
        found.verdict.map(|()| found.program.0)
    }
}
