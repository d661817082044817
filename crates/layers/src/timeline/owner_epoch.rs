//! Ranks the owners of a shard, including several that one process has under one generation.
//!
//! A page server closes idle timelines and opens them again. If each reopening needed a new
//! generation, it would depose the owners of all timelines that share the claim, and abort their
//! long merges. So a generation may be used again, provided that its last user is entirely gone:
//! that one can then never be confirmed again, just as if it had been superseded.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{Error, Generation, Result};

use crate::format::OwnerEpoch;
use crate::storage::Home;

/// The owner epochs of one store.
#[derive(Default)]
pub struct OwnerEpochs(Mutex<Register>);

#[derive(Default)]
struct Register {
    last_serial: u64,
    held: HashSet<(Home, Generation)>,
}

/// Keeps any other owner in this store from using the same generation for the same shard.
pub struct HeldOwnerEpoch {
    pub owner_epoch: OwnerEpoch,
    home: Home,
    owner_epochs: Arc<OwnerEpochs>,
}

impl OwnerEpochs {
    pub fn begin(self: &Arc<Self>, home: Home, generation: Generation) -> Result<HeldOwnerEpoch> {
        let mut register = self.0.lock();
        if !register.held.insert((home, generation)) {
            return Err(Error::superseded(format_args!(
                "an earlier owner of {home} is still at work under generation {generation}"
            )));
        }
        register.last_serial += 1;
        let owner_epoch = OwnerEpoch { generation, serial: register.last_serial };
        Ok(HeldOwnerEpoch { owner_epoch, home, owner_epochs: self.clone() })
    }
}

impl Drop for HeldOwnerEpoch {
    fn drop(&mut self) {
        self.owner_epochs.0.lock().held.remove(&(self.home, self.owner_epoch.generation));
    }
}
