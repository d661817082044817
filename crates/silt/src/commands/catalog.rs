//! `silt catalog`: the snapshots of the catalog. Only a release needs a running node.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use serde_json::json;
use silt_base::{Context as _, Error, Result};
use silt_controller::CatalogOptions;
use silt_controller::snapshots::{self, Restored, Snapshot};
use silt_objects::Objects;

use crate::context::Context;
use crate::local::LocalCluster;
use crate::output::{table, time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the snapshots in object storage, newest first
    Snapshots(Place),
    /// Fill an empty catalog from a snapshot, while every controller is stopped
    Restore {
        /// Its name in `silt catalog snapshots` [default: the newest]
        #[arg(long)]
        snapshot: Option<String>,
        /// Give up the changes that were made to the catalog after the snapshot; see the runbook
        #[arg(long)]
        accept_loss: bool,
        #[command(flatten)]
        place: Place,
    },
    /// Free space again after an old catalog was accepted; no newer one can be put back then
    Release {
        /// The edition that was given up, which `silt status` names
        edition: u64,
    },
}

/// With neither `--dir` nor `--config`, the cluster of `silt up` supplies what is not given.
#[derive(clap::Args)]
pub struct Place {
    /// The controllers' TOML file, for the options below
    #[arg(long, env = "SILT_CONFIG")]
    config: Option<PathBuf>,
    /// Object storage: a directory, or s3://bucket/prefix with the AWS_* variables
    #[arg(long, env = "SILT_OBJECT_STORE")]
    object_store: Option<String>,
    /// The controller's directory, for an embedded catalog
    #[arg(long, env = "SILT_NODE_DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    catalog: CatalogOptions,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match &self {
            Self::Snapshots(place) => list(context, &place.objects(context)?).await,
            Self::Release { edition } => {
                context.client()?.release_deletions(*edition).await?;
                context.output.show(&json!({}), "Deletions are not held any more.")
            }
            Self::Restore { snapshot, accept_loss, place } => {
                let objects = place.objects(context)?;
                let catalog = place.catalog.open(&place.directory()?, None).await;
                let catalog = catalog.context("the catalog to restore into must be empty")?;
                let restore =
                    snapshots::restore(&catalog, &objects, snapshot.as_deref(), *accept_loss);
                report(context, restore.await?)
            }
        }
    }
}

impl Place {
    /// With no cluster's id, the store can only be read.
    fn objects(&self, context: &Context) -> Result<Objects> {
        let is_local = !context.is_remote() && LocalCluster::exists_in(&context.local_dir);
        if is_local && self.dir.is_none() && self.config.is_none() {
            // S3's client takes its settings from the environment alone.
            let mut again = context.local()?.command_in_place_of_controller()?;
            return Err(again.args(std::env::args_os().skip(1)).exec().into());
        }
        let location = self.object_store.as_deref().ok_or_else(|| {
            Error::invalid("give the controllers' --object-store or --config, or set SILT_DIR")
        })?;
        silt_objects::open_for_cluster(location, || None)
    }

    fn directory(&self) -> Result<PathBuf> {
        match &self.dir {
            _ if !self.catalog.etcd.is_empty() => Ok(PathBuf::new()),
            Some(dir) => crate::private_directory::create(dir).map(|()| dir.clone()),
            None => Err(Error::invalid("give the controllers' --etcd, or the controller's --dir")),
        }
    }
}

fn describe(snapshot: &Snapshot) -> serde_json::Value {
    json!({ "name": snapshot.to_string(), "taken_at": snapshot.taken_at(), "edition": snapshot.edition })
}

async fn list(context: &Context, objects: &Objects) -> Result<()> {
    let stored = snapshots::list(objects).await?;
    let rows =
        stored.iter().map(|it| [it.to_string(), time(it.taken_at()), it.edition.to_string()]);
    let json = Vec::from_iter(stored.iter().map(describe));
    context.output.show(&json, table(["NAME", "TAKEN", "EDITION"], rows))
}

fn report(context: &Context, restored: Restored) -> Result<()> {
    let Restored { snapshot, rows, has_lost_changes, lost_branches } = restored;
    let sequel = match has_lost_changes {
        true => "Later changes are undone: go on with \"The catalog\" in docs/runbook.md.",
        false => "Object storage knows of no later change. Start all nodes: acceptors may.",
    };
    let json = json!({
        "snapshot": describe(&snapshot),
        "rows": rows,
        "has_lost_changes": has_lost_changes,
        "lost_branches": lost_branches,
    });
    let losses = String::from_iter(
        lost_branches
            .iter()
            .map(|it| format!("\nCannot recover the later branch {}: {}", it.target, it.detail)),
    );
    let taken_at = time(snapshot.taken_at());
    context
        .output
        .show(&json, format_args!("Restored {rows} rows as of {taken_at}. {sequel}{losses}"))
}
