//! Notices a store that serves reads and refuses writes, as when it is full.
//!
//! Real puts do the checking. Only after one has failed is an object of its size put to see whether that lasts,
//! so an idle cluster writes nothing.

use std::error::Error;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use silt_base::Result;

use crate::{Objects, classify};

const PROBE_OBJECT: &str = "write-probe";
/// Twice a layer.
const PROBE_BYTES_MAX: usize = 32 << 20;
/// After a large probe has failed, the next waits so long for each MiB of it.
const PAUSE_PER_MIB: Duration = Duration::from_millis(250);

/// The largest put that was refused since the last probe that passed, or zero. A process has one store,
/// however often it opens it.
static REFUSED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub(crate) fn note(error: &object_store::Error, bytes: usize) {
    if !matches!(error, object_store::Error::AlreadyExists { .. }) {
        // On a link that is only slow, a large probe would take the time that the next put needs.
        let bytes = if has_timed_out(error) { 1 } else { bytes };
        REFUSED_BYTES.fetch_max(bytes.clamp(1, PROBE_BYTES_MAX), Relaxed);
    }
}

fn has_timed_out(error: &object_store::Error) -> bool {
    std::iter::successors(error.source(), |&cause| cause.source())
        .filter_map(|cause| cause.downcast_ref::<HttpError>())
        .any(|cause| cause.kind() == HttpErrorKind::Timeout)
}

/// Fails if a put of this process has failed, and the store still takes none of that size.
pub async fn check_writes(objects: &Objects) -> Result<()> {
    let (bytes, path) = (REFUSED_BYTES.load(Relaxed), Path::from(PROBE_OBJECT));
    if bytes == 0 {
        return Ok(());
    }
    if let Err(error) = objects.put(&path, vec![0; bytes].into()).await {
        tokio::time::sleep(PAUSE_PER_MIB * (bytes >> 20) as u32).await;
        return Err(classify(error).context(format_args!("put {bytes} bytes")));
    }
    // A store that is nearly full needs the room. A failure brings the next probe.
    REFUSED_BYTES.compare_exchange(bytes, 0, Relaxed, Relaxed).ok();
    objects.put(&path, PutPayload::new()).await.map(drop).map_err(classify)
}
