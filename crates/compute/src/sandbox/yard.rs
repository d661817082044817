//! Makes sandboxes, watches over their launchers, and clears away what they leave.

use std::fs::{self, DirBuilder};
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use silt_base::{ComputeId, Context, Error, Result};
use silt_postgres::Binaries;
use silt_postgres::directory::Blueprint;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::{Mutex, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::launcher::{self, Launched};
use super::output::{self, Stage};
use super::{Devices, Orders, Sandbox, enclosure, settings};
use crate::Options;
use crate::fate::Fate;

/// Each sandbox gets a directory of its own under `root`.
pub struct Yard {
    root: PathBuf,
    postgres: PathBuf,
    pub(super) options: Arc<Options>,
    /// One task for each sandbox that has not been cleared away.
    sandboxes: TaskTracker,
}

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
