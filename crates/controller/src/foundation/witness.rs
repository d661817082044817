//! Exposes a catalog that has gone back in time, as one restored from a backup has.
//!
//! After a controller has changed the catalog, it raises a count there and then copies the count
//! to object storage. So the true catalog is never behind any copy, and a backup soon is.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Error, ErrorKind, NodeName, Result, Shard, TenantId};
use silt_objects::{Objects, classify};
use tokio::sync::Mutex;

use super::{chain, shard_counts, start_over};
use crate::rows::{Edition, Key, Node, Rows};

/// Holds one object for each controller, so that none overwrites a higher count with a lower.
const PREFIX: &str = "catalog-edition";
const INTERVAL: Duration = Duration::from_millis(500);

pub struct Witness {
    rows: Rows,
    objects: Objects,
    path: Path,
    /// The edition that the operator has given up for lost.
    lost: Option<u64>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    edition: u64,
    /// How many of this controller's commits its copy of the count covers.
    commits: u64,
}

impl Witness {
    pub fn new(me: NodeName, rows: &Rows, objects: Objects, lost: Option<u64>) -> Self {
        let path = Path::from(format!("{PREFIX}/{me}"));
        Self { rows: rows.unguarded(), objects, path, lost, seen: Mutex::default() }
    }

    /// Fails with `Damaged` if object storage has seen a later catalog than this one.
    pub async fn vouch(&self) -> Result<()> {
        let mut seen = self.seen.lock().await;
        seen.edition = latest_edition(&self.objects).await?;
        if self.lost == Some(seen.edition) && self.edition().await? < seen.edition {
            self.start_over_from(seen.edition).await?;
        }
        self.raise(&mut seen).await
    }

    /// Returns once a catalog that lacks any commit of this controller's so far would be refused.
    pub async fn record(&self) -> Result<()> {
        let commits = self.rows.commits();
        let mut seen = self.seen.lock().await;
        if seen.commits < commits { self.raise(&mut seen).await } else { Ok(()) }
    }

    /// As [`Self::record`], after a claim of `shard`. A catalog that is accepted although it is
    /// old will then know of the split that made the shard.
    pub async fn record_claim(&self, tenant: TenantId, shard: Shard) -> Result<()> {
        tokio::try_join!(self.record(), shard_counts::note(&self.objects, tenant, shard)).map(drop)
    }

    /// Raises the edition whether or not anything has changed, and returns it. Fails once the
    /// cluster has been rebuilt on another catalog, whose branches this one would not keep.
    pub async fn advance(&self) -> Result<u64> {
        let latest = latest_edition(&self.objects).await?;
        // It is not remembered, so a damaged object holds up deletions but stops no controller.
        check(self.edition().await?, latest)?;
        let mut seen = self.seen.lock().await;
        self.raise(&mut seen).await.map(|()| seen.edition)
    }

    /// Records commits in the background, and returns only if the catalog has gone back.
    pub async fn watch(&self) -> Error {
        loop {
            tokio::time::sleep(INTERVAL).await;
            let look = async {
                let seen = self.seen.lock().await.edition;
                check(self.edition().await?, seen)?;
                self.record().await
            };
            match look.await {
                Err(error) if error.kind() == ErrorKind::Damaged => return error,
                Err(error) => tracing::debug!(%error, "cannot record the catalog's edition"),
                Ok(()) => {}
            }
        }
    }

    async fn edition(&self) -> Result<u64> {
        Ok(self.rows.get(&Key::<Edition>::all()).await?.unwrap_or_default().0)
    }

    async fn raise(&self, seen: &mut Seen) -> Result<()> {
        let (commits, least) = (self.rows.commits(), seen.edition);
        let raise = self.rows.transact(|transaction| async move {
            let Edition(edition) = transaction.get(&Key::all()).await?.unwrap_or_default();
            check(edition, least)?;
            transaction.put(&Edition(edition + 1));
            Ok(edition + 1)
        });
        seen.edition = raise.await?;
        self.objects.put(&self.path, seen.edition.to_string().into()).await.map_err(classify)?;
        seen.commits = commits;
        Ok(())
    }

    /// Makes an old catalog the true one.
    async fn start_over_from(&self, edition: u64) -> Result<()> {
        tracing::warn!(edition, "going on with an old catalog, as told");
        let saved = match chain::read_newest(&self.objects).await {
            Err(error) if error.is_retryable() => return Err(error),
            newest => newest.ok().flatten().map(|it| it.rows).unwrap_or_default(),
        };
        let joined = Key::<Node>::all().all_in(&saved).filter_map(|node| node.ok()?.member());
        start_over(&self.rows, &self.objects, edition, joined.collect()).await?;
        self.rows.write(|transaction| transaction.put(&Edition(edition))).await
    }
}

/// The latest edition that object storage has seen.
pub async fn latest_edition(objects: &Objects) -> Result<u64> {
    let later = |latest: u64, object: object_store::ObjectMeta| async move {
        let stored = objects.get(&object.location).await.map_err(classify)?;
        let bytes = stored.bytes().await.map_err(classify)?;
        let edition = String::from_utf8_lossy(&bytes).parse().map_err(|_| {
            Error::damaged(format_args!("the object {} is not a number", object.location))
        })?;
        Ok(latest.max(edition))
    };
    objects.list(Some(&PREFIX.into())).map_err(classify).try_fold(0, later).await
}

fn check(edition: u64, seen: u64) -> Result<()> {
    if edition < seen {
        return Err(Error::damaged(format_args!(
            "the catalog is an old copy: it is at edition {edition}, and the cluster has used \
             edition {seen}. Bring back the newest catalog. If that is lost for good, read \
             \"The catalog\" in docs/runbook.md, and run `silt rebuild`. Only if that finds no \
             backup, start with --lost-catalog-edition {seen}"
        )));
    }
    Ok(())
}
