//! Where a launcher keeps its Postgres, and how it leaves nothing behind.
//!
//! Root gives each compute its own user id and its own namespaces for mounts, processes and shared
//! memory, which the kernel clears away. An ordinary user has none of that, so the mount is made by
//! `fusermount3` and the launcher does the clearing itself.

use std::ffi::{CStr, CString};
use std::fs::{self, OpenOptions};
use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_bind, mount_change, unmount,
};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{self, Pid, Signal, WaitOptions};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};
use silt_base::scheduling::Kin;
use silt_base::{Context, Error, Result};

use super::data_directory::{LOG_MOUNT, MOUNT};

/// In the order in which their devices are sent to the host.
pub const MOUNTS: [&str; 2] = [MOUNT, LOG_MOUNT];

/// A compute's user id is this plus its launcher's process id, so no two on a machine share one.
const FIRST_USER: u32 = 0x6000_0000;
/// Covered by a private file system, since Postgres may be barred from the host's directory.
const PRIVATE_PLACE: &str = "/run";
const PRIVATE_OPTIONS: &CStr = c"mode=755,size=2g";
const FUSERMOUNT: &str = "fusermount3";
const HARMLESS: MountFlags = MountFlags::NOSUID
    .union(MountFlags::NODEV)
    .union(MountFlags::NOEXEC)
    .union(MountFlags::NOATIME);

pub fn is_private() -> bool {
    process::geteuid().is_root()
}

/// Whom a launcher runs Postgres as, if not as the host.
pub fn user_of(launcher: u32) -> Option<u32> {
    is_private().then_some(FIRST_USER + launcher)
}

/// Dropping it ends every process in it and removes the mounts.
pub struct Enclosure {
    user: Option<u32>,
    postmaster: Option<Pid>,
}

impl Enclosure {
    /// Moves into a directory that holds the mounts, and sends their devices to `host`.
    pub fn enter(directory: &Path, host: &UnixStream, has_small_scratch: bool) -> Result<Self> {
        let user = user_of(std::process::id());
        if let Some(user) = user {
            enter_namespaces().context("create namespaces, which needs CAP_SYS_ADMIN")?;
            name_user(user).context("name the user")?;
            for place in MOUNTS {
                mount_directly(place, host).context("mount through /dev/fuse")?;
            }
        } else {
            std::env::set_current_dir(directory).context(directory.display())?;
            process::set_child_subreaper(Some(process::getpid())).map_err(std::io::Error::from)?;
            for place in MOUNTS {
                mount_with_helper(place, has_small_scratch).context(FUSERMOUNT)?;
            }
        }
        Ok(Self { user, postmaster: None })
    }

    /// Whom Postgres runs as, if not as the host.
    pub fn user(&self) -> Option<u32> {
        self.user
    }

    /// From now on this process may start threads, which cannot live in the postmaster's namespace.
    pub fn hold(&mut self, postmaster: &Child) -> std::io::Result<()> {
        self.postmaster = Some(Pid::from_child(postmaster));
        if self.user.is_some() {
            let own = fs::File::open("/proc/self/ns/pid")?;
            move_into_link_name_space(own.as_fd(), Some(LinkNameSpaceType::ProcessID))?;
        }
        Ok(())
    }
}

impl Drop for Enclosure {
    fn drop(&mut self) {
        if self.user.is_some() {
            // The postmaster is the first process of its namespace, so the rest die with it. The
            // forced unmount frees those that are waiting for the host.
            if let Some(postmaster) = self.postmaster.filter(|&pid| is_running_child(pid)) {
                let _ = process::kill_process(postmaster, Signal::KILL);
            }
            for place in MOUNTS {
                let _ = unmount(place, UnmountFlags::FORCE | UnmountFlags::DETACH);
            }
            while process::wait(WaitOptions::empty()).is_ok() {}
        } else {
            kill_descendants();
            self.postmaster.into_iter().for_each(remove_shared_memory);
            MOUNTS.map(Path::new).into_iter().for_each(unmount_with_helper);
        }
    }
}

fn is_running_child(pid: Pid) -> bool {
    matches!(process::waitpid(Some(pid), WaitOptions::NOHANG), Ok(None))
}

fn enter_namespaces() -> std::io::Result<()> {
    // Postgres must be able to pass through what is made here, whatever the host's own mask.
    process::umask(rustix::fs::Mode::from_raw_mode(0o022));
    #[allow(unsafe_code)]
    // SAFETY: the table of file descriptors stays shared.
    unsafe {
        unshare_unsafe(UnshareFlags::NEWNS | UnshareFlags::NEWPID | UnshareFlags::NEWIPC)?;
    }
    mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::DOWNSTREAM)?;
    mount("silt", PRIVATE_PLACE, "tmpfs", HARMLESS, PRIVATE_OPTIONS)?;
    std::env::set_current_dir(PRIVATE_PLACE)
}

/// Postgres's own client library, as `postgres_fdw` uses it, fails for a user who has no name.
fn name_user(user: u32) -> std::io::Result<()> {
    fs::write("passwd", format!("postgres:x:{user}:{user}::/nonexistent:/bin/false\n"))?;
    Ok(mount_bind("passwd", "/etc/passwd")?)
}

fn mount_directly(place: &str, host: &UnixStream) -> std::io::Result<()> {
    fs::create_dir(place)?;
    let device = OpenOptions::new().read(true).write(true).open("/dev/fuse")?;
    let descriptor = device.as_raw_fd();
    let options = format!("fd={descriptor},rootmode=40000,user_id=0,group_id=0,allow_other");
    mount("silt", place, "fuse.silt", HARMLESS, CString::new(options)?.as_c_str())?;

    let descriptors = [device.as_fd()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut message = SendAncillaryBuffer::new(&mut space);
    message.push(SendAncillaryMessage::ScmRights(&descriptors));
    sendmsg(host, &[IoSlice::new(&[0])], &mut message, SendFlags::empty())?;
    Ok(())
}

/// The helper sends the device to its standard input, which is ours, and so straight to the host.
///
/// An ordinary user cannot bound the kernel's backlog of writes. So if the scratch is small there is
/// none: each write waits for the host, which can then pace it.
fn mount_with_helper(place: &str, has_small_scratch: bool) -> Result<()> {
    let writes = if has_small_scratch { "sync" } else { "async" };
    fs::create_dir(place)?;
    let output = Command::new(FUSERMOUNT)
        .args(["-o", &format!("fsname=silt,subtype=silt,noexec,noatime,{writes}"), "--", place])
        .env("_FUSE_COMMFD", "0")
        .stdin(Stdio::inherit())
        .output()?;
    let complaint = || Error::internal(String::from_utf8_lossy(&output.stderr).trim());
    output.status.success().then_some(()).ok_or_else(complaint)
}

/// Does nothing if `path` is not mounted.
pub fn unmount_with_helper(path: &Path) {
    let _ = Command::new(FUSERMOUNT).arg("-uzq").arg(path).stdin(Stdio::null()).output();
}

/// Each backend has a session of its own, so no one signal reaches them all. But orphans become
/// our children, and a child's process id cannot be reused before we have waited for it.
fn kill_descendants() {
    loop {
        for child in children() {
            let _ = process::kill_process(child, Signal::KILL);
        }
        if process::wait(WaitOptions::empty()).is_err() {
            return;
        }
        while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
    }
}

fn children() -> impl Iterator<Item = Pid> {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    processes.filter_map(|entry| {
        let id: u32 = entry.file_name().to_str()?.parse().ok()?;
        let is_child = Kin::of(id)?.parent == std::process::id();
        Pid::from_raw(id.cast_signed()).filter(|_| is_child)
    })
}

/// A killed postmaster leaves a System V segment, of which a machine has only a few thousand.
fn remove_shared_memory(postmaster: Pid) {
    let segments = fs::read_to_string("/proc/sysvipc/shm").unwrap_or_default();
    let postmaster = postmaster.as_raw_nonzero().to_string();
    for line in segments.lines() {
        if let [_, id, _, _, creator, _, "0", ..] = line.split_whitespace().collect::<Vec<_>>()[..]
            && creator == postmaster
        {
            let _ = Command::new("ipcrm").args(["-m", id]).stdin(Stdio::null()).output();
        }
    }
}
