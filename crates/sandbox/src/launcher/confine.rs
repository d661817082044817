//! The main process between `fork` and `execve`: it gives up one power after another.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{self, Gid, PidfdFlags, Resource, Rlimit, Uid};
use rustix::thread::{self, CapabilitySet, CapabilitySets};
use silt_base::{Context, Error, Result};

use super::{filesystem, seccomp, system};
use crate::protection::{Isolation, User};
use crate::protocol::{self, FIRST_INHERITED, PROVIDED_DESCRIPTOR, Plan, Report};

/// The sandbox waits on the host, so the host goes first.
const NICENESS_BELOW_HOST: i32 = 5;
/// Far below the host's own limit. The kernel lets a process send descriptors only while its user
/// has fewer in flight than that limit, so a sandbox of the host's user could stop all hand-overs.
const DESCRIPTORS_MAX: u64 = 4096;

/// What the launcher prepares for the main process.
pub struct Handover {
    pub user: Option<u32>,
    pub cgroups: Vec<File>,
    pub descriptors: Vec<OwnedFd>,
    pub provided: File,
}

pub fn execute(plan: &Plan, handover: Handover) -> Result<Infallible> {
    for mut members in handover.cgroups {
        members.write_all(b"0").context("join a cgroup")?;
    }
    process::setsid().map_err(io::Error::from)?;
    let _ = process::nice(NICENESS_BELOW_HOST);
    let pidfd = process::pidfd_open(process::getpid(), PidfdFlags::empty());
    let (pidfd, directory) = (pidfd.map_err(io::Error::from)?, File::open(".")?);
    protocol::send(io::stdin(), &Report::Ok(()), &[pidfd.as_fd(), directory.as_fd()])?;
    drop((pidfd, directory));

    // The host fills the working directory meanwhile.
    if plan.isolation == Isolation::Landlock {
        filesystem::restrict_with_landlock(plan).context("apply Landlock")?;
    }
    drop_privileges(handover.user).context("drop privileges")?;
    // Only a cgroup would count what is written to a memfd.
    let memfd = plan.groups.controllers().contains(&"memory").then_some(libc::SYS_memfd_create);
    seccomp::install(plan.isolation, memfd.as_slice()).context("apply seccomp")?;
    protocol::receive::<()>(io::stdin())?.ok_or_else(|| Error::unavailable("the host gave up"))?;

    let provided = (plan.isolation != Isolation::Namespaces).then_some(handover.provided.into());
    let setup = place_descriptors(handover.descriptors, provided).context("pass on descriptors")?;
    let execve = system::prepare_execve(&plan.arguments, &plan.environment);
    // The limits come last: this program's allocator may have reserved more than they allow.
    let error = set_limits(plan).err().unwrap_or_else(execve);
    system::duplicate_onto(setup, 0)?;
    Err(error).context(plan.arguments[0].to_string_lossy())
}

fn drop_privileges(user: Option<u32>) -> io::Result<()> {
    if let Some(id) = user {
        let (user, group) = (Uid::from_raw(id), Gid::from_raw(id));
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_thread_res_uid(user, user, user)?;
    }
    let none = CapabilitySet::empty();
    let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
    thread::set_capabilities(None, sets)?;
    Ok(thread::set_no_new_privs(true)?)
}

/// Returns the setup socket, which `execve` will close. No other descriptor may be used after this.
fn place_descriptors(descriptors: Vec<OwnedFd>, provided: Option<OwnedFd>) -> io::Result<OwnedFd> {
    let above = PROVIDED_DESCRIPTOR + 1;
    let setup = fcntl_dupfd_cloexec(io::stdin(), above)?;
    let provided = provided.map(|it| (PROVIDED_DESCRIPTOR, it));
    let placed = (FIRST_INHERITED..).zip(descriptors).chain(provided);
    let moved = placed.map(|(target, it)| Ok((target, fcntl_dupfd_cloexec(it, above)?)));
    for (target, source) in moved.collect::<io::Result<Vec<_>>>()? {
        system::duplicate_onto(source, target)?;
    }
    system::replace_with_null(1)?;
    system::replace_with_null(0)?;
    Ok(setup)
}

fn set_limits(plan: &Plan) -> io::Result<()> {
    // The kernel counts processes for each user id in each user namespace. Where that count
    // includes other sandboxes and the host, the most we can do is to leave the host half.
    let processes = match (plan.user, plan.isolation) {
        (User::Unique, _) | (User::Host, Isolation::Namespaces) => plan.limits.processes,
        _ => process::getrlimit(Resource::Nproc).current.unwrap_or(u64::from(u16::MAX)) / 2,
    };
    let limits = [
        (Resource::Core, 0),
        (Resource::Nofile, DESCRIPTORS_MAX),
        (Resource::Nproc, processes),
        (Resource::Fsize, plan.limits.file_bytes),
        (Resource::Data, plan.limits.memory_bytes),
    ];
    for (resource, limit) in limits {
        let limit = Some(limit.min(process::getrlimit(resource).maximum.unwrap_or(u64::MAX)));
        process::setrlimit(resource, Rlimit { current: limit, maximum: limit })?;
    }
    Ok(())
}
