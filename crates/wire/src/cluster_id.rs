//! Which cluster a node belongs to, and so which object storage it may write to.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

/// The id that a controller last told. It is kept on disk, so that an acceptor which restarts with
/// no controller up can still move WAL to object storage.
pub(crate) struct ClusterId {
    file: PathBuf,
    id: Mutex<Option<u128>>,
}

impl ClusterId {
    pub fn stored_in(file: PathBuf) -> Self {
        let stored = fs::read_to_string(&file).ok();
        Self { file, id: Mutex::new(stored.and_then(|text| u128::from_str_radix(&text, 16).ok())) }
    }

    pub fn get(&self) -> Option<u128> {
        *self.id.lock()
    }

    /// Never waits for the disk, which may hang.
    pub fn learn(&self, id: u128) {
        if self.id.lock().replace(id) != Some(id) {
            let file = self.file.clone();
            tokio::task::spawn_blocking(move || {
                if let Err(error) = store(&file, id) {
                    tracing::warn!(%error, "cannot store the cluster's id");
                }
            });
        }
    }
}

fn store(path: &Path, id: u128) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(format!("{id:032x}").as_bytes()).and_then(|()| file.sync_all())?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
