//! Real credentials, for calling nodes directly.

use std::sync::Arc;

use silt_base::{ComputeId, Lineage};
use silt_wire::protocol::{control, pages};
use silt_wire::{ComputeMode, Dialer, Directory, NodeEntry, Principal, Role, Secrets, Token};

use crate::Cluster;

/// For calls about a tenant's first branch.
pub struct Credentials {
    pub dialer: Dialer,
    pub lineage: Arc<Lineage>,
    pub token: Token,
}

impl Credentials {
    pub async fn of_controller(cluster: &Cluster, tenant: &str) -> Self {
        let api = cluster.api().await;
        let directory = Directory::default();
        directory.learn(api.nodes().await.unwrap().into_iter().map(|node| {
            let role = Role::ALL.into_iter().find(|role| role.as_str() == node.role.to_string());
            (node.name, NodeEntry { role: role.unwrap(), address: node.address })
        }));
        let uses_tls = cluster.api_url().await.starts_with("https:");
        let secrets = secrets(cluster, Role::Controller);
        let dialer = Dialer::new(directory, &secrets, uses_tls).unwrap();
        let controller = control::Client::new(&dialer, "controller-1".parse().unwrap());
        let (lineage, _routes) = controller.locate(tenant.into(), "main".into()).await.unwrap();
        Self { dialer, lineage, token: secrets.token().clone() }
    }

    pub async fn of_writer(cluster: &Cluster, tenant: &str) -> Self {
        let Self { dialer, lineage, .. } = Self::of_controller(cluster, tenant).await;
        let (id, mode) = (ComputeId::generate(), ComputeMode::Writer);
        let issued_at = std::time::SystemTime::now();
        let compute = Principal::Compute { id, lineage: lineage.clone(), mode, issued_at };
        let token = secrets(cluster, Role::Controller).sign(&compute).unwrap();
        Self { dialer: dialer.with_token(token.clone()), lineage, token }
    }

    /// A client that shares its connection with no other.
    pub fn connect_anew(&self, name: &str) -> pages::Client {
        pages::Client::new(&self.dialer.with_token(self.token.clone()), name.parse().unwrap())
    }

    pub fn server(&self, name: &str) -> pages::Client {
        pages::Client::new(&self.dialer, name.parse().unwrap())
    }
}

fn secrets(cluster: &Cluster, role: Role) -> Secrets {
    Secrets::load(&cluster.dir().join("secrets"), role).unwrap()
}
