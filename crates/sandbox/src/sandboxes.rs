//! Finds out what the machine allows, starts launchers, and removes what they leave.

use std::ffi::{CString, OsString};
use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Arc, OnceLock};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use serde::de::DeserializeOwned;
use silt_base::{Context, Error, Result};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::process::{Child, Command};
use tokio_util::task::TaskTracker;

use crate::cgroup::Groups;
use crate::directory::{Entry, WorkingDirectory, remove_tree};
use crate::priority::OomScore;
use crate::protection::{Isolation, Limits, Protection, User};
use crate::protocol::{self, Message, Plan, Report};
use crate::sandbox::{Lifetime, Owner, Sandbox};
use crate::watch::Watch;

/// Without either, a tenant with a shell could read and write all that the host's user can.
const NO_ISOLATION: &str = "neither namespaces nor Landlock can hide this machine's files from a \
    compute. Run the host as root outside a container, or allow user namespaces, or use Linux 5.13 \
    or later with `landlock` in the kernel's `lsm=` and its calls allowed by any seccomp profile. \
    The last attempt failed";

/// What to run in a sandbox. Its standard input and output are `/dev/null`.
#[derive(Debug, Default)]
pub struct Spec {
    /// An absolute path, among the system's programs or under one of `read_only`.
    pub program: PathBuf,
    /// Those after the program's name.
    pub arguments: Vec<OsString>,
    /// Nothing is inherited from the host.
    pub environment: Vec<(OsString, OsString)>,
    /// Absolute paths to see beside the system's programs, libraries, locales and time zones.
    pub read_only: Vec<PathBuf>,
    /// A directory that it may also write, which makes it a hole in the sandbox.
    pub shared: Option<PathBuf>,
    /// The initial content of the working directory.
    pub entries: Vec<Entry>,
    /// Inherited as 3, 4, 5 and so on. Never pass a directory, or a memfd that must stay
    /// unchanged and is not sealed.
    pub descriptors: Vec<OwnedFd>,
}

/// The sandboxes of one host.
pub struct Sandboxes {
    /// Holds a directory for each sandbox, named as its cgroups are.
    base: PathBuf,
    /// Sealed memory.
    provided: OwnedFd,
    limits: Limits,
    protection: Protection,
    host_groups: Groups,
    /// One task for each sandbox of which anything is left.
    tasks: TaskTracker,
}

impl Protection {
    /// What a host would get that started now, as this user and in this cgroup.
    pub async fn probe() -> Result<Self> {
        let root = std::env::temp_dir().join(format!("silt-probe-{}", random_name()));
        let sandboxes = Sandboxes::open(&root, Limits::default()).await;
        let protection = sandboxes.map(|sandboxes| sandboxes.protection.clone());
        remove_tree(&root);
        protection
    }
}

impl Sandboxes {
    /// Takes over `root`, removing all that is in it, and picks the strongest protection with
    /// which a trial sandbox starts. Fails if none does.
    pub async fn open(root: &Path, limits: Limits) -> Result<Self> {
        Self::open_at_most(root, limits, Isolation::Namespaces).await
    }

    /// Like [`Self::open`], as if the machine allowed nothing stronger than `strongest`.
    pub async fn open_at_most(root: &Path, limits: Limits, strongest: Isolation) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(root).context(root.display())?;
        let (root, host_groups) = (root.canonicalize()?, host_groups());
        let (private, prefix) = (root.join("sandboxes"), public_prefix(&root)?);
        let temporary = fs::read_dir(std::env::temp_dir()).into_iter().flatten().flatten();
        let earlier = temporary.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
        // Anyone may have planted a tree in /tmp, and could swap links into it as we walk.
        let is_ours = |base: &PathBuf| {
            let user = rustix::process::geteuid().as_raw();
            base.symlink_metadata().is_ok_and(|it| it.is_dir() && it.uid() == user)
        };
        for base in earlier.map(|it| it.path()).chain([private.clone()]).filter(is_ours) {
            for left in fs::read_dir(&base).into_iter().flatten().flatten() {
                host_groups.child(&left.file_name().to_string_lossy()).remove();
            }
            remove_tree(&base);
        }
        // Whoever could guess this name and take it would leave us only a weaker sandbox.
        let public = std::env::temp_dir().join(prefix + &random_name());
        let mut failure = Error::internal("no kind of sandbox was tried");
        for (isolation, user) in candidates().filter(|&(isolation, _)| isolation >= strongest) {
            let needs_public = isolation != Isolation::Namespaces && user != User::Host;
            let base = if needs_public { &public } else { &private };
            for host_groups in [host_groups.clone(), Groups::default()] {
                let protection =
                    Protection { isolation, user, controllers: host_groups.controllers() };
                match Self::try_out(base, limits, protection, host_groups).await {
                    Ok(sandboxes) => return Ok(sandboxes),
                    Err(error) => failure = error,
                }
                tracing::debug!(?isolation, ?user, %failure, "this kind of sandbox is not allowed");
            }
        }
        Err(failure.context(NO_ISOLATION))
    }

    async fn try_out(
        base: &Path,
        limits: Limits,
        protection: Protection,
        host_groups: Groups,
    ) -> Result<Self> {
        create_directory(base, 0o711)?;
        let tasks = TaskTracker::new();
        tasks.close();
        let (base, provided) = (base.into(), sealed(&[])?);
        let sandboxes = Self { base, provided, limits, protection, host_groups, tasks };
        let trial = Spec {
            program: "/bin/sh".into(),
            arguments: vec!["-c".into(), "test -w file".into()],
            entries: vec![Entry::File("file".into(), Vec::new())],
            ..Spec::default()
        };
        let status = async { Ok::<_, Error>(sandboxes.spawn(trial).await?.cleared().await) }.await;
        sandboxes.emptied().await;
        match status? {
            Some(status) if status.success() => Ok(sandboxes),
            status => {
                Err(Error::unavailable(format_args!("a trial sandbox ended with {status:?}")))
            }
        }
    }

    /// The protection that every sandbox gets.
    pub fn protection(&self) -> &Protection {
        &self.protection
    }

    /// Sets the one file that every later sandbox may read and map, and returns its path there.
    ///
    /// It is on no disk, which could damage it or forbid its execution.
    pub fn provide(&mut self, content: &[u8]) -> Result<PathBuf> {
        self.provided = sealed(content).context("keep a file in memory")?;
        Ok(match self.protection.isolation {
            Isolation::Namespaces => protocol::PROVIDED_PATH.into(),
            // Landlock has no rules for a memfd.
            _ => format!("/proc/self/fd/{}", protocol::PROVIDED_DESCRIPTOR).into(),
        })
    }

    /// Returns once the program has been executed.
    pub async fn spawn(&self, spec: Spec) -> Result<Sandbox> {
        let plan = self.plan(&spec)?;
        let (setup, their_setup) = protocol::socket_pair()?;
        let (lifeline, their_lifeline) = protocol::socket_pair()?;
        rustix::net::sockopt::set_socket_passcred(&setup, true).map_err(io::Error::from)?;
        // A duplicate would share its offset and flags with every other sandbox.
        let provided = fs::File::open(format!("/proc/self/fd/{}", self.provided.as_raw_fd()));
        let provided = OwnedFd::from(provided.context("open the provided file")?);
        let inherited = spec.descriptors.iter().chain([&provided]);
        let inherited = Vec::from_iter(inherited.map(AsFd::as_fd));
        protocol::send(&setup, &plan, &inherited).context("describe a sandbox")?;
        let (setup, lifeline) = (register(setup)?, register(lifeline)?);

        // Nothing here makes the standard library fork, which would copy the host's page tables.
        let mut launcher = Command::new("/proc/self/exe")
            .arg0("silt")
            .arg(protocol::SUBCOMMAND)
            .env_clear()
            .stdin(their_setup)
            .stdout(their_lifeline)
            .stderr(std::process::Stdio::piped())
            .spawn()
            .context("start a launcher")?;
        let (stderr, user) =
            (launcher.stderr.take(), launcher.id().and_then(|id| plan.user.id(id)));
        let (status, excess, cleared, dropped) = Default::default();
        let owner = Owner(Arc::new(Lifetime { lifeline, status, excess, cleared, dropped }));
        let groups = plan.groups.clone();
        self.tasks.spawn(supervise(launcher, owner.0.clone(), plan.groups, plan.directory));

        let vanished = || Error::unavailable("a sandbox ended while it was being set up");
        let ready = receive::<Report>(&setup).await?.ok_or_else(vanished)?;
        ready.body.map_err(Error::unavailable)?;
        let [pidfd, descriptor] = ready.descriptors.try_into().map_err(|_| vanished())?;
        let main = ready.sender.ok_or_else(vanished)?;
        let is_in_memory = matches!(self.protection.isolation, Isolation::Namespaces);
        let directory = Arc::new(WorkingDirectory { descriptor, owner: user, is_in_memory });
        let oom_score = OomScore::default();
        let sandbox = Sandbox { main, pidfd, directory, groups, stderr, owner, oom_score };
        // Inherited from the start, so that no process of a fork ever outranks a primary.
        sandbox.oom_score.give_to(main);
        sandbox.add(&spec.entries)?;
        protocol::send(&setup, &(), &[])?;
        if let Some(failure) = receive::<Report>(&setup).await? {
            failure.body.map_err(Error::unavailable)?;
        }
        let (directory, protection) = (sandbox.directory.clone(), self.protection.clone());
        let watch = Watch { main, directory, limits: self.limits, protection };
        self.tasks.spawn(kill_on_excess(watch, sandbox.owner.0.clone()));
        Ok(sandbox)
    }

    /// Waits until every [`Sandbox`] has been dropped, and nothing is left of it.
    pub async fn emptied(&self) {
        self.tasks.wait().await;
    }

    fn plan(&self, spec: &Spec) -> Result<Plan> {
        if let Some(path) = spec.read_only.iter().chain([&spec.program]).find(|it| it.is_relative())
        {
            return Err(Error::invalid(format_args!("{} is not absolute", path.display())));
        }
        let c_string = |text: OsString| CString::new(text.into_vec()).map_err(Error::invalid);
        let arguments = [spec.program.clone().into()].into_iter().chain(spec.arguments.clone());
        // Without /proc, this is how the dynamic linker expands `$ORIGIN` for the program.
        let origin =
            ("LD_ORIGIN_PATH".into(), spec.program.parent().unwrap_or(&spec.program).into());
        let variables = spec.environment.iter().cloned().chain([origin]);
        let environment = variables.map(|(name, value)| [name, value].join("=".as_ref()));
        let name = random_name();
        Ok(Plan {
            isolation: self.protection.isolation,
            user: self.protection.user,
            limits: self.limits,
            groups: self.host_groups.child(&name),
            directory: self.base.join(&name),
            read_only: spec.read_only.clone(),
            shared: spec.shared.clone(),
            arguments: arguments.map(c_string).collect::<Result<_>>()?,
            environment: environment.map(c_string).collect::<Result<_>>()?,
        })
    }
}

impl Drop for Sandboxes {
    fn drop(&mut self) {
        if self.tasks.is_empty() {
            remove_tree(&self.base);
        }
    }
}

/// Found once, since under cgroup v2 the search moves the host into a child group.
fn host_groups() -> &'static Groups {
    static GROUPS: OnceLock<Groups> = OnceLock::new();
    GROUPS.get_or_init(Groups::of_host)
}

/// From the strongest to the weakest. Root comes last as a user, since it owns system files.
fn candidates() -> impl Iterator<Item = (Isolation, User)> {
    let isolations = [Isolation::Namespaces, Isolation::Landlock];
    let is_root = rustix::process::geteuid().is_root();
    let switched = isolations.into_iter().flat_map(|it| [(it, User::Unique), (it, User::Nobody)]);
    switched.filter(move |_| is_root).chain(isolations.map(|it| (it, User::Host)))
}

/// Another user cannot reach the host's own directory, unless a mount namespace moves it.
/// So its sandboxes are in the temporary directory, under a name that begins with this.
fn public_prefix(root: &Path) -> Result<String> {
    let root = root.metadata()?;
    Ok(format!("silt-sandboxes-{}-{}-", root.dev(), root.ino()))
}

/// Fails if `path` exists, and ignores the umask.
fn create_directory(path: &Path, mode: u32) -> Result<()> {
    DirBuilder::new().mode(mode).create(path).context(path.display())?;
    Ok(fs::set_permissions(path, Permissions::from_mode(mode))?)
}

/// A file in memory that nobody can change.
fn sealed(content: &[u8]) -> io::Result<OwnedFd> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut file = fs::File::from(memfd_create("provided", flags)?);
    io::Write::write_all(&mut file, content)?;
    let seals = SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
    fcntl_add_seals(&file, seals)?;
    Ok(file.into())
}

fn random_name() -> String {
    format!("{:016x}", rand::random::<u64>())
}

fn register(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    rustix::io::ioctl_fionbio(&descriptor, true)?;
    #[allow(unsafe_code)]
    // SAFETY: an `OwnedFd` keeps its one descriptor open, and nothing takes it out of the `AsyncFd`.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}

async fn receive<T: DeserializeOwned>(socket: &AsyncFd<OwnedFd>) -> io::Result<Option<Message<T>>> {
    socket.async_io(Interest::READABLE, |socket| protocol::receive(socket)).await
}

async fn kill_on_excess(watch: Watch, lifetime: Arc<Lifetime>) {
    if let Some(excess) = lifetime.cleared.run_until_cancelled(watch.until_excess()).await {
        lifetime.excess.get_or_init(|| excess);
        lifetime.kill();
    }
}

/// The lifeline closes when the launcher and init have both ended.
async fn supervise(mut launcher: Child, lifetime: Arc<Lifetime>, groups: Groups, files: PathBuf) {
    let first = receive::<()>(&lifetime.lifeline).await.ok().flatten();
    let init = first.and_then(|mut it| register(it.descriptors.pop()?).ok());
    while let Ok(Some(status)) = receive(&lifetime.lifeline).await {
        let _ = lifetime.status.set(ExitStatus::from_raw(status.body));
    }
    let _ = launcher.wait().await;
    // If the launcher was killed, init's PID namespace may still be dying. Its pidfd tells when.
    if let Some(init) = init {
        let _ = init.readable().await;
    }
    lifetime.cleared.cancel();
    lifetime.dropped.cancelled().await;
    let remove = move || {
        groups.remove();
        remove_tree(&files);
    };
    let _ = tokio::task::spawn_blocking(remove).await;
}
