//! The authorities by which the command under `silt run` checks gateways.

use silt_api::{Client, ClientOptions};
use silt_base::{Context, Result, pem};

#[derive(Clone)]
pub struct Trust {
    /// The cluster's authority and those in `SILT_CA_FILE`, which may only be a balancer's.
    pub pem: String,
    /// Whether the gateways' authority should be among them. If not, libpq must not be given them:
    /// it would refuse a gateway that channel binding proves.
    pub covers_gateways: bool,
}

impl Trust {
    /// `None` in plain text.
    pub async fn fetch(
        client: &Client,
        options: &ClientOptions,
        tenant: &str,
    ) -> Result<Option<Self>> {
        let users = match &options.ca_file {
            Some(path) => pem::normalize(&std::fs::read(path).context(path.display())?),
            None if options.urls.iter().any(|url| url.starts_with("https:")) => String::new(),
            None => return Ok(None),
        };
        let cluster = client.authority(tenant).await?;
        let others = String::from_iter(certificates(&users).filter(|it| !cluster.pem.contains(it)));
        let covers_gateways = cluster.vouches_for_gateways || !others.is_empty();
        Ok(Some(Self { pem: cluster.pem + &others, covers_gateways }))
    }
}

/// Without the text around them, which names no authority, and may be a private key.
fn certificates(pem: &str) -> impl Iterator<Item = &str> {
    const BEGIN: &str = "-----BEGIN CERTIFICATE-----\n";
    const END: &str = "-----END CERTIFICATE-----\n";
    let parts = pem.split_inclusive(END).filter(|part| part.ends_with(END));
    parts.filter_map(|part| Some(&part[part.rfind(BEGIN)?..]))
}
