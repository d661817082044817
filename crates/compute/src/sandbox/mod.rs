//! One Postgres server with its mount, seen from the host.
//!
//! A sandbox knows of no branch. Its Postgres runs up to its first look at the log and waits
//! there until the host serves the mount, so sandboxes can be made ahead of need.

mod cgroup;
mod data_directory;
mod enclosure;
mod launcher;
mod memory;
mod orders;
mod output;
mod rank;
mod settings;
mod spares;

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::ErrorKind::ConnectionRefused;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use rustix::fs::OFlags;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use silt_base::{ComputeId, Context, Error, Result};
use silt_postgres::Binaries;
use silt_postgres::directory::Blueprint;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::{Mutex, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::data_directory::{DATA, SOCKET};
use self::launcher::Launched;
pub use self::launcher::run_launcher_if_asked;
pub use self::orders::{LAUNCHER_MARK, Order};
use self::output::Stage;
pub use self::rank::Rank;
pub use self::spares::Spares;
use crate::Options;
use crate::fate::Fate;

/// One request. Scans are led further by the host.
const READ_AHEAD_BYTES: u64 = 1 << 20;

/// Makes sandboxes, each with a directory of its own under `root`.
pub struct Yard {
    root: PathBuf,
    postgres: PathBuf,
    options: Arc<Options>,
    /// One task for each sandbox that has not been cleared away.
    sandboxes: TaskTracker,
}

/// Ends with its [`Fate`], and ends that when Postgres dies.
pub struct Sandbox {
    pub fate: Fate,
    pub directory: PathBuf,
    launcher: u32,
    launched: Launched,
    pub orders: Orders,
    stage: watch::Receiver<Stage>,
    cleared: CancellationToken,
}

/// The FUSE devices of a sandbox's mounts.
pub struct Devices {
    pub data: OwnedFd,
    pub log: OwnedFd,
}

/// The way to a sandbox's launcher, until the sandbox ends.
#[derive(Clone)]
pub struct Orders {
    socket: Arc<Mutex<Option<UnixStream>>>,
    pub fate: Fate,
}

/// The way to a postmaster's socket, whose own path is private or too long.
pub struct Socket(File);

impl Yard {
    /// Clears away what an earlier run of the host left in `root`.
    pub fn open(root: PathBuf, options: Arc<Options>) -> Result<Self> {
        let postgres = Binaries::find()?.path("postgres");
        DirBuilder::new().recursive(true).mode(0o700).create(&root).context(root.display())?;
        for left in fs::read_dir(&root)? {
            clear(&left?.path(), &options);
        }
        Ok(Self { root: root.canonicalize()?, postgres, options, sandboxes: TaskTracker::new() })
    }

    /// Returns once Postgres waits for its mounts to be served.
    pub async fn build(&self, blueprint: &Blueprint) -> Result<(Sandbox, Devices)> {
        let directory = self.root.join(ComputeId::generate().to_string());
        fs::create_dir(&directory).context(directory.display())?;
        let (mut socket, child) = self.spawn_launcher(&directory, blueprint).inspect_err(|_| {
            let _ = fs::remove_dir(&directory);
        })?;
        let launcher = child.id().ok_or_else(|| Error::internal("the launcher has no id"))?;
        let (fate, cleared) = (Fate::default(), CancellationToken::new());
        let (progress, stage) = watch::channel(Stage::Launched);
        let (watching, clearing) = (supervise(child, progress, fate.clone()), cleared.clone());
        let (place, options) = (directory.clone(), self.options.clone());
        self.sandboxes.spawn(async move {
            watching.await;
            let _ = tokio::task::spawn_blocking(move || clear(&place, &options)).await;
            clearing.cancel();
        });

        let Ok((devices, launched)) = greet(&mut socket).await else {
            drop(socket);
            return Err(fate.ended().await);
        };
        let orders = Orders { socket: Arc::new(Mutex::new(Some(socket))), fate: fate.clone() };
        tokio::spawn(hang_up_at_end(orders.socket.clone(), fate.clone()));
        let sandbox = Sandbox { fate, directory, launcher, launched, orders, stage, cleared };
        sandbox.reach(Stage::Waiting).await.context("start Postgres")?;
        Ok((sandbox, devices))
    }

    /// Waits until every sandbox, each of which must have been ended, is cleared away.
    pub async fn emptied(&self) {
        self.sandboxes.close();
        self.sandboxes.wait().await;
    }

    /// Nothing here makes the standard library fork, which would copy the host's page tables.
    fn spawn_launcher(
        &self,
        directory: &Path,
        blueprint: &Blueprint,
    ) -> Result<(UnixStream, Child)> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let group = control_group(directory, &self.options);
        let child = Command::new("/proc/self/exe")
            .arg0("silt")
            .arg(launcher::SUBCOMMAND)
            .args(self.options.has_small_scratch().then_some("--small-scratch"))
            .args(group.iter().flat_map(|group| ["--cgroup".as_ref(), group.as_os_str()]))
            .arg(directory)
            .arg(self.options.compute_memory.to_string())
            .arg(&self.postgres)
            .arg(settings::configuration(&self.options))
            .arg(hex::encode(&blueprint.control_file))
            .arg("--")
            .args(settings::arguments(blueprint))
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .context("start a launcher")?;
        Ok((UnixStream::from_std(ours)?, child))
    }
}

impl Sandbox {
    /// The postmaster's process id, as the host sees it.
    pub fn postmaster(&self) -> u32 {
        self.launched.postmaster
    }

    /// Whom Postgres runs as.
    pub fn user(&self) -> u32 {
        enclosure::user_of(self.launcher).unwrap_or_else(|| rustix::process::geteuid().as_raw())
    }

    /// Must come before the mount is served.
    pub fn rank(&self, is_fork: bool) -> Rank {
        Rank::give(self.postmaster(), is_fork)
    }

    /// Sizes the kernel's read-ahead and its backlog of writes, which only root may do. The
    /// mount's handshake resets them, so this comes after it. Returns whether the backlog is bound.
    pub fn tune(&self, unwritten_bytes_max: u64) -> bool {
        let device = PathBuf::from(format!("/sys/class/bdi/0:{}", self.launched.device));
        let _ = fs::write(device.join("read_ahead_kb"), (READ_AHEAD_BYTES >> 10).to_string());
        let present = fs::read_to_string(device.join("max_bytes")).ok();
        present.and_then(|bytes| bytes.trim().parse::<u64>().ok()).is_some_and(|present| {
            present <= unwritten_bytes_max
                || fs::write(device.join("max_bytes"), unwritten_bytes_max.to_string()).is_ok()
        })
    }

    /// Must come before the mount is served. The file is filled by an [`Order::ShutDown`].
    pub fn pass_statistics(&self, earlier: Option<Vec<u8>>) -> Option<File> {
        let data = PathBuf::from(format!("/proc/{}/cwd/{DATA}", self.launcher));
        let passed = data_directory::pass_statistics(&data, earlier, self.user());
        passed.inspect_err(|error| tracing::warn!(%error, "cannot pass on statistics")).ok()
    }

    /// Tells Postgres, by a backup `label`, where to find its checkpoint once the mount is served.
    pub fn bind(&self, label: &str) -> Result<()> {
        let directory = PathBuf::from(format!("/proc/{}/cwd", self.launcher));
        data_directory::bind(&directory, label, self.user()).context("give Postgres its branch")
    }

    async fn reach(&self, wanted: Stage) -> Result<()> {
        let mut stage = self.stage.clone();
        if self.fate.guard(stage.wait_for(|stage| *stage >= wanted)).await?.is_err() {
            return Err(self.fate.ended().await);
        }
        Ok(())
    }

    /// Waits until Postgres accepts connections.
    pub async fn ready(&self) -> Result<Socket> {
        self.reach(Stage::Ready).await?;
        let path = format!("/proc/{}/cwd/{DATA}/{SOCKET}", self.launcher);
        let flags = (OFlags::PATH | OFlags::NOFOLLOW).bits() as i32;
        let socket = OpenOptions::new().read(true).custom_flags(flags).open(path);
        Ok(Socket(socket.context("find Postgres's socket")?))
    }

    /// Waits until no process, mount or file of the sandbox is left.
    pub async fn cleared(&self) {
        self.cleared.cancelled().await;
    }
}

impl Orders {
    pub async fn give(&self, order: Order<'_>) {
        self.give_all([order]).await;
    }

    pub async fn give_all(&self, orders: impl IntoIterator<Item = Order<'_>>) {
        let lines: String = orders.into_iter().map(|order| order.encode()).collect();
        let send = async {
            if let Some(socket) = &mut *self.socket.lock().await {
                // A launcher that cannot be reached is gone, and the supervisor will say so.
                let _ = socket.write_all(lines.as_bytes()).await;
            }
        };
        let _ = self.fate.guard(send).await;
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.fate.end(Error::unavailable("it is no longer needed"));
    }
}

impl Socket {
    pub async fn connect(&self) -> Result<UnixStream> {
        let connected = UnixStream::connect(format!("/proc/self/fd/{}", self.0.as_raw_fd())).await;
        connected.map_err(|error| match error.kind() {
            ConnectionRefused => Error::not_found("Postgres no longer accepts connections"),
            _ => Error::busy(format_args!("cannot connect to Postgres: {error}: retry later")),
        })
    }
}

async fn greet(launcher: &mut UnixStream) -> std::io::Result<(Devices, Launched)> {
    let receive_device = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut messages = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC;
        recvmsg(&*launcher, &mut [IoSliceMut::new(&mut [0])], &mut messages, flags)?;
        let device = messages.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        device.ok_or(std::io::ErrorKind::UnexpectedEof.into())
    };
    let data = launcher.async_io(Interest::READABLE, receive_device).await?;
    let log = launcher.async_io(Interest::READABLE, receive_device).await?;
    let postmaster = launcher.read_u32().await?;
    Ok((Devices { data, log }, Launched { postmaster, device: launcher.read_u32().await? }))
}

/// Returns once the launcher and all of Postgres have ended.
async fn supervise(mut launcher: Child, stage: watch::Sender<Stage>, fate: Fate) {
    if let Some(output) = launcher.stderr.take() {
        fate.end(Error::unavailable(output::follow(output, stage).await));
    }
    let _ = launcher.wait().await;
}

/// A launcher whose host hangs up ends its Postgres.
async fn hang_up_at_end(orders: Arc<Mutex<Option<UnixStream>>>, fate: Fate) {
    fate.ended().await;
    orders.lock().await.take();
}

fn control_group(directory: &Path, options: &Options) -> Option<PathBuf> {
    Some(options.cgroup.as_ref()?.join(directory.file_name()?))
}

fn clear(directory: &Path, options: &Options) {
    // A mount point that cannot be removed is still mounted, because its launcher was killed.
    for mount in enclosure::MOUNTS.map(|place| directory.join(place)) {
        if fs::remove_dir(&mount).is_err_and(|error| error.kind() != std::io::ErrorKind::NotFound) {
            enclosure::unmount_with_helper(&mount);
        }
    }
    if let Some(group) = control_group(directory, options) {
        let _ = fs::remove_dir(group);
    }
    if let Err(error) = fs::remove_dir_all(directory)
        && error.kind() != std::io::ErrorKind::NotFound
    {
        tracing::warn!(%error, directory = %directory.display(), "cannot remove a compute's files");
    }
}
