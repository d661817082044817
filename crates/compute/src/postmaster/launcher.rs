//! Starts postmasters with the library preloaded, and removes what they leave.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use silt_base::{ComputeId, Context, Error, PostgresVersion, Result};
use silt_postgres::Binaries;
use silt_postgres::directory::PostmasterConfig;
use silt_preload_protocol::{
    ControlBlock, ENABLING_VARIABLE, EXTENSIONS_VARIABLE, Inherited, PAGE_BYTES, TABLES_BYTES,
};
use silt_sandbox::{Limits, Sandbox, Sandboxes, Spec, is_always_visible};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::{
    Endpoints, LogTail, MessageSocket, Postmaster, data_directory, imports, output, settings,
};
use crate::disk_work::on_disk;
use crate::options::Options;
use crate::termination::Termination;

/// The library that is preloaded into Postgres.
pub const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libsilt_preload.so"));
const COMPUTES_DIRECTORY: &str = "computes";
const SANDBOXES_DIRECTORY: &str = "sandboxes";
const SCRATCH_FILE: &str = "scratch";
/// Postgres and the gateway take a startup packet of 10,000 bytes.
const NEW_SESSION_BYTES_MAX: usize = 12 << 10;

/// A backend otherwise returns memory to the kernel after most statements, and faults it in again
/// for the next.
const MALLOC_TUNABLES: &str = "glibc.malloc.top_pad=1048576:\
    glibc.malloc.trim_threshold=16777216:glibc.malloc.mmap_threshold=16777216";

pub struct Launcher {
    /// Has a directory for each postmaster's scratch file.
    root: PathBuf,
    /// The server of each version that was installed when the host started.
    programs: BTreeMap<PostgresVersion, Program>,
    library: PathBuf,
    sandboxes: Sandboxes,
    options: Arc<Options>,
    /// One task for each postmaster of which anything is left.
    supervisors: TaskTracker,
}

struct Program {
    path: PathBuf,
    /// What it needs to see, besides the system's files.
    directories: Vec<PathBuf>,
}

fn sandbox_limits(options: &Options) -> Limits {
    // A database starts as a directory and two files of a page each. The rest is for prepared
    // transactions and Postgres's own.
    const FILES_PER_DATABASE: u64 = 4;
    const BYTES_PER_DATABASE: u64 = 16 << 10;
    let databases = u64::from(options.loaded_databases_max);
    let directory_bytes = databases * BYTES_PER_DATABASE;
    // A stop passes the scratch's limit by Postgres's buffers, of which SLRUs have their own.
    let scratch_bytes = options.scratch_limit + 2 * options.effective_shared_buffers();
    Limits {
        memory_bytes: options.compute_memory,
        shared_bytes: options.effective_shared_buffers(),
        file_bytes: scratch_bytes.max(directory_bytes),
        directory_bytes,
        directory_files: databases * FILES_PER_DATABASE,
        ..Limits::default()
    }
}

impl Launcher {
    /// Clears away what an earlier run of the host left in `directory`.
    pub async fn open(directory: &Path, options: Arc<Options>) -> Result<Self> {
        let mut programs = BTreeMap::new();
        for binaries in Binaries::installed()? {
            let postgres = binaries.path("postgres").canonicalize()?;
            imports::check(&fs::read(&postgres)?, LIBRARY).context(postgres.display())?;
            let mut directories = installation(&postgres);
            let mut others = binaries.reported_directories();
            others.retain(|it| {
                !is_always_visible(it) && !directories.iter().any(|seen| it.starts_with(seen))
            });
            directories.extend(others);
            programs.insert(binaries.version(), Program { path: postgres, directories });
        }
        let limits = sandbox_limits(&options);
        let mut sandboxes = Sandboxes::open(&directory.join(SANDBOXES_DIRECTORY), limits).await?;
        let library = sandboxes.provide(LIBRARY)?;
        try_library(&sandboxes, &library).await?;

        let root = directory.join(COMPUTES_DIRECTORY);
        remove(&root);
        DirBuilder::new().recursive(true).mode(0o700).create(&root).context(root.display())?;
        let (root, supervisors) = (root.canonicalize()?, TaskTracker::new());
        let mut launcher = Self { root, programs, library, sandboxes, options, supervisors };
        if launcher.options.given_settings().next().is_some() {
            launcher.keep_versions_that_start().await?;
        }
        Ok(launcher)
    }

    /// A setting or a library may suit only some versions. Controllers then send the host no
    /// branch of the others. Fails if the settings suit none.
    async fn keep_versions_that_start(&mut self) -> Result<()> {
        for version in self.versions() {
            let trial = PostmasterConfig::of_new_tenant(version);
            settings::check_given(&trial, &self.options)?;
            if let Err(error) = self.start(&trial).await {
                self.programs.remove(&version);
                let what = format!("PostgreSQL {version} does not take --postgres-setting");
                if self.programs.is_empty() {
                    return Err(Error::invalid(format_args!("{what}: {error}")));
                }
                tracing::error!(%error, "{what}, so this host does not offer that version");
            }
        }
        Ok(())
    }

    pub fn versions(&self) -> Vec<PostgresVersion> {
        self.programs.keys().copied().collect()
    }

    /// One line for an operator, gaps included.
    pub fn protection(&self) -> String {
        let shared = self.options.shared_directory.as_ref();
        let gap = shared.map(|path| format!("; every compute can write {}", path.display()));
        format!("{}{}", self.sandboxes.protection(), gap.unwrap_or_default())
    }

    /// Returns once Postgres waits for its branch.
    pub async fn start(
        &self,
        postmaster_config: &PostmasterConfig,
    ) -> Result<(Postmaster, Endpoints)> {
        let version = postmaster_config.version;
        let missing = || Error::unavailable(format_args!("this host has no PostgreSQL {version}"));
        let postgres = self.programs.get(&version).ok_or_else(missing)?;
        let (termination, ready) = (Termination::default(), CancellationToken::new());
        let directory = self.root.join(ComputeId::generate().to_string());
        let files = Removal { directory: directory.clone(), tasks: self.supervisors.clone() };
        let (scratch, files) = on_disk(move || (create_scratch(&files.directory), files)).await?;
        let scratch = Arc::new(scratch.context(directory.display())?);
        let (their_output, tenants_output) = pipe::pipe()?;
        let (control, endpoints, sessions, descriptors) =
            self.connect(&scratch, their_output.into_blocking_fd()?)?;
        control.postgres_major.store(version.major(), Relaxed);
        let spec = self.spec(postgres, postmaster_config, descriptors);
        let mut sandbox = self.sandboxes.spawn(spec).await?;
        let stderr = sandbox.take_stderr().ok_or_else(|| Error::internal("there is no stderr"))?;
        let sandbox = Arc::new(sandbox);
        let log = Arc::<LogTail>::default();
        let output = output::follow(stderr, tenants_output, log.clone(), ready.clone());
        let watch = supervise(sandbox.clone(), output, termination.clone(), files);
        self.supervisors.spawn(watch);

        let postmaster = Postmaster {
            version,
            termination,
            control,
            scratch,
            directory,
            log,
            sandbox,
            sessions,
            ready,
        };
        // Only the library asks for a channel, so this is its handshake too. A Postgres without it
        // finds no checkpoint, and ends.
        let waiting = postmaster.termination.guard(endpoints.channels.readable()).await;
        if !waiting.context("start Postgres")?? {
            return Err(postmaster.termination.ended().await).context("start Postgres");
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
        scratch: &File,
        tenants_output: OwnedFd,
    ) -> std::io::Result<(Arc<ControlBlock>, Endpoints, MessageSocket, Vec<OwnedFd>)> {
        let (control, their_control) = ControlBlock::create()?;
        control.preallocated_bytes.store(self.options.spare_memory, Relaxed);
        let buffers = self.options.effective_shared_buffers() / PAGE_BYTES as u64;
        control.shared_buffers.store(buffers as u32, Relaxed);
        control.scratch_patience.store(self.options.read_timeout.as_secs() as u32, Relaxed);
        let tables = memfd_create("tables", MemfdFlags::CLOEXEC)?;
        ftruncate(&tables, TABLES_BYTES)?;
        let (channels, their_channels) = MessageSocket::pair_for_descriptors(1)?;
        let (sessions, their_sessions) =
            MessageSocket::pair_for_descriptors(NEW_SESSION_BYTES_MAX)?;
        let (evictions, their_evictions) = MessageSocket::pair()?;
        let (wal, their_wal) = UnixStream::pair()?;
        let doorbell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let inherited = [
            (Inherited::Channels, their_channels),
            (Inherited::Sessions, their_sessions),
            (Inherited::Wal, their_wal.into()),
            (Inherited::Evictions, their_evictions),
            (Inherited::Scratch, scratch.try_clone()?.into()),
            (Inherited::Tables, tables),
            (Inherited::Control, their_control),
            (Inherited::TenantsOutput, tenants_output),
            (Inherited::Doorbell, doorbell.try_clone()?),
        ];
        assert!(inherited.iter().zip(3..).all(|((which, _), number)| *which as i32 == number));
        let descriptors = inherited.map(|(_, descriptor)| descriptor).into();
        Ok((
            Arc::new(control),
            Endpoints { channels, evictions, wal, doorbell },
            sessions,
            descriptors,
        ))
    }

    fn spec(
        &self,
        postgres: &Program,
        postmaster_config: &PostmasterConfig,
        descriptors: Vec<OwnedFd>,
    ) -> Spec {
        let arguments = ["-D".into(), ".".into()]
            .into_iter()
            .chain(settings::arguments(postmaster_config, &self.options));
        let environment = [
            ("PATH", "/usr/bin:/bin".into()),
            ("LD_PRELOAD", self.library.clone().into()),
            (ENABLING_VARIABLE, "1".into()),
            (EXTENSIONS_VARIABLE, self.options.trusted_extensions.join(",").into()),
            ("GLIBC_TUNABLES", MALLOC_TUNABLES.into()),
        ];
        Spec {
            program: postgres.path.clone(),
            arguments: arguments.map(Into::into).collect(),
            environment: environment.map(|(name, value)| (name.into(), value)).into(),
            read_only: postgres.directories.clone(),
            shared: self.options.shared_directory.clone(),
            entries: data_directory::blank(
                postmaster_config,
                settings::configuration(&self.options),
            ),
            descriptors,
        }
    }
}

/// The dynamic linker only complains of a library that it cannot preload, and goes on without it.
async fn try_library(sandboxes: &Sandboxes, library: &Path) -> Result<()> {
    let trial = Spec {
        program: "/bin/sh".into(),
        arguments: vec!["-c".into(), ":".into()],
        environment: vec![("LD_PRELOAD".into(), library.into())],
        ..Spec::default()
    };
    let (mut sandbox, mut complaint) = (sandboxes.spawn(trial).await?, String::new());
    if let Some(mut stderr) = sandbox.take_stderr() {
        stderr.read_to_string(&mut complaint).await?;
    }
    drop(sandbox);
    sandboxes.emptied().await;
    match complaint.lines().find(|line| line.contains(&*library.to_string_lossy())) {
        Some(line) => Err(Error::invalid(format_args!("no sandbox can load the library: {line}"))),
        None => Ok(()),
    }
}

/// The directories beside Postgres's `bin` that it needs. Their parent may be a home directory.
fn installation(postgres: &Path) -> Vec<PathBuf> {
    let bin = postgres.with_file_name("");
    let others = ["lib", "lib64", "share"].map(|name| bin.with_file_name(name));
    // A build that cannot be relocated looks for them where a link leads.
    let links = others.iter().filter(|path| path.is_symlink());
    let targets = Vec::from_iter(links.filter_map(|link| link.canonicalize().ok()));
    others.into_iter().chain(targets).filter(|path| path.is_dir()).chain([bin]).collect()
}

fn create_scratch(directory: &Path) -> std::io::Result<File> {
    fs::create_dir(directory)?;
    let path = directory.join(SCRATCH_FILE);
    File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
}

/// Ties Postgres's life to `termination`, both ways. Returns once no process or file is left.
async fn supervise(
    sandbox: Arc<Sandbox>,
    output: impl Future<Output = Option<String>>,
    termination: Termination,
    files: Removal,
) {
    if let Ok(cause) = termination.interrupt(output).await {
        let status = sandbox.cleared().await.map(|status| format!("Postgres ended with {status}"));
        let excess = sandbox.passed_limit().map(|it| format!("Postgres passed its limit on {it}"));
        termination.end(Error::unavailable(
            excess.or(cause).or(status).unwrap_or("Postgres was killed".into()),
        ));
    }
    sandbox.kill();
    sandbox.cleared().await;
    drop(files);
}

/// Has a directory removed in the background when it is dropped.
struct Removal {
    directory: PathBuf,
    tasks: TaskTracker,
}

impl Drop for Removal {
    fn drop(&mut self) {
        let directory = std::mem::take(&mut self.directory);
        self.tasks.spawn(on_disk(move || {
            // Frees the blocks here, rather than wherever the last descriptor is closed.
            let _ = File::create(directory.join(SCRATCH_FILE));
            remove(&directory);
        }));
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
