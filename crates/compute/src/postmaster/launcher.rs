//! Starts postmasters with the library preloaded, and removes what they leave.

use std::fs::{self, DirBuilder, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use silt_base::{ComputeId, Context, Error, Result};
use silt_postgres::Version;
use silt_postgres::directory::Blueprint;
use silt_preload_protocol::{
    ControlBlock, ENABLING_VARIABLE, EXTENSIONS_VARIABLE, Inherited, PAGE_BYTES, TABLES_BYTES,
};
use silt_sandbox::{Isolation, Limits, Sandbox, Sandboxes, Spec};
use tokio::process::ChildStderr;
use tokio_util::task::TaskTracker;

use super::{
    Endpoints, Installations, MessageSocket, Postmaster, data_directory, output, settings,
};
use crate::branch_settings::{MAX_CONNECTIONS, MEMORY, SHARED_BUFFERS};
use crate::options::Options;
use crate::termination::Termination;

/// The library that is preloaded into Postgres.
pub const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libsilt_preload.so"));
const LIBRARY_NAME: &str = "libsilt_preload.so";
const COMPUTES_DIRECTORY: &str = "computes";
const SANDBOXES_DIRECTORY: &str = "sandboxes";
const SCRATCH_FILE: &str = "scratch";

/// A backend otherwise returns memory to the kernel after most statements, and faults it in again
/// for the next.
const MALLOC_TUNABLES: &str = "glibc.malloc.top_pad=1048576:\
    glibc.malloc.trim_threshold=16777216:glibc.malloc.mmap_threshold=16777216";

pub struct Launcher {
    /// Has a directory for each postmaster's scratch file.
    root: PathBuf,
    installations: Arc<Installations>,
    library: PathBuf,
    sandboxes: Sandboxes,
    /// Those of a branch that has no settings.
    limits: Limits,
    options: Arc<Options>,
    /// One task for each postmaster of which anything is left.
    supervisors: TaskTracker,
}

impl Launcher {
    /// Clears away what an earlier run of the host left in `directory`.
    pub async fn open(
        directory: &Path,
        installations: Arc<Installations>,
        options: Arc<Options>,
    ) -> Result<Self> {
        let usual = Limits::default();
        let file_bytes = options.scratch_limit.max(usual.directory_bytes);
        let limits = Limits { memory_bytes: options.compute_memory, file_bytes, ..usual };
        let mut sandboxes = Sandboxes::open(&directory.join(SANDBOXES_DIRECTORY), limits).await?;
        let library = sandboxes.provide(LIBRARY_NAME, LIBRARY)?;

        let root = directory.join(COMPUTES_DIRECTORY);
        remove(&root);
        DirBuilder::new().recursive(true).mode(0o700).create(&root).context(root.display())?;
        let (root, supervisors) = (root.canonicalize()?, TaskTracker::new());
        Ok(Self { root, installations, library, sandboxes, limits, options, supervisors })
    }

    /// One line for an operator, gaps included.
    pub fn protection(&self) -> String {
        let shared = self.options.shared_directory.as_ref();
        let gap = shared.map(|path| format!("; every compute can write {}", path.display()));
        format!("{}{}", self.sandboxes.protection(), gap.unwrap_or_default())
    }

    /// Whether a shell in a sandbox would be kept from the host's files.
    pub fn hides_files(&self) -> bool {
        self.sandboxes.protection().isolation != Isolation::SeccompOnly
    }

    /// Starts a Postgres as far as a spare goes, and ends it. That finds bad settings, missing
    /// libraries and too little memory before the host takes any work.
    ///
    /// One version that starts is enough, so that a broken one does not take the others' tenants down.
    pub async fn check(&self) -> Result<()> {
        let mut outcome = Ok(());
        for major in self.installations.versions() {
            match self.start(&Blueprint::for_trial(Version::of(major)?)).await {
                Ok((postmaster, _endpoints)) => {
                    postmaster.termination.end(Error::unavailable("its trial is over"));
                    postmaster.cleared().await;
                    return Ok(());
                }
                Err(error) => outcome = Err(error),
            }
        }
        outcome.context("no compute can start here")
    }

    /// Returns once Postgres waits for its branch.
    pub async fn start(&self, blueprint: &Blueprint) -> Result<(Postmaster, Endpoints)> {
        let postgres = self.installations.program(blueprint.version.major)?;
        let (termination, output) = (Termination::default(), Arc::<output::Readers>::default());
        let directory = self.root.join(ComputeId::generate().to_string());
        let files = Removal(directory.clone());
        let scratch = Arc::new(create_scratch(&directory).context(directory.display())?);
        let (control, endpoints, sessions, descriptors) = self.connect(blueprint, &scratch)?;
        let mut sandbox = self.sandboxes.spawn(self.spec(postgres, blueprint, descriptors)).await?;
        let stderr = sandbox.take_stderr().ok_or_else(|| Error::internal("there is no stderr"))?;
        let sandbox = Arc::new(sandbox);
        let watch = supervise(sandbox.clone(), stderr, output.clone(), termination.clone(), files);
        self.supervisors.spawn(watch);

        let postmaster =
            Postmaster { termination, control, scratch, directory, sandbox, sessions, output };
        // Only the library asks for a channel, so this is its handshake too. A Postgres without it
        // finds no checkpoint, and ends.
        let waiting = postmaster.termination.guard(endpoints.channels.has_message()).await;
        if !waiting.context("start Postgres")? {
            return Err(postmaster.termination.ended().await.context("start Postgres"));
        }
        Ok((postmaster, endpoints))
    }

    /// Waits until every postmaster has been dropped, and nothing is left of it.
    pub async fn emptied(&self) {
        self.supervisors.close();
        self.supervisors.wait().await;
        self.sandboxes.emptied().await;
    }

    /// Makes all that the host shares with the library. The descriptors are the library's side.
    fn connect(
        &self,
        blueprint: &Blueprint,
        scratch: &File,
    ) -> std::io::Result<(Arc<ControlBlock>, Endpoints, MessageSocket, Vec<OwnedFd>)> {
        let (control, their_control) = ControlBlock::create()?;
        control.preallocated_bytes.store(self.options.spare_memory, Relaxed);
        let buffers = self.options.effective_shared_buffers() / PAGE_BYTES as u64;
        let buffers = settings::number(blueprint, SHARED_BUFFERS).unwrap_or(buffers);
        control.shared_buffers.store(buffers as u32, Relaxed);
        control.scratch_patience.store(self.options.read_timeout.as_secs() as u32, Relaxed);
        let tables = memfd_create("tables", MemfdFlags::CLOEXEC)?;
        ftruncate(&tables, TABLES_BYTES)?;
        let (channels, their_channels) = MessageSocket::pair()?;
        let (sessions, their_sessions) = MessageSocket::pair()?;
        let (evictions, their_evictions) = MessageSocket::pair()?;
        let (wal, their_wal) = UnixStream::pair()?;
        let inherited = [
            (Inherited::Channels, their_channels),
            (Inherited::Sessions, their_sessions),
            (Inherited::Wal, their_wal.into()),
            (Inherited::Evictions, their_evictions),
            (Inherited::Scratch, scratch.try_clone()?.into()),
            (Inherited::Tables, tables),
            (Inherited::Control, their_control),
        ];
        assert!(inherited.iter().zip(3..).all(|((which, _), number)| *which as i32 == number));
        let descriptors = inherited.map(|(_, descriptor)| descriptor).into();
        Ok((Arc::new(control), Endpoints { channels, evictions, wal }, sessions, descriptors))
    }

    fn spec(&self, postgres: PathBuf, blueprint: &Blueprint, descriptors: Vec<OwnedFd>) -> Spec {
        let arguments = ["-D".into(), ".".into()].into_iter().chain(settings::arguments(blueprint));
        let environment = [
            ("PATH", "/usr/bin:/bin".into()),
            ("LD_PRELOAD", self.library.clone().into()),
            (ENABLING_VARIABLE, "1".into()),
            (EXTENSIONS_VARIABLE, self.options.extensions.join(",").into()),
            ("GLIBC_TUNABLES", MALLOC_TUNABLES.into()),
        ];
        let libpq = postgres.parent().and_then(silt_postgres::own_libpq);
        let environment =
            environment.into_iter().chain(libpq.map(|lib| ("LD_LIBRARY_PATH", lib.into())));
        let limits = Limits {
            memory_bytes: settings::number(blueprint, MEMORY).unwrap_or(self.limits.memory_bytes),
            processes: self.limits.processes
                + settings::number(blueprint, MAX_CONNECTIONS).unwrap_or(0),
            ..self.limits
        };
        Spec {
            limits: Some(limits),
            arguments: arguments.map(Into::into).collect(),
            environment: environment.map(|(name, value)| (name.into(), value)).collect(),
            read_only: installation(&postgres),
            program: postgres,
            shared: self.options.shared_directory.clone(),
            entries: data_directory::blank(blueprint, settings::configuration(&self.options)),
            descriptors,
        }
    }
}

/// The directories beside Postgres's `bin` that it needs. Their parent may be a home directory.
fn installation(postgres: &Path) -> Vec<PathBuf> {
    let bin = postgres.with_file_name("");
    let others = ["lib", "lib64", "share"].map(|name| bin.with_file_name(name));
    others.into_iter().filter(|path| path.is_dir()).chain([bin]).collect()
}

fn create_scratch(directory: &Path) -> std::io::Result<File> {
    fs::create_dir(directory)?;
    let path = directory.join(SCRATCH_FILE);
    File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
}

/// Ties Postgres's life to `termination`, both ways. Returns once no process or file is left.
async fn supervise(
    sandbox: Arc<Sandbox>,
    stderr: ChildStderr,
    readers: Arc<output::Readers>,
    termination: Termination,
    files: Removal,
) {
    if let Ok(cause) = termination.interrupt(output::follow(stderr, readers)).await {
        let status = sandbox.cleared().await.map(|status| format!("Postgres ended with {status}"));
        termination
            .end(Error::unavailable(cause.or(status).unwrap_or("Postgres was killed".into())));
    }
    sandbox.kill();
    sandbox.cleared().await;
    let _ = tokio::task::spawn_blocking(move || drop(files)).await;
}

/// Removes a directory when it is dropped.
struct Removal(PathBuf);

impl Drop for Removal {
    fn drop(&mut self) {
        // Frees the blocks here, rather than wherever the last descriptor is closed.
        let _ = File::create(self.0.join(SCRATCH_FILE));
        remove(&self.0);
    }
}

fn remove(directory: &Path) {
    if let Err(error) = fs::remove_dir_all(directory)
        && error.kind() != std::io::ErrorKind::NotFound
    {
        tracing::warn!(%error, directory = %directory.display(), "cannot remove a compute's files");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_postgres_in_a_home_directory_does_not_expose_it() {
        let home = tempfile::tempdir().unwrap();
        let [bin, lib, secrets] = ["bin", "lib", ".silt"].map(|name| home.path().join(name));
        [&bin, &lib, &secrets].map(fs::create_dir).into_iter().for_each(|made| made.unwrap());
        assert_eq!(installation(&bin.join("postgres")), [lib, bin]);
    }
}
