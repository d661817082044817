//! What a cluster makes once: the tie between its catalog and its object storage, and the image of
//! an empty database.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use silt_base::{Error, ErrorKind, PostgresVersion, Result};
use silt_objects::Objects;
use silt_postgres::Binaries;
use silt_wire::Node;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::cluster::{Marks, Nodes};
use crate::rollback::CatalogRollbackGuard;
use crate::rows::{Cluster, ClusterId, Founder, Image, Key, Restoring, Rows};
use crate::tenants::write_empty_image;
use crate::{legacy, migrations};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const IMAGE_PATIENCE: Duration = Duration::from_secs(30);
/// How long, and how often, a controller looks for the mark that a new cluster's founder is making.
const MARK_PATIENCE: Duration = Duration::from_secs(3);
const MARK_PAUSE: Duration = Duration::from_millis(20);

pub struct Bootstrap {
    node: Node,
    rows: Rows,
    objects: Objects,
    nodes: Arc<Nodes>,
    pub rollback_guard: CatalogRollbackGuard,
    pub older_programs: migrations::OlderPrograms,
    default_postgres: Option<PostgresVersion>,
    /// Set once object storage is known to be marked with it.
    cluster_id: OnceLock<u128>,
    has_tested_conditional_puts: AtomicBool,
    /// The image once there is one, or why the last attempt to lay the foundation failed.
    image: watch::Sender<Option<Result<Image>>>,
}

impl Bootstrap {
    pub fn new(
        node: Node,
        rows: Rows,
        objects: Objects,
        nodes: Arc<Nodes>,
        rollback_guard: CatalogRollbackGuard,
        default_postgres: Option<PostgresVersion>,
    ) -> Self {
        let (cluster_id, has_tested_conditional_puts, image) = Default::default();
        let rows = rows.unguarded();
        Self {
            node,
            rows,
            objects,
            nodes,
            rollback_guard,
            older_programs: Default::default(),
            default_postgres,
            cluster_id,
            has_tested_conditional_puts,
            image,
        }
    }

    pub fn cluster_id(&self) -> Option<u128> {
        self.cluster_id.get().copied()
    }

    /// Whether background work may begin, some of which destroys data.
    pub fn is_laid(&self) -> bool {
        self.rollback_guard.is_vouched_for() && matches!(*self.image.borrow(), Some(Ok(_)))
    }

    pub async fn empty_image(&self) -> Result<Image> {
        let mut image = self.image.subscribe();
        tokio::time::timeout(IMAGE_PATIENCE, image.wait_for(Option::is_some)).await.ok();
        let image = image.borrow().clone();
        image.unwrap_or_else(|| Err(Error::unavailable("the cluster is still being set up")))
    }

    /// Opens the catalog for use, or says why it cannot be opened now.
    pub async fn check_catalog(&self) -> Result<()> {
        let check = async {
            self.migrate().await?;
            self.check_objects(self.update_cluster(None).await?).await?;
            self.older_programs.raise_if_all_are_gone(&self.rows).await?;
            // Whoever uses the catalog takes a node that the roster lacks for gone.
            self.nodes.learn(self.rows.all(Key::all()).await?);
            self.rollback_guard.vouch().await?;
            Marks::new(self.rows.clone()).learn_of_vouches(&self.objects).await
        };
        let verdict = check.await;
        self.rows.set_trust(verdict.clone());
        verdict
    }

    async fn migrate(&self) -> Result<()> {
        if let Some(cluster) = legacy::rows::unconverted_cluster(self.rows.raw()).await? {
            // A wrong --etcd-namespace must not upgrade another cluster. One with no image is empty.
            if cluster.empty_image.is_some() {
                self.check_objects(cluster).await?;
            }
            legacy::rows::begin(self.rows.raw()).await?;
        }
        migrations::before_opening(&self.rows).await
    }

    /// A store that takes no puts is tested later, since it takes a controller to make room in it.
    async fn check_conditional_puts(&self) -> Result<()> {
        match silt_objects::check_conditional_puts(&self.objects).await {
            Err(error) if error.is_retryable() => {
                tracing::warn!(%error, "cannot test the object storage's conditional puts yet");
                Ok(())
            }
            verdict => {
                verdict.inspect(|()| self.has_tested_conditional_puts.store(true, Ordering::SeqCst))
            }
        }
    }

    /// Makes up for a test that the start went without. Returns only if the store fails it.
    async fn check_conditional_puts_later(&self) -> Error {
        while !self.has_tested_conditional_puts.load(Ordering::SeqCst) {
            if let Err(error) = self.check_conditional_puts().await {
                return error;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        std::future::pending().await
    }

    /// Goes on from a first check of the catalog, and returns only if it must not be used.
    pub async fn uphold(&self, checked: Result<()>) -> Error {
        let error = match self.lay(checked).await {
            Ok(()) => tokio::select! {
                error = self.rollback_guard.watch() => error,
                error = self.check_conditional_puts_later() => error,
            },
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
            self.image.send_replace(Some(outcome.clone()));
            match outcome {
                Err(error) if !is_refusal(&error) => {
                    tracing::warn!(%error, "cannot set up the cluster yet");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome.map(drop),
            }
            if checked.is_err() {
                checked = self.check_catalog().await;
            }
        }
    }

    pub(crate) async fn ensure_image(&self) -> Result<Image> {
        let cluster = self.update_cluster(None).await?;
        if let Some(image) = cluster.current_image() {
            return Ok(image);
        }
        let version = match cluster.empty_image.map(|it| it.postgres).or(self.default_postgres) {
            Some(version) => version,
            None => Binaries::installed()?[0].version(),
        };
        let own = write_empty_image(&self.objects, version, None).await?;
        let chosen = self.update_cluster(Some(own)).await?.current_image().unwrap_or(own);
        if chosen != own {
            silt_layers::delete_image(&self.objects, own.id).await?;
        }
        Ok(chosen)
    }

    /// Makes the cluster's row if there is none, and gives it `image` if it has no current one.
    async fn update_cluster(&self, image: Option<Image>) -> Result<Cluster> {
        let update = self.rows.transact(|transaction| async move {
            if transaction.get(&Key::<Restoring>::all()).await?.is_some() {
                return Err(Error::conflict(
                    "a restore of the catalog is unfinished: wait for `silt catalog restore`, or \
                     run it again",
                ));
            }
            let cluster = match transaction.get(&Key::<Cluster>::all()).await? {
                Some(cluster) if cluster.current_image().is_some() || image.is_none() => {
                    return Ok(cluster);
                }
                Some(cluster) => Cluster::new(cluster.id, image),
                None => {
                    transaction.put(&Founder(self.node.name()));
                    transaction.put(&migrations::version_of_a_new_cluster());
                    Cluster::new(ClusterId(rand::random()), image)
                }
            };
            transaction.put(&cluster);
            Ok(cluster)
        });
        update.await
    }

    /// An unmarked store may be an empty mount point. So a cluster marks one store, once: through
    /// the controller that made its row, and before it has stored anything.
    async fn check_objects(&self, cluster: Cluster) -> Result<()> {
        let (ClusterId(id), is_new) = (cluster.id, cluster.empty_image.is_none());
        self.node.learn_cluster_id(id);
        let is_me = |Founder(name)| name == self.node.name();
        let may_claim = is_new && self.rows.get(&Key::all()).await?.is_none_or(is_me);
        let deadline = Instant::now() + MARK_PATIENCE;
        let outcome = loop {
            if may_claim {
                break silt_objects::claim(&self.objects, id).await;
            }
            match silt_objects::check_identity(&self.objects, Some(id)).await {
                Err(_) if is_new && Instant::now() < deadline => {
                    tokio::time::sleep(MARK_PAUSE).await;
                }
                outcome => break outcome,
            }
        };
        match outcome {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(Error::unavailable(format_args!(
                    "this is not the object storage of cluster {id:032x}: {error}. Mount it, or \
                     check --object-store"
                )))
            }
            Err(error) if error.kind() == ErrorKind::Conflict => Err(Error::conflict(
                "the object storage belongs to another catalog: check --etcd and --etcd-namespace, \
                 run `silt catalog restore` if it is lost, or give an empty --object-store",
            )),
            Err(error) => Err(error),
            Ok(()) => self.check_conditional_puts().await.inspect(|()| _ = self.cluster_id.set(id)),
        }
    }
}

/// Whether the catalog is another cluster's, or an old or damaged copy. No retry mends that.
pub fn is_refusal(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Conflict | ErrorKind::Damaged)
}
