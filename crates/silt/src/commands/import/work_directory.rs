//! Where a physical import keeps its copy, and what a later run needs to resume it.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use silt_api::{IMPORT_KEPT_FOR, Timestamp};
use silt_base::{Context, Error, ImageId, Result, checksum};
use silt_postgres::image::{PreparedCopy, Source};
use tempfile::NamedTempFile;

const PREFIX: &str = "silt-import.";
const CHECKPOINT: &str = "checkpoint.json";
/// Names an import that has begun before there is a checkpoint, so that the next run can cancel it.
const BEGUN: &str = "begun.json";

/// The two are stored together and a new copy gets a new import, so no import has pieces of two.
#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub copy: PreparedCopy,
    pub import: Option<ImageId>,
    pub copied_at: Timestamp,
}

/// Locked while it is open. It is deleted when it is dropped, unless it has a checkpoint.
pub struct WorkDirectory {
    path: PathBuf,
    lock: File,
}

impl WorkDirectory {
    /// The same user finds the same one for the same tenant and source.
    pub fn open(parent: &Path, tenant: &str, source: &Source) -> Result<Self> {
        let parent = std::path::absolute(parent)?;
        delete_abandoned(&parent);
        let path = parent.join(name_for(tenant, checksum(source.location()?.as_bytes())));
        match DirBuilder::new().mode(0o700).create(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            outcome => outcome.context(parent.display())?,
        }
        let lock = lock(&path).context(path.display())?;
        // Postgres may run as another user.
        lock.set_permissions(Permissions::from_mode(0o711))?;
        Ok(Self { path, lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn has_checkpoint(&self) -> bool {
        self.path.join(CHECKPOINT).exists()
    }

    /// Fails with a conflict if it cannot be understood.
    pub fn load(&self) -> Result<Checkpoint> {
        serde_json::from_slice(&fs::read(self.path.join(CHECKPOINT))?)
            .map_err(|_| Error::conflict("its checkpoint is damaged, or another release's"))
    }

    pub fn store(&self, checkpoint: &Checkpoint) -> Result<()> {
        let file = NamedTempFile::new_in(&self.path)?;
        fs::write(&file, serde_json::to_vec(checkpoint).map_err(Error::invalid)?)?;
        file.as_file().sync_all()?;
        file.persist(self.path.join(CHECKPOINT)).map_err(Error::internal)?;
        Ok(self.lock.sync_all()?)
    }

    pub fn note_begun(&self, import: ImageId) -> Result<()> {
        Ok(fs::write(self.path.join(BEGUN), serde_json::to_vec(&import).map_err(Error::invalid)?)?)
    }

    /// The import that has pages of this copy, whole or not.
    pub fn import(&self) -> Option<ImageId> {
        let begun = || serde_json::from_slice(&fs::read(self.path.join(BEGUN)).ok()?).ok();
        self.load().ok().and_then(|checkpoint| checkpoint.import).or_else(begun)
    }

    /// Puts off the day when it counts as abandoned.
    pub fn touch(&self) -> Result<()> {
        Ok(self.lock.set_modified(SystemTime::now())?)
    }

    /// Leaves nothing to resume.
    pub fn forget(&self) -> Result<()> {
        if self.has_checkpoint() {
            fs::remove_file(self.path.join(CHECKPOINT))?;
        }
        Ok(())
    }

    pub fn clear(&self) -> Result<()> {
        self.forget()?;
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let remove =
                if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
            remove(entry.path()).context(entry.path().display())?;
        }
        Ok(())
    }
}

impl Drop for WorkDirectory {
    fn drop(&mut self) {
        if !self.has_checkpoint() {
            fs::remove_dir_all(&self.path).ok();
        }
    }
}

fn name_for(tenant: &str, source: u32) -> String {
    format!("{PREFIX}{tenant}.{}.{source:08x}", geteuid().as_raw())
}

/// A user's own directory may well begin with the same words.
fn is_our_name(name: &str) -> bool {
    let [_, tenant, _, source] = Vec::from_iter(name.split('.'))[..] else { return false };
    u32::from_str_radix(source, 16).is_ok_and(|source| name == name_for(tenant, source))
}

/// The name can be guessed, and the parent may be everybody's.
fn lock(path: &Path) -> Result<File> {
    let flags = libc::O_NOFOLLOW | libc::O_DIRECTORY;
    let directory = File::options().read(true).custom_flags(flags).open(path)?;
    let metadata = directory.metadata()?;
    if metadata.uid() != geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(Error::invalid("another user can write there: choose another --work-dir"));
    }
    let in_use = || Error::conflict("the same import is running there already");
    directory.try_lock().map_err(|_| in_use())?;
    // Whoever had the lock may have deleted it meanwhile.
    (fs::symlink_metadata(path)?.ino() == metadata.ino()).then_some(directory).ok_or_else(in_use)
}

/// Deletes this user's directories whose imports the cluster has given up too.
fn delete_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let idle = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if entry.file_name().to_str().is_some_and(is_our_name)
            && idle() > Some(IMPORT_KEPT_FOR)
            && let Ok(_lock) = lock(&entry.path())
            && fs::remove_dir_all(entry.path()).is_ok()
        {
            eprintln!("Deleted {}, which is too old to resume", entry.path().display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(parent: &Path, tenant: &str) -> Result<WorkDirectory> {
        WorkDirectory::open(parent, tenant, &Source::Directory("data".into()))
    }

    #[test]
    fn only_one_that_is_old_and_not_in_use_is_deleted() {
        let parent = tempfile::tempdir().unwrap();
        let all = ["old", "recent", "running"].map(|name| open(parent.path(), name).unwrap());
        let paths = all.each_ref().map(|work| work.path.join(CHECKPOINT));
        paths.iter().for_each(|path| fs::write(path, "").unwrap());
        let [old, recent, running] = all;
        for work in [&old, &running] {
            work.lock.set_modified(SystemTime::now() - 2 * IMPORT_KEPT_FOR).unwrap();
        }
        drop((old, recent));
        assert!(open(parent.path(), "running").is_err());
        assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    }

    #[test]
    fn a_directory_that_the_user_named_alike_stays() {
        let parent = tempfile::tempdir().unwrap();
        let user = geteuid().as_raw();
        for name in ["Xq3kZp", "shop", "shop.backup.20270108", &format!("shop.{user}.old")] {
            let path = parent.path().join(format!("{PREFIX}{name}"));
            DirBuilder::new().mode(0o700).create(&path).unwrap();
            File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            open(parent.path(), "shop").unwrap();
            assert!(path.exists(), "{name}");
        }
    }

    #[test]
    fn a_link_or_a_directory_that_others_can_write_is_refused() {
        let [parent, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = open(parent.path(), "shop").unwrap().path.clone();
        std::os::unix::fs::symlink(elsewhere.path(), &path).unwrap();
        assert!(open(parent.path(), "shop").is_err());
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o777)).unwrap();
        assert!(open(parent.path(), "shop").is_err());
    }
}
