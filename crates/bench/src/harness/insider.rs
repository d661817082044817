//! Calls a branch's page servers and acceptors directly, as the cluster's own nodes do.

use std::path::PathBuf;
use std::sync::Arc;

use silt_api::{Client, NodeRole, NodeState};
use silt_base::{ComputeId, Error, Lineage, Lsn, Result};
use silt_log_client::Acceptors;
use silt_page_client::{PageClient, Routes, Servers};
use silt_wire::protocol::{control, pages};
use silt_wire::{ComputeMode, Dialer, Directory, NodeEntry, Principal, Role, Secrets};

use super::Branch;

/// The secrets of the cluster's nodes.
#[derive(Clone)]
pub struct Credentials {
    pub directory: PathBuf,
    pub uses_tls: bool,
}

pub struct Insider {
    secrets: Secrets,
    /// Dials as a page server, which may read any log.
    dialer: Dialer,
    lineage: Arc<Lineage>,
    routes: Routes,
}

impl Insider {
    pub(super) async fn new(api: &Client, with: &Credentials, branch: &Branch) -> Result<Self> {
        let nodes = api.nodes().await?;
        let directory = Directory::default();
        directory.learn(nodes.iter().filter_map(|node| {
            let role = Role::ALL.into_iter().find(|role| role.as_str() == node.role.to_string())?;
            Some((node.name, NodeEntry { role, address: node.address.clone() }))
        }));
        let controller = nodes
            .iter()
            .find(|node| node.role == NodeRole::Controller && node.state == NodeState::Up)
            .ok_or_else(|| Error::unavailable("no controller is up"))?;

        let secrets = Secrets::load(&with.directory, Role::Controller)?;
        let dialer = Dialer::new(directory, &secrets, with.uses_tls)?;
        let controller = control::Client::new(&dialer, controller.name);
        let (lineage, routes) =
            controller.locate(branch.tenant.clone(), branch.name.clone()).await?;
        let dialer = dialer.with_token(secrets.sign(&Principal::Node(Role::PageServer))?);
        Ok(Self { secrets, dialer, lineage, routes })
    }

    /// A client with the credentials of a new compute, and so with connections of its own.
    pub fn compute(&self) -> Result<PageClient> {
        let (id, lineage) = (ComputeId::generate(), self.lineage.clone());
        let token = self.secrets.sign(&Principal::Compute {
            id,
            lineage,
            mode: ComputeMode::Writer,
            issued_at: std::time::SystemTime::now(),
        })?;
        let servers = Servers::new(self.dialer.with_token(token));
        Ok(PageClient::for_compute(servers, self.lineage.clone(), self.routes.clone()))
    }

    /// Whether any of the branch's own log has become layers in object storage.
    pub async fn has_uploads(&self) -> Result<bool> {
        let token = self.secrets.sign(&Principal::Node(Role::Controller))?;
        let owner = self.routes.iter().flatten().next();
        let owner = *owner.ok_or_else(|| Error::unavailable("no page server is up"))?;
        let subject = pages::Subject { lineage: Some(self.lineage.clone()), shard: 0 };
        let stored =
            pages::Client::new(&self.dialer.with_token(token), owner).scrub(subject).await?;
        Ok(stored.reaches > self.start())
    }

    /// Where the branch's own log begins.
    pub fn start(&self) -> Lsn {
        self.lineage.timeline.start
    }

    /// The branch's own log up to `end`, all of which its acceptors must still hold.
    pub async fn log(&self, end: Lsn) -> Result<Vec<u8>> {
        let no_archive = tempfile::tempdir()?;
        let objects = silt_objects::open(&no_archive.path().to_string_lossy())?;
        let log = Acceptors::new(&self.dialer).log(self.lineage.tenant, &self.lineage.timeline);
        let (mut reader, mut bytes) = (log.reader(self.start(), objects), Vec::new());
        while reader.position() < end {
            bytes.extend_from_slice(&reader.read(end).await?);
        }
        bytes.truncate(end.since(self.start()) as usize);
        Ok(bytes)
    }
}
