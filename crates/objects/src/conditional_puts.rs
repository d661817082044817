//! Tests that a store refuses to create an object that exists. Some accept the condition and ignore
//! it, and two controllers could then each end one change of acceptors in its own way.

use object_store::PutMode;
use silt_base::{Error, ErrorKind, Result};

use crate::{Objects, classify};

/// It is never deleted, so after a cluster's first start one refused put is proof.
const PROBE_OBJECT: &str = "conditional-put-probe";

/// Fails with `Conflict` if the store lets an object be created twice.
pub async fn check_conditional_puts(objects: &Objects) -> Result<()> {
    for _ in 0..2 {
        // The same bytes would pass for a repeat of the first put.
        let bytes = format!("{:032x}", rand::random::<u128>());
        let put =
            objects.put_opts(&PROBE_OBJECT.into(), bytes.into(), PutMode::Create.into()).await;
        match put.map_err(classify) {
            Err(error) if error.kind() == ErrorKind::Conflict => return Ok(()),
            put => drop(put?),
        }
    }
    Err(Error::conflict(
        "the object storage ignores conditional puts: it replaced an object despite \
         `If-None-Match: *`. Silt cannot keep data safe on it. Use a server, or a version of it, \
         that honors this header, and check that no proxy drops it",
    ))
}
