//! Chooses the acceptors that witness the catalog's edition, and calls them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use silt_base::waits::{self, On};
use silt_base::{Member, NodeName, planted};
use silt_consensus::witness::{Appointment, CatalogMark, Verdict};
use silt_wire::Dialer;
use silt_wire::protocol::log;

use crate::cluster::{Nodes, placement};

const PATIENCE: Duration = Duration::from_secs(2);

pub struct Witnesses {
    /// The one that calls them.
    pub controller: NodeName,
    pub nodes: Arc<Nodes>,
    pub dialer: Dialer,
}

impl Witnesses {
    /// Acceptors in as many zones as there are, if enough of them are well.
    pub fn candidates(&self) -> Option<Vec<Member>> {
        placement::witnesses(&self.nodes.roster()).filter(|_| !planted::is_on("no-witnesses"))
    }

    pub async fn do_most_answer(&self, members: &[Member]) -> bool {
        let calls = members
            .iter()
            .map(|&member| async move { self.client(member).witness_catalog(member, None).await });
        2 * join_all(calls).await.iter().flatten().count() > members.len()
    }

    pub fn should_be_replaced(&self, appointment: &Appointment) -> bool {
        placement::has_better_witnesses(&self.nodes.roster(), &appointment.members)
    }

    /// Whether most are on other disks or have been removed, so that no waiting would bring their word.
    pub fn are_lost(&self, appointment: &Appointment) -> bool {
        let roster = self.nodes.roster();
        let is_in_place =
            |it: &&Member| roster.get(it.node).is_some_and(|at| at.row.member() == Some(**it));
        appointment.members.iter().filter(is_in_place).count() < appointment.majority()
    }

    pub fn are_down(&self, appointment: &Appointment) -> bool {
        let roster = self.nodes.roster();
        let running = appointment.members.iter().filter(|it| !roster.is_down(it.node));
        running.count() < appointment.majority()
    }

    /// Whether a controller has gone with its lease, so that they cannot be dismissed unheard.
    pub fn has_lost_a_holder(&self, appointment: &Appointment, own_start: u64) -> bool {
        let is_leader = self.nodes.is_leader();
        appointment.holders.iter().any(|(&holder, &start)| match holder == self.controller {
            true => start != own_start,
            false => is_leader && self.nodes.roster().is_down(holder),
        })
    }

    /// Succeeds once a majority has stored `mark`. Otherwise returns what those hold that refuse it.
    pub async fn show(
        &self,
        appointment: &Appointment,
        mark: &CatalogMark,
    ) -> Result<(), Vec<CatalogMark>> {
        waits::on(On::Quorum, self.tally(appointment, mark, Some(mark))).await
    }

    /// Like [`Self::show`], but they store nothing.
    pub async fn ask(
        &self,
        appointment: &Appointment,
        mark: &CatalogMark,
    ) -> Result<(), Vec<CatalogMark>> {
        self.tally(appointment, mark, None).await
    }

    fn client(&self, member: Member) -> log::Client {
        log::Client::new(&self.dialer, member.node).with_timeout(PATIENCE)
    }

    async fn tally(
        &self,
        appointment: &Appointment,
        mark: &CatalogMark,
        shown: Option<&CatalogMark>,
    ) -> Result<(), Vec<CatalogMark>> {
        // In tasks of their own, so that the slowest witness gets the mark too.
        let mut calls = FuturesUnordered::from_iter(appointment.members.iter().map(|&member| {
            let (client, shown) = (self.client(member), shown.cloned());
            tokio::spawn(async move { client.witness_catalog(member, shown).await })
        }));
        let (mut agreed, mut refusals) = (0, Vec::new());
        while agreed < appointment.majority() {
            match calls.next().await {
                Some(Ok(Ok(held))) if held.judge(mark) == Verdict::Refuse => refusals.push(held),
                Some(Ok(Ok(_))) => agreed += 1,
                Some(failure) => tracing::debug!(?failure, "a witness does not answer"),
                None => return Err(refusals),
            }
        }
        Ok(())
    }
}
