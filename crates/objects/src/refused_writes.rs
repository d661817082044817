//! Notices a store that serves reads and refuses writes, as when it is full.
//!
//! Real puts do the checking. Only after one has failed is an object put to see whether that lasts,
//! so an idle cluster writes nothing.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use silt_base::Result;

use crate::{Objects, classify};

const PROBE_OBJECT: &str = "write-probe";

/// A process has one store, however often it opens it.
static IS_IN_DOUBT: AtomicBool = AtomicBool::new(false);

pub(crate) fn note(error: &object_store::Error) {
    if !matches!(error, object_store::Error::AlreadyExists { .. }) {
        IS_IN_DOUBT.store(true, Relaxed);
    }
}

/// Fails if a put of this process has failed, and the store still takes none.
pub async fn check_writes(objects: &Objects) -> Result<()> {
    if IS_IN_DOUBT.load(Relaxed) {
        let (path, bytes) = (Path::from(PROBE_OBJECT), PutPayload::from_static(b"silt"));
        objects.put(&path, bytes).await.map_err(classify)?;
        IS_IN_DOUBT.store(false, Relaxed);
    }
    Ok(())
}
