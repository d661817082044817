//! Leaves a [ticket](silt_consensus::Ticket) at an orderly stop, and uses it up at the next start.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use silt_base::{Member, Result};
use silt_wire::Role;
use tokio::time::sleep;

use super::BackgroundTasks;
use super::marks::{CATALOG_TIMEOUT, MARK_INTERVAL, ONLY_ASK, STORE_TIMEOUT};
use crate::engine::blocking;

impl BackgroundTasks {
    /// The engine must have stopped. Without a ticket, a start after a reboot must hear all peers.
    pub async fn leave_ticket(&self) -> Result<()> {
        let store = self.engine.store.clone();
        let number = store.mark().sequence;
        let control = self.node.control().with_timeout(CATALOG_TIMEOUT);
        let (is_reported, witnesses) = tokio::join!(self.report_last_mark(), self.running_peers());
        if is_reported
            && !witnesses.is_empty()
            // The new one replaces the last, after which nobody could tell whether a copy had spent that.
            && self.try_to_spend_ticket(CATALOG_TIMEOUT).await?
            && control.leave_ticket(self.me(), number).await.is_ok()
        {
            blocking(move || store.hold_ticket(number, witnesses)).await?;
        }
        Ok(())
    }

    /// Turns to the catalog and the witnesses at once, since either will do and either may be silent.
    pub async fn use_up_ticket(&self) -> Result<()> {
        let witnesses = self.engine.store.untold_witnesses();
        let telling = async {
            try_join_all(witnesses.into_iter().map(|it| self.tell_witness(it))).await?;
            tracing::info!("no peer is left to tell of this start");
            Ok(())
        };
        tokio::try_join!(self.spend_ticket(), telling).map(drop)
    }

    async fn spend_ticket(&self) -> Result<()> {
        while !self.try_to_spend_ticket(STORE_TIMEOUT).await? {
            sleep(MARK_INTERVAL).await;
        }
        Ok(())
    }

    /// Says whether none is left unspent.
    async fn try_to_spend_ticket(&self, patience: Duration) -> Result<bool> {
        let store = &self.engine.store;
        let Some(number) = store.unspent_ticket() else { return Ok(true) };
        let control = self.node.control().with_timeout(patience);
        // A copy that knew nothing of this ticket may have reported since.
        if self.mark_catalog(ONLY_ASK).await?
            && let Ok(is_valid) = control.spend_ticket(self.me(), number, store.spender()).await
        {
            tracing::info!(is_valid, "has shown the ticket of its last stop");
            return store.note_ticket_spent(is_valid).map(|()| true);
        }
        Ok(false)
    }

    async fn tell_witness(&self, witness: Member) -> Result<()> {
        let store = &self.engine.store;
        while store.untold_witnesses().contains(&witness) {
            match self.exchange_marks(witness).await {
                Ok(()) => store.note_witness_told(witness)?,
                Err(_) => sleep(MARK_INTERVAL).await,
            }
        }
        Ok(())
    }

    /// They also check our uptime, since after a reboot nobody could tell that this machine had been resumed.
    pub(super) async fn running_peers(&self) -> BTreeSet<Member> {
        let mut peers = self.node.dialer().directory().nodes_of(Role::Acceptor);
        peers.retain(|&peer| peer != self.me().node);
        let greetings = join_all(peers.into_iter().map(|peer| self.greet(peer))).await;
        greetings.into_iter().flatten().map(|(peer, _)| peer).collect()
    }
}
