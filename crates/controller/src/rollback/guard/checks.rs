//! Compares the catalog with the editions and raises that are known to have been made.

use silt_base::{Error, Result};

use super::{CatalogRollbackGuard, Listing};
use crate::rows::{Edition, Key, Raise, Raises};

impl CatalogRollbackGuard {
    /// For an edition that this controller has made and not put yet, so that no other can have.
    pub(super) async fn check_unused(&self, edition: u64) -> Result<()> {
        let listing = self.copies.list().await?;
        if listing.raises.iter().any(|listed| listed.edition == edition) {
            // The raise has made an old copy look current.
            self.rows.write(|transaction| transaction.put(&Edition(0))).await?;
            return check(0, listing.latest);
        }
        self.check_against(&listing, None).await
    }

    pub(super) async fn check_against(&self, listing: &Listing, own: Option<Raise>) -> Result<()> {
        let raises = Key::all();
        let (edition, known) = tokio::try_join!(self.edition(), self.rows.get(&raises))?;
        check(edition, listing.latest)?;
        let known = known.unwrap_or_default();
        let listing = self.copies.extend(listing, &known).await?;
        check_own(&known, own, listing.latest)?;
        check_raises(&known, listing.raises.iter(), listing.latest)
    }
}

pub(super) fn check(edition: u64, seen: u64) -> Result<()> {
    if edition < seen {
        return Err(old_copy(&format!("it is at edition {edition}"), seen));
    }
    Ok(())
}

/// `known` must have been read after the raises were `made`.
pub(super) fn check_raises<'a>(
    known: &Raises,
    mut made: impl Iterator<Item = &'a Raise>,
    latest: u64,
) -> Result<()> {
    if made.any(|raise| known.lacks(raise)) {
        return Err(old_copy("a controller has changed another since", latest));
    }
    Ok(())
}

/// `known` must have been read after `own` was made.
pub(super) fn check_own(known: &Raises, own: Option<Raise>, latest: u64) -> Result<()> {
    if own.is_some_and(|own| known.lacks_own(&own)) {
        return Err(put_back(latest));
    }
    Ok(())
}

pub(super) fn put_back(latest: u64) -> Error {
    old_copy("it was put back while this controller ran", latest)
}

fn old_copy(evidence: &str, seen: u64) -> Error {
    Error::damaged(format_args!(
        "the catalog is an old copy: {evidence}, and the cluster has used edition {seen}. Bring \
         back the newest catalog. Only if that is lost for good, read \"The catalog\" in \
         docs/runbook.md, and start with --lost-catalog-edition {seen}"
    ))
}
