//! Keeps a writer's credentials young. An acceptor that has never heard of a timeline takes young
//! ones as proof that it was not deleted, and so needs no controller.

use std::time::Duration;

use silt_base::planted;
use silt_wire::{Dialer, Node, Token};
use tokio::time::sleep;

/// Acceptors take credentials as young for twelve hours, so several renewals may fail.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30 * 60);

/// `dialer` bears the credentials, of which `first` is the first issue.
pub async fn renew_forever(node: Node, dialer: Dialer, first: Token) {
    let is_hurried = planted::is_on("hours-pass-at-once");
    loop {
        sleep(if is_hurried { Duration::from_secs(1) } else { RENEWAL_INTERVAL }).await;
        match node.control().renew_credentials(first.clone()).await {
            Ok(token) => {
                dialer.renew_token(token);
                tracing::info!("renewed a compute's credentials");
            }
            Err(error) => tracing::debug!(%error, "cannot renew a compute's credentials"),
        }
    }
}
