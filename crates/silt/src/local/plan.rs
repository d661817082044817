//! The nodes of a local cluster and their ports, which stay the same so that URLs do.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use clap::value_parser;
use serde::{Deserialize, Serialize};
use silt_base::{Error, NodeName, Result};
use silt_wire::Role;

use super::ports::Claims;

const PAGE_SERVERS_AT_FIRST: u16 = 2;
/// These say which cluster a command talks to. They are no settings of its nodes.
const CLIENT_VARIABLES: [&str; 4] = ["SILT_DIR", "SILT_URL", "SILT_TOKEN", "SILT_CA_FILE"];
/// Holds the key that reverses a masked copy's hashes, so no part of a cluster may have it.
pub const MASKING_KEY_VARIABLE: &str = "SILT_MASKING_KEY";

/// What `silt up` is asked for. A cluster that exists can grow, but keeps its address and its TLS.
#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// How many acceptors to run
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = value_parser!(u16).range(3..))]
    acceptors: u16,
    /// How many page servers to run [default: 2 in a new cluster]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..))]
    pageservers: Option<u16>,
    /// How many controllers to run; more than one needs etcd, named in SILT_ETCD
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    controllers: u16,
    /// How many compute hosts to run
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    compute_hosts: u16,
    /// How many gateways to run
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    gateways: u16,
    /// The address that a new cluster listens on; beyond loopback it needs --tls [default: 127.0.0.1]
    #[arg(long)]
    address: Option<IpAddr>,
    /// Have a new cluster use TLS on every port
    #[arg(long)]
    tls: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: NodeName,
    pub role: Role,
    /// For other nodes.
    pub port: u16,
    /// For users, of a controller or a gateway.
    pub public_port: u16,
    /// For metrics and health checks.
    pub monitor_port: u16,
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub address: IpAddr,
    pub tls: bool,
    /// The variables that `silt up` was given, so that `silt node start` gives them too.
    pub settings: BTreeMap<String, String>,
    pub nodes: Vec<LocalNode>,
}

impl Plan {
    pub fn new(shape: &Shape) -> Self {
        Self {
            address: shape.address.unwrap_or(Ipv4Addr::LOCALHOST.into()),
            tls: shape.tls,
            settings: BTreeMap::new(),
            nodes: Vec::new(),
        }
    }

    pub fn grown_to(mut self, shape: &Shape, claims: &mut Claims) -> Result<Self> {
        let pageservers = if self.nodes.is_empty() { PAGE_SERVERS_AT_FIRST } else { 1 };
        let wanted = [
            (Role::Controller, shape.controllers),
            (Role::Acceptor, shape.acceptors),
            (Role::PageServer, shape.pageservers.unwrap_or(pageservers)),
            (Role::Compute, shape.compute_hosts),
            (Role::Gateway, shape.gateways),
        ];
        for (role, count) in wanted {
            while self.nodes_of(role).count() < count.into() {
                let taken = Vec::from_iter(self.nodes.iter().map(|node| node.port));
                let (name, port) = (self.free_name(role)?, claims.next_node(self.address, &taken)?);
                let (public_port, monitor_port) = (port + 1, port + 2);
                self.nodes.push(LocalNode { name, role, port, public_port, monitor_port });
            }
        }
        self.settings.extend(settings_in_environment());
        self.check(shape).map(|()| self)
    }

    /// Refuses what could never start, since a plan is remembered.
    fn check(&self, shape: &Shape) -> Result<()> {
        let has_etcd = self.settings.get("SILT_ETCD").is_some_and(|urls| !urls.is_empty());
        let complaint = if shape.tls && !self.tls {
            "this cluster was made without --tls, and cannot change".to_owned()
        } else if shape.address.is_some_and(|wanted| wanted != self.address) {
            format!("this cluster was made for the address {}, and cannot change", self.address)
        } else if !self.tls && !self.address.is_loopback() {
            format!("{} is not a loopback address, so it needs --tls", self.address)
        } else if shape.controllers > 1 && !has_etcd {
            "several controllers need etcd: name it in SILT_ETCD".to_owned()
        } else {
            return crate::serve::check_variables();
        };
        Err(Error::invalid(complaint))
    }

    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn socket(&self, port: u16) -> SocketAddr {
        SocketAddr::new(self.address, port)
    }

    /// Such as `acceptor-4`. A node that was removed leaves a gap in the numbers.
    fn free_name(&self, role: Role) -> Result<NodeName> {
        let mut names = (1..).map(|number| format!("{role}-{number}"));
        let is_free = |name: &String| self.nodes.iter().all(|node| node.name.as_str() != name);
        names.find(is_free).expect("numbers do not run out").parse()
    }
}

fn settings_in_environment() -> impl Iterator<Item = (String, String)> {
    std::env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
        .filter(|(name, _)| name.starts_with("SILT_") || name.starts_with("AWS_"))
        .filter(|(name, _)| !CLIENT_VARIABLES.contains(&name.as_str()))
        .filter(|(name, _)| name != MASKING_KEY_VARIABLE)
}
