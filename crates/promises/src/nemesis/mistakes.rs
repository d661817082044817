//! The mistakes that an operator makes in one node's configuration.

use std::fs;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::Result;

use super::cluster::{Cluster, PEER_PORT};
use super::node::{Kind, Node};

/// Where the real directory is while the node runs on an empty one.
const UNMOUNTED: &str = "unmounted";
/// Nothing listens there.
const NOWHERE: &str = "127.0.0.254";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    /// Another cluster's, or this one's from before a rotation.
    Secrets,
    /// TLS in a cluster without, or the reverse.
    Transport,
    Address,
    Controllers,
    /// An empty prefix of the right bucket.
    ObjectStore,
    ObjectEndpoint,
    /// An empty part of the right etcd.
    Catalog,
    Postgres,
    /// An empty one, as when a volume is not mounted yet. The real one comes back afterwards.
    Directory,
}

/// Starts `node` with some mistake.
pub fn start_with_one(cluster: &Cluster, node: &Node, random: &mut impl Rng) -> Result<Mistake> {
    use Mistake::*;
    let is_frail = cluster.of(node.kind).next().is_some_and(|first| first.name == node.name);
    let own: &[Mistake] = match node.kind {
        Kind::Controller => &[ObjectStore, ObjectEndpoint, Catalog, Catalog],
        // What it acknowledges from there is lost, so this must always be the same minority.
        Kind::Acceptor if is_frail => &[ObjectStore, ObjectEndpoint, Directory, Directory],
        Kind::Acceptor => &[ObjectStore, ObjectEndpoint],
        Kind::Pageserver => &[ObjectStore, ObjectStore, ObjectEndpoint, Directory],
        Kind::Compute => &[Postgres, Directory],
        Kind::Gateway | Kind::Objects | Kind::Etcd => &[],
    };
    let all = [&[Secrets, Transport, Address, Controllers], own].concat();
    let mistake = *all.choose(random).expect("there are some");
    eprintln!("{} starts with the wrong {mistake:?}", node.name);
    match mistake {
        Secrets => node.start_with_flag("--secrets", &cluster.wrong_secrets.to_string_lossy()),
        Transport => node.start_with(&[("SILT_PLAINTEXT", &cluster.target.has_tls().to_string())]),
        Address => node.start_with(&[("SILT_ADVERTISE", NOWHERE)]),
        Controllers => node.start_with_flag("--controllers", &format!("{NOWHERE}:{PEER_PORT}")),
        ObjectStore => node.start_with_flag("--object-store", "s3://silt/elsewhere"),
        ObjectEndpoint => node.start_with(&[("AWS_ENDPOINT", &format!("http://{NOWHERE}:1"))]),
        Catalog => node.start_with(&[("SILT_ETCD_NAMESPACE", "elsewhere/")]),
        Postgres => node.start_with(&[("SILT_POSTGRES_BIN", "/nowhere")]),
        Directory => {
            fs::create_dir_all(node.dir())?;
            fs::rename(node.dir(), node.disk.join(UNMOUNTED))?;
            node.start()
        }
    }?;
    Ok(mistake)
}

impl Mistake {
    /// The node must have been killed.
    pub async fn undo(self, node: &Node) -> Result<()> {
        if self == Self::Directory {
            node.wipe().await?;
            fs::rename(node.disk.join(UNMOUNTED), node.dir())?;
        }
        Ok(())
    }
}
