//! How a host proves that the process of Silt 0.2 which made a claim has ended.
//!
//! Its name proves nothing, and nor does its disk, since a copy may run beside a frozen machine. But
//! one kernel gives an exclusive lock on one file to one process at a time.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use silt_base::{BootId, ComputeId, Context, Error, NodeName, Result};
use silt_consensus::{ClaimHolder, LockId, SOLE_WRITER_LEASE};
use tokio::time::{Instant, sleep_until};

const LOCK_FILE: &str = "host.lock";
const KERNEL_BOOT_FILE: &str = "/proc/sys/kernel/random/boot_id";

pub struct HostIdentity {
    host: NodeName,
    boot: BootId,
    lock: LockId,
    locked_at: Instant,
    _locked: File,
}

impl HostIdentity {
    pub fn lock(host: NodeName, boot: BootId, directory: &Path) -> Result<Self> {
        let file = File::create(directory.join(LOCK_FILE)).context("create the host's lock")?;
        file.try_lock().map_err(Error::conflict).context("lock the host's directory")?;
        let kernel_boot = std::fs::read_to_string(KERNEL_BOOT_FILE).context(KERNEL_BOOT_FILE)?;
        let kernel_boot = u128::from_str_radix(&kernel_boot.trim().replace('-', ""), 16);
        let (kernel_boot, metadata) = (kernel_boot.map_err(Error::internal)?, file.metadata()?);
        let lock = LockId { kernel_boot, device: metadata.dev(), inode: metadata.ino() };
        Ok(Self { host, boot, lock, locked_at: Instant::now(), _locked: file })
    }

    pub fn holder(&self, compute: ComputeId) -> ClaimHolder {
        ClaimHolder { compute, host: self.host, boot: self.boot, lock: self.lock }
    }

    /// Succeeds if the holder's compute can run nowhere but in this process.
    pub fn check_answers_for(&self, holder: &ClaimHolder) -> Result<()> {
        match holder.lock == self.lock {
            true => Ok(()),
            false => Err(Error::conflict("it is now on another machine, kernel or directory")),
        }
    }

    /// Backends outlive a host that was killed by a moment, but their lease runs on our clock.
    pub async fn outlast(&self, holder: &ClaimHolder) {
        if holder.boot != self.boot {
            sleep_until(self.locked_at + SOLE_WRITER_LEASE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_lock_on_the_same_kernel_proves_a_restart() {
        let (here, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let start = |at: &Path| HostIdentity::lock("host".parse().unwrap(), BootId::generate(), at);
        let first = start(here.path()).unwrap();
        let mut holder = first.holder(ComputeId(1));
        assert!(start(here.path()).is_err());
        assert!(start(elsewhere.path()).unwrap().check_answers_for(&holder).is_err());

        first._locked.unlock().unwrap();
        let second = start(here.path()).unwrap();
        second.check_answers_for(&holder).unwrap();
        holder.lock.kernel_boot ^= 1;
        assert!(second.check_answers_for(&holder).is_err());
    }
}
