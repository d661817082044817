//! Leaves a [ticket](silt_consensus::Ticket) at an orderly stop, and spends it at the next start.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use silt_base::Result;
use silt_wire::Role;
use tokio::time::sleep;

use super::BackgroundTasks;
use super::marks::{CATALOG_TIMEOUT, MARK_INTERVAL, ONLY_ASK};
use crate::engine::blocking;

impl BackgroundTasks {
    /// The engine must have stopped. Without a ticket, a start after a reboot must hear its peers.
    pub async fn leave_ticket(&self) -> Result<()> {
        let store = self.engine.store.clone();
        let number = store.mark().sequence;
        let control = self.node.control().with_timeout(CATALOG_TIMEOUT);
        if self.report_last_mark().await
            && store.ticket().is_none()
            && self.is_uptime_checked().await
            && control.leave_ticket(self.me(), number).await.is_ok()
        {
            store.hold_ticket(number)?;
        }
        blocking(move || store.write_ticket_file()).await
    }

    /// Says whether no ticket is left.
    pub async fn try_to_spend_ticket(&self) -> Result<bool> {
        let Some(number) = self.engine.store.ticket() else { return Ok(true) };
        // A copy that abandoned this ticket may have reported since.
        if !self.mark_catalog(ONLY_ASK).await? {
            return Ok(false);
        }
        let control = self.node.control().with_timeout(CATALOG_TIMEOUT);
        let Ok(is_valid) = control.spend_ticket(self.me(), number, self.node.boot()).await else {
            return Ok(false);
        };
        tracing::info!(is_valid, "has shown the ticket of its last stop");
        self.engine.store.note_ticket_spent(is_valid).map(|()| true)
    }

    pub(super) async fn spend_ticket(&self) -> Result<()> {
        while !self.try_to_spend_ticket().await? {
            sleep(MARK_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// A ticket begins a new epoch, in which nobody could tell that this machine had been resumed.
    async fn is_uptime_checked(&self) -> bool {
        let mut peers = self.node.dialer().directory().nodes_of(Role::Acceptor);
        peers.retain(|&peer| peer != self.me().node);
        let greetings = peers.into_iter().map(|peer| self.greet(peer));
        FuturesUnordered::from_iter(greetings).any(|it| std::future::ready(it.is_ok())).await
    }
}
