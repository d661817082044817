//! The object that says which cluster a store belongs to.

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use silt_base::{Error, ErrorKind, Result};

use crate::{Objects, classify};

const CLUSTER_OBJECT: &str = "cluster";

/// Marks an unmarked store as the cluster's. Fails with `Conflict` if it is another's, and with
/// `Denied` if the server answers that the keys are wrong or that there is no such bucket.
pub async fn claim(objects: &Objects, cluster_id: u128) -> Result<()> {
    use object_store::Error::{AlreadyExists, NotFound, PermissionDenied, Unauthenticated};
    let (path, mark) = (Path::from(CLUSTER_OBJECT), mark(cluster_id));
    match objects.put_opts(&path, mark.into(), PutMode::Create.into()).await {
        Ok(_) => Ok(()),
        Err(AlreadyExists { .. }) => check_identity(objects, Some(cluster_id)).await,
        Err(error @ NotFound { .. }) => Err(Error::denied(format_args!(
            "the bucket of --object-store does not exist; create it, or check AWS_ENDPOINT: {error}"
        ))),
        Err(error @ (PermissionDenied { .. } | Unauthenticated { .. })) => {
            Err(Error::denied(format_args!(
                "object storage refuses this node; check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY \
                 and the bucket's policy: {error}"
            )))
        }
        Err(error) => Err(classify(error)),
    }
}

/// Fails with `NotFound` if the store is no cluster's, and with `Conflict` if it is another's than
/// `cluster_id`. Without an id, any cluster's will do.
pub async fn check_identity(objects: &Objects, cluster_id: Option<u128>) -> Result<()> {
    let stored = match objects.get(&CLUSTER_OBJECT.into()).await.map_err(classify) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Err(Error::not_found("it holds no cluster, or the bucket does not exist"));
        }
        stored => stored?.bytes().await.map_err(classify)?,
    };
    if cluster_id.is_some_and(|id| !is_mark_of(&stored, id)) {
        return Err(Error::conflict("it belongs to another cluster"));
    }
    Ok(())
}

fn mark(cluster_id: u128) -> String {
    format!("{cluster_id:032x}")
}

/// Ids are random, so a mark that differs in a few digits is this cluster's own, and damaged. That
/// must not keep nodes from starting.
fn is_mark_of(stored: &[u8], cluster_id: u128) -> bool {
    const DAMAGED_DIGITS_MAX: usize = 4;
    let own = mark(cluster_id);
    let differing = stored.iter().zip(own.bytes()).filter(|(stored, own)| *stored != own).count();
    stored.len() == own.len() && differing <= DAMAGED_DIGITS_MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_does_not_make_it_another_clusters_mark() {
        let own = 0x0123_4567_89ab_cdef_0123_4567_89ab_cdef;
        let mut damaged = mark(own).into_bytes();
        damaged[7] ^= 0x40;
        assert!(is_mark_of(&damaged, own));
        assert!(!is_mark_of(mark(!own).as_bytes(), own) && !is_mark_of(b"", own));
    }
}
