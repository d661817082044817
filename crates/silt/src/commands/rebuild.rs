//! `silt rebuild`.

use std::path::PathBuf;
use std::time::Duration;

use silt_api::{NodeRole, NodeState};
use silt_base::{Context as _, Error, Result};
use silt_controller::CatalogOptions;

use super::rescue::Rescue;
use crate::context::Context;
use crate::local::{LocalCluster, Shape};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// As many as a branch needs to be written again.
const ACCEPTORS_MIN: usize = 3;

#[derive(clap::Args)]
#[command(after_help = "\
Stop every controller first. Without SILT_URL this rebuilds the local cluster, whose SILT_DIR needs
only secrets/ and its object storage. With it, give the controllers' own options, and start the
nodes when the command says so.

Example: silt rebuild --object-store s3://bucket/silt --etcd https://etcd-1:2379")]
pub struct Rebuild {
    /// The cluster's object storage: a directory or s3://bucket/prefix
    #[arg(long, env = "SILT_OBJECT_STORE")]
    object_store: Option<String>,
    #[command(flatten)]
    catalog: CatalogOptions,
    /// The controller's directory, if the catalog is not on etcd
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Restore the catalog, and leave the rest to you
    #[arg(long, conflicts_with = "accept_loss")]
    catalog_only: bool,
    /// Give up the acceptors that are missing, and any commits that only they have
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten, next_help_heading = "A local cluster")]
    shape: Shape,
}

impl Rebuild {
    pub async fn run(self, context: &Context) -> Result<()> {
        if self.catalog_only {
            let restored = self.restore().await?;
            return context.output.show(&restored, describe(&restored));
        } else if context.is_remote() {
            eprintln!("{}\nStart the nodes now.", describe(&self.restore().await?));
        } else {
            if !context.local_dir.join("secrets").exists() {
                let dir = context.local_dir.display();
                return Err(Error::not_found(format_args!("put the cluster's secrets/ in {dir}")));
            }
            let cluster = LocalCluster::prepare(&context.local_dir, &self.shape)?;
            eprint!("{}", cluster.restore_catalog().await?);
            cluster.start(cluster.nodes()).await?;
            cluster.start_supervisor().await?;
        }
        until_acceptors_are_heard(context).await?;
        Rescue::of_all(self.accept_loss).run(context).await
    }

    async fn restore(&self) -> Result<silt_controller::Restored> {
        let location = self.object_store.as_deref();
        let objects =
            silt_objects::open(location.ok_or_else(|| Error::invalid("give --object-store"))?)?;
        let dir = match (&self.dir, self.catalog.etcd.is_empty()) {
            (None, true) => return Err(Error::invalid("give --etcd, or the controller's --dir")),
            (Some(dir), true) => crate::private_directory::create(dir).map(|()| dir.clone())?,
            (_, false) => PathBuf::new(),
        };
        let catalog = self.catalog.open(&dir, None).await?;
        silt_controller::restore(catalog, &objects).await.context("restore the catalog")
    }
}

fn describe(restored: &silt_controller::Restored) -> String {
    let silt_controller::Restored { as_of, tenants, branches, damage } = restored;
    let damage = damage.iter().map(|it| format!("\nLater changes are lost to damage: {it}"));
    let summary =
        format!("Restored the catalog as of {as_of}. Tenants: {tenants}. Branches: {branches}.");
    [summary].into_iter().chain(damage).collect()
}

/// Until then, nobody knows which of the disks in the backup still exist.
async fn until_acceptors_are_heard(context: &Context) -> Result<()> {
    let client = context.client()?;
    loop {
        let mut nodes = match client.nodes().await {
            Err(error) if error.is_retryable() => Vec::new(),
            nodes => nodes?,
        };
        nodes.retain(|node| node.role == NodeRole::Acceptor);
        let count = |state| nodes.iter().filter(|node| node.state == state).count();
        if count(NodeState::Starting) == 0 && count(NodeState::Up) >= ACCEPTORS_MIN {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
