//! Which cluster a node belongs to, and so which object storage it may write to.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use silt_base::checksum;

/// The id that a controller last told. It is kept on disk, so that an acceptor which restarts with
/// no controller up can still move WAL to object storage.
///
/// An acceptor refuses any other cluster, so a damaged id must count as none. Its checksum has a file
/// of its own, which earlier releases neither read nor write.
pub(crate) struct ClusterId {
    file: PathBuf,
    id: Mutex<Option<u128>>,
    lacks_checksum: AtomicBool,
}

impl ClusterId {
    pub fn stored_in(file: PathBuf) -> Self {
        let sum = fs::read(checksum_beside(&file)).ok();
        let is_intact = |text: &String| sum.as_ref().is_none_or(|it| *it == checksum_of(text));
        let text = fs::read_to_string(&file).ok().filter(is_intact);
        let id = text.and_then(|text| u128::from_str_radix(&text, 16).ok());
        Self { file, id: id.into(), lacks_checksum: sum.is_none().into() }
    }

    pub fn get(&self) -> Option<u128> {
        *self.id.lock()
    }

    /// Never waits for the disk, which may hang.
    pub fn learn(&self, id: u128) {
        let is_new = self.id.lock().replace(id) != Some(id);
        if self.lacks_checksum.swap(false, Ordering::Relaxed) || is_new {
            let file = self.file.clone();
            tokio::task::spawn_blocking(move || {
                if let Err(error) = store(&file, id) {
                    tracing::warn!(%error, "cannot store the cluster's id");
                }
            });
        }
    }
}

fn checksum_beside(path: &Path) -> PathBuf {
    path.with_extension("checksum")
}

fn checksum_of(text: &str) -> [u8; 4] {
    checksum(text.as_bytes()).to_le_bytes()
}

fn store(path: &Path, id: u128) -> io::Result<()> {
    let text = format!("{id:032x}");
    replace(path, text.as_bytes())?;
    replace(&checksum_beside(path), &checksum_of(&text))
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes).and_then(|()| file.sync_all())?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_earlier_release_s_id_gets_a_checksum_and_no_flipped_bit_then_makes_it_another() {
        let directory = tempfile::tempdir().unwrap();
        let (file, text) = (directory.path().join("cluster-id"), format!("{:032x}", 7));
        fs::write(&file, &text).unwrap();
        let stored = ClusterId::stored_in(file.clone());
        assert_eq!(stored.get(), Some(7));
        stored.learn(7);
        while !checksum_beside(&file).exists() {
            tokio::task::yield_now().await;
        }
        assert_eq!(ClusterId::stored_in(file.clone()).get(), Some(7));
        for bit in 0..8 * text.len() {
            let mut damaged = text.clone().into_bytes();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file, damaged).unwrap();
            assert_eq!(ClusterId::stored_in(file.clone()).get(), None);
        }
    }
}
