//! An empty branch that lasts only as long as the work on it.

use std::time::Duration;

use silt_api::{Client, CreateEmptyBranch, UpdateBranch, UrlQuery};
use silt_base::{ErrorKind, Result};
use silt_logical::Target;

use crate::commands::sanitize::superuser_name;
use crate::interruption::StopRequests;

/// If this process is killed, the branch expires after so long.
const TIME_TO_LIVE: Duration = Duration::from_secs(3600);

/// Gives `work` the name and the URLs of a new, empty branch, and then purges that if it is left.
pub async fn on_empty_branch<T>(
    client: &Client,
    tenant: &str,
    stop: &mut StopRequests,
    work: impl AsyncFnOnce(&str, &Target) -> Result<T>,
) -> Result<T> {
    let name = &format!("import-{:08x}", rand::random::<u32>());
    let ttl_seconds = Some(TIME_TO_LIVE.as_secs());
    let work = async {
        client.create_empty_branch(tenant, name, &CreateEmptyBranch { ttl_seconds }).await?;
        let url =
            async |admin| client.url(tenant, name, UrlQuery { at: None, admin }).await?.url.parse();
        let (app, admin, superuser) =
            tokio::try_join!(url(false), url(true), superuser_name(client))?;
        work(name, &Target { app, admin, superuser }).await
    };
    let renew = async {
        loop {
            tokio::time::sleep(TIME_TO_LIVE / 6).await;
            client.update_branch(tenant, name, &UpdateBranch::expire_after(ttl_seconds)).await.ok();
        }
    };
    let outcome = tokio::select! {
        outcome = stop.interrupt(work) => outcome,
        never = renew => never,
    };
    if let Err(error) = client.remove_branch(tenant, name, true).await
        && outcome.is_ok()
        && error.kind() != ErrorKind::NotFound
    {
        eprintln!("warning: {tenant}/{name} stays until it expires: {error}");
    }
    outcome
}
