//! The files that a sandbox sees: a root of its own made of bind mounts, or Landlock rules that
//! allow the same paths. Neither includes `/proc`, through which descriptors could be reopened.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use landlock::{
    ABI, Access, AccessFs, AccessNet, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetStatus,
    Scope, path_beneath_rules,
};
use rustix::mount::{self, MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::thread::UnshareFlags;
use silt_base::{Context, Error, Result};

use super::system;
use crate::protection::Isolation;
use crate::protocol::{PROVIDED_PATH, Plan};

/// Programs, libraries, locales and time zones. Those that a machine lacks are skipped.
const SYSTEM: [&str; 12] = [
    "/bin",
    "/lib",
    "/lib64",
    "/usr/bin",
    "/usr/lib",
    "/usr/lib64",
    "/usr/libexec",
    "/usr/local/lib",
    "/usr/share",
    "/etc/alternatives",
    "/etc/ld.so.cache",
    "/etc/localtime",
];
const DEVICES: [&str; 4] = ["/dev/null", "/dev/zero", "/dev/random", "/dev/urandom"];
const WORKING_MOUNT: &str = "/pgdata";

/// Whether `path` is among the system's files, which every sandbox sees.
pub fn is_always_visible(path: &Path) -> bool {
    SYSTEM.iter().any(|it| path.starts_with(it))
}

/// Moves into the working directory, which with namespaces is in a new root.
pub fn enter(plan: &Plan, user: Option<u32>, provided: &File) -> Result<()> {
    if plan.isolation == Isolation::Namespaces {
        return enter_new_root(plan, user, provided);
    }
    std::env::set_current_dir(&plan.directory)?;
    Ok(user.map_or(Ok(()), |id| std::os::unix::fs::chown(".", Some(id), Some(id)))?)
}

fn enter_new_root(plan: &Plan, user: Option<u32>, provided: &File) -> Result<()> {
    system::unshare(UnshareFlags::NEWNS | UnshareFlags::NEWIPC).context("create namespaces")?;
    let private = MountPropagationFlags::REC | MountPropagationFlags::PRIVATE;
    mount::mount_change("/", private).map_err(io::Error::from)?;
    mount_tmpfs(&plan.directory, "mode=755".into())?;
    std::env::set_current_dir(&plan.directory)?;

    for path in SYSTEM.iter().chain(&DEVICES).map(Path::new).filter(|path| path.exists()) {
        // Where /bin and /lib are links into /usr, a link is cheaper than a mount.
        match fs::read_link(path) {
            Ok(target) if target.starts_with("usr") => {
                std::os::unix::fs::symlink(target, inside(path))
            }
            _ => bind(path, path),
        }
        .context(path.display())?;
    }
    for path in plan.read_only.iter().filter(|path| !SYSTEM.iter().any(|it| path.starts_with(it))) {
        bind(path, path).context(path.display())?;
    }
    if let Some(path) = &plan.shared {
        bind(path, path).context(path.display())?;
    }
    copy_provided(provided).context(PROVIDED_PATH)?;
    // libpq, as `postgres_fdw` uses it, fails for a user who has no name.
    let group = user.unwrap_or(rustix::process::getegid().as_raw());
    let user = user.unwrap_or(rustix::process::geteuid().as_raw());
    fs::create_dir_all("etc")?;
    fs::write("etc/passwd", format!("postgres:x:{user}:{group}::/nonexistent:/bin/false\n"))?;
    fs::create_dir(inside(Path::new(WORKING_MOUNT)))?;

    rustix::process::pivot_root(".", ".").map_err(io::Error::from).context("pivot_root")?;
    mount::unmount(".", UnmountFlags::DETACH).map_err(io::Error::from)?;
    system::seal_mounts().context("make the mounts read-only")?;
    if let Some(path) = &plan.shared {
        let writable = MountFlags::BIND | MountFlags::NOSUID | MountFlags::NODEV;
        mount::mount_remount(path, writable, "").map_err(io::Error::from)?;
    }
    let (size, files) = (plan.limits.directory_bytes, plan.limits.directory_files);
    let options = format!("mode=700,uid={user},gid={group},size={size},nr_inodes={files}");
    mount_tmpfs(Path::new(WORKING_MOUNT), options)?;
    Ok(std::env::set_current_dir(WORKING_MOUNT)?)
}

/// Where an absolute path of the new root is, while that root is the current directory.
fn inside(path: &Path) -> PathBuf {
    Path::new(".").join(path.strip_prefix("/").unwrap_or(path))
}

fn bind(source: &Path, target: &Path) -> io::Result<()> {
    let target = inside(target);
    if source.is_dir() {
        fs::create_dir_all(&target)?;
    } else if !target.exists() {
        fs::create_dir_all(target.with_file_name(""))?;
        File::create_new(&target)?;
    }
    Ok(mount::mount_bind_recursive(source, target)?)
}

/// A memfd cannot be mounted, so it is copied to a tmpfs from which code may be mapped.
fn copy_provided(provided: &File) -> io::Result<()> {
    let path = inside(Path::new(PROVIDED_PATH));
    let directory = path.with_file_name("");
    fs::create_dir(&directory)?;
    mount::mount("silt", directory, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"mode=755")?;
    let mut content = vec![0; provided.metadata()?.len() as usize];
    // Every launcher shares this descriptor's offset.
    provided.read_exact_at(&mut content, 0)?;
    fs::write(path, content)
}

fn mount_tmpfs(target: &Path, options: String) -> io::Result<()> {
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    Ok(mount::mount("silt", target, "tmpfs", flags, CString::new(options)?.as_c_str())?)
}

/// Applies as much as this kernel's Landlock knows. The current directory stays writable.
pub fn restrict_with_landlock(plan: &Plan) -> Result<()> {
    let abi = ABI::V6;
    let system = SYSTEM.iter().chain(&["/etc/passwd"]).map(Path::new);
    let readable = system.chain(plan.read_only.iter().map(PathBuf::as_path));
    let own =
        AccessFs::from_all(abi) & !(AccessFs::Execute | AccessFs::MakeChar | AccessFs::MakeBlock);
    let restrict = || {
        Ruleset::default()
            .handle_access(AccessFs::from_all(abi))?
            .handle_access(AccessNet::from_all(abi))?
            .scope(Scope::from_all(abi))?
            .create()?
            .add_rules(path_beneath_rules(readable, AccessFs::from_read(abi)))?
            .add_rules(path_beneath_rules(DEVICES, AccessFs::ReadFile | AccessFs::WriteFile))?
            .add_rules(path_beneath_rules(["."], own))?
            .add_rules(path_beneath_rules(&plan.shared, own))?
            .restrict_self()
    };
    match restrict().map_err(Error::unavailable)?.ruleset {
        RulesetStatus::NotEnforced => Err(Error::unavailable("the kernel does not offer it")),
        _ => Ok(()),
    }
}
