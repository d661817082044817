//! What a cluster makes once: the tie between its catalog and its object storage, and the images
//! of empty databases.

pub mod chain;
mod empty_images;
mod shard_counts;
mod start_over;
mod witness;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use silt_base::{Error, ErrorKind, MajorVersion, Result};
use silt_objects::Objects;
use silt_postgres::Binaries;
use tokio::sync::watch;

use self::empty_images::EmptyImages;
pub use self::start_over::start_over;
pub use self::witness::{Witness, latest_edition};
use crate::rows::{Cluster, ClusterId, Image, Key, Rows};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const IMAGE_PATIENCE: Duration = Duration::from_secs(30);

pub struct Foundation {
    rows: Rows,
    objects: Objects,
    pub witness: Witness,
    /// Set once object storage is known to be marked with it.
    cluster_id: OnceLock<u128>,
    images: Arc<EmptyImages>,
    /// The operator's choice for new tenants.
    default_postgres: Option<MajorVersion>,
    /// How the last attempt to lay the foundation ended.
    laid: watch::Sender<Option<Result<()>>>,
}

impl Foundation {
    pub fn new(
        rows: Rows,
        objects: Objects,
        witness: Witness,
        default_postgres: Option<MajorVersion>,
    ) -> Self {
        let (cluster_id, laid) = Default::default();
        let images = Arc::new(EmptyImages::new(rows.clone(), objects.clone()));
        Self {
            rows: rows.unguarded(),
            objects,
            witness,
            cluster_id,
            images,
            default_postgres,
            laid,
        }
    }

    pub fn cluster_id(&self) -> Option<u128> {
        self.cluster_id.get().copied()
    }

    pub fn is_laid(&self) -> bool {
        matches!(*self.laid.borrow(), Some(Ok(())))
    }

    /// The version of a new tenant that names none: the operator's choice, or else the newest for
    /// which there is an image and, as far as is known, a compute host.
    pub fn default_postgres(&self, on_hosts: &BTreeSet<MajorVersion>) -> Result<MajorVersion> {
        let newest = || {
            let is_run = |version: &_| on_hosts.is_empty() || on_hosts.contains(version);
            self.images.versions().into_iter().rfind(is_run)
        };
        self.default_postgres.or_else(newest).ok_or_else(|| {
            Error::invalid(
                "no version of PostgreSQL is on both this controller and a compute host: \
                 see `silt postgres list`",
            )
        })
    }

    /// What a new tenant of this version forks from.
    pub async fn empty_image(&self, postgres: MajorVersion) -> Result<Image> {
        let mut laid = self.laid.subscribe();
        tokio::time::timeout(IMAGE_PATIENCE, laid.wait_for(Option::is_some)).await.ok();
        let laid = laid.borrow().clone();
        laid.unwrap_or_else(|| Err(Error::unavailable("the cluster is still being set up")))?;
        // An image that a cancelled request had half written would never be deleted.
        let images = self.images.clone();
        tokio::spawn(async move { images.get(postgres).await }).await.map_err(Error::internal)?
    }

    /// Opens the catalog for use, or says why it cannot be opened now.
    pub async fn check_catalog(&self) -> Result<()> {
        let check = async {
            self.claim_objects(self.ensure_cluster().await?.id).await?;
            self.witness.vouch().await
        };
        let verdict = check.await;
        self.rows.set_trust(verdict.clone());
        verdict
    }

    /// Goes on from a first check of the catalog, and returns only if it must not be used.
    pub async fn uphold(&self, checked: Result<()>) -> Error {
        let error = match self.lay(checked).await {
            Ok(()) => self.witness.watch().await,
            Err(error) => error,
        };
        self.rows.set_trust(Err(error.clone()));
        error
    }

    /// Keeps trying, and fails only if the catalog is not the one that the objects belong to.
    async fn lay(&self, mut checked: Result<()>) -> Result<()> {
        loop {
            let outcome = match &checked {
                Ok(()) => self.ensure_image().await,
                Err(error) => Err(error.clone()),
            };
            self.laid.send_replace(Some(outcome.clone()));
            match outcome {
                Err(error) if !is_refusal(&error) => {
                    tracing::warn!(%error, "cannot set up the cluster yet");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome,
            }
            if checked.is_err() {
                checked = self.check_catalog().await;
            }
        }
    }

    /// Makes the image that the first tenant will most likely need, unless there is one already.
    async fn ensure_image(&self) -> Result<()> {
        let existing = self.ensure_cluster().await?.empty_images().into_keys().next_back();
        let postgres = match existing.or(self.default_postgres) {
            Some(postgres) => postgres,
            None => Binaries::newest()?.version().major,
        };
        self.images.get(postgres).await.map(drop)
    }

    /// Makes the cluster's row if there is none.
    async fn ensure_cluster(&self) -> Result<Cluster> {
        let update = self.rows.transact(|transaction| async move {
            Ok(transaction.get(&Key::<Cluster>::all()).await?.unwrap_or_else(|| {
                let cluster = Cluster::new(ClusterId(rand::random()));
                transaction.put(&cluster);
                cluster
            }))
        });
        update.await
    }

    async fn claim_objects(&self, ClusterId(cluster): ClusterId) -> Result<()> {
        match silt_objects::claim(&self.objects, cluster).await {
            Err(error) if error.kind() == ErrorKind::Conflict => Err(Error::conflict(
                "the object storage belongs to another catalog: restore that catalog, check \
                 --etcd and --etcd-namespace, run `silt rebuild` if it is lost, or give an empty --object-store",
            )),
            outcome => outcome.inspect(|()| _ = self.cluster_id.set(cluster)),
        }
    }
}

/// Whether the catalog is another cluster's, or an old or damaged copy, or object storage turns this
/// controller away. No retry mends that.
pub fn is_refusal(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Conflict | ErrorKind::Damaged | ErrorKind::Denied)
}
