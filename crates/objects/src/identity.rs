//! The object that says which cluster a store belongs to.

use std::fmt;
use std::sync::Arc;

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use silt_base::{Error, ErrorKind, Result};

use crate::{Objects, classify, failure};

pub(crate) const CLUSTER_OBJECT: &str = "cluster";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

/// Judges, for one request, the mark of the store that the request went to.
#[derive(Clone)]
pub(crate) struct Guard {
    location: Arc<str>,
    cluster_id: Arc<dyn Fn() -> Option<u128> + Send + Sync>,
}

impl Guard {
    pub fn new(location: &str, id: impl Fn() -> Option<u128> + Send + Sync + 'static) -> Self {
        Self { location: location.into(), cluster_id: Arc::new(id) }
    }

    /// A refusal is never "not found" or "exists", from which callers would draw conclusions.
    pub fn admit(&self, mark: Option<&[u8]>, access: Access) -> object_store::Result<()> {
        let (location, cluster_id) = (&self.location, (self.cluster_id)());
        if cluster_id.is_none() && access == Access::Write {
            return Err(failure("no controller has said yet which cluster this node belongs to"));
        }
        judge(mark, cluster_id).map_err(|error| {
            failure(format!("{location} is not this cluster's object storage: {error}"))
        })
    }
}

impl fmt::Debug for Guard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}

/// The mark itself is read and made unguarded.
pub(crate) fn is_mark(path: &Path) -> bool {
    path.as_ref() == CLUSTER_OBJECT
}

/// Marks an unmarked store as the cluster's. Fails with `Conflict` if it is another's.
///
/// An empty mount point is unmarked too, so only a cluster that has stored nothing yet may do this.
pub async fn claim(objects: &Objects, cluster_id: u128) -> Result<()> {
    // The store has yet to show that it honors the put's condition.
    match check_identity(objects, Some(cluster_id)).await {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        verdict => return verdict,
    }
    let (path, mark) = (Path::from(CLUSTER_OBJECT), mark(cluster_id));
    match objects.put_opts(&path, mark.into(), PutMode::Create.into()).await.map_err(classify) {
        Err(error) if error.kind() == ErrorKind::Conflict => {
            check_identity(objects, Some(cluster_id)).await
        }
        outcome => outcome.map(drop),
    }
}

/// Fails with `NotFound` if the store is no cluster's, and with `Conflict` if it is another's than
/// `cluster_id`. Without an id, any cluster's will do.
pub async fn check_identity(objects: &Objects, cluster_id: Option<u128>) -> Result<()> {
    judge(read_mark(objects).await.map_err(classify)?.as_deref(), cluster_id)
}

pub(crate) async fn read_mark(objects: &Objects) -> object_store::Result<Option<Vec<u8>>> {
    match objects.get(&CLUSTER_OBJECT.into()).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        stored => Ok(Some(stored?.bytes().await?.into())),
    }
}

fn judge(stored: Option<&[u8]>, cluster_id: Option<u128>) -> Result<()> {
    let Some(stored) = stored else {
        return Err(Error::not_found(
            "it holds no cluster: a volume is not mounted, or the place does not exist",
        ));
    };
    if cluster_id.is_some_and(|id| !is_mark_of(stored, id)) {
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
