//! Hands the passwords of a source's roles to the cluster, which keeps them outside the pages.

use silt_api::{Client, FIRST_BRANCH, ImportPasswords, ImportedPassword};
use silt_base::{ClusterVersion, Context, Result};
use silt_postgres::passwords::SourcePassword;

/// Whether the cluster has a stash for pages, and takes roles' passwords.
pub async fn is_upgraded(client: &Client) -> Result<bool> {
    Ok(ClusterVersion(client.upgrade().await?.cluster_version) >= ClusterVersion::PRIMARIES)
}

pub async fn send(client: &Client, tenant: &str, all: &[SourcePassword]) -> Result<()> {
    for some in all.chunks(ImportPasswords::COUNT_MAX) {
        let convert =
            |SourcePassword { placeholder, verifier }| ImportedPassword { placeholder, verifier };
        let wanted = ImportPasswords { passwords: some.iter().cloned().map(convert).collect() };
        client.import_passwords(tenant, &wanted).await.context("storing the roles' passwords")?;
    }
    if !all.is_empty() {
        eprintln!("Roles whose passwords open {tenant}/{FIRST_BRANCH}, and no fork: {}", all.len());
    }
    Ok(())
}
