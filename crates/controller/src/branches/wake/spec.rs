//! Turns a plan into the message for its host, whose form hosts of the previous release read too.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use silt_base::{BootId, ClusterVersion, Lineage, Lsn, Result, Term, planted};
use silt_wire::protocol::compute::ComputeSpec;
use silt_wire::protocol::pages::Routes;
use silt_wire::{ComputeMode, Principal};

use super::Waker;
use super::plan::{ComputeConfig, ComputePlan};
use crate::branches::logins::LoginPolicy;
use crate::cluster::Shards;
use crate::history::{Ancestry, History};

static BOOT: LazyLock<BootId> = LazyLock::new(BootId::generate);

/// Where a compute finds its pages.
#[derive(Clone)]
pub struct Storage {
    pub lineage: Arc<Lineage>,
    pub routes: Routes,
    is_from_0_1: bool,
    uploaded: Lsn,
}

impl Storage {
    /// `ancestry` is that of the plan's timeline, which has uploaded nothing.
    pub fn new(plan: &ComputePlan, ancestry: &Ancestry, routes: Routes) -> Self {
        let shard_count = plan.shards.count;
        let lineage = Lineage { shard_count, ..Arc::unwrap_or_clone(ancestry.lineage()) };
        let (is_from_0_1, uploaded) = (ancestry.is_from_0_1(), Lsn::ZERO);
        Self { lineage: Arc::new(lineage), routes, is_from_0_1, uploaded }
    }

    /// No decision depends on this, so it can be read beside the commit.
    pub async fn read(
        history: Arc<History>,
        shards: Arc<Shards>,
        plan: ComputePlan,
    ) -> Result<Self> {
        let routes = shards.routes(plan.timeline.tenant.id);
        let uploaded = async {
            match plan.mode == ComputeMode::Writer && plan.first_members().is_none() {
                true => history.uploaded(&plan.timeline).await,
                false => Ok(Lsn::ZERO),
            }
        };
        let (ancestry, routes, uploaded) =
            tokio::try_join!(history.ancestry(&plan.timeline), routes, uploaded)?;
        Ok(Self { uploaded, ..Self::new(&plan, &ancestry, routes) })
    }
}

/// What differs between two attempts to start one compute. [`ComputeSpec`] explains the fields.
#[derive(Clone, Copy)]
pub struct StartOptions {
    pub may_decline: bool,
    pub awaits_announcement: bool,
}

impl Waker {
    pub(super) fn spec(
        &self,
        version: ClusterVersion,
        plan: &ComputePlan,
        Storage { lineage, routes, is_from_0_1, uploaded }: Storage,
        StartOptions { may_decline, awaits_announcement }: StartOptions,
    ) -> Result<ComputeSpec> {
        // These name every field, so that a new one cannot be left out of the message.
        let LoginPolicy { has_superuser, is_app_ordinary } = plan.logins;
        let ComputeConfig { is_fork, is_protected } = plan.config;
        let (id, mode) = (plan.compute.id, plan.mode);
        let hours_old = if planted::is_on("hours-pass-at-once") { 13 } else { 0 };
        let issued_at = self.history.clocks.date_of_issue() - Duration::from_hours(hours_old);
        let bearer = Principal::Compute { id, lineage: lineage.clone(), mode, issued_at };
        let token = self.secrets.sign(&bearer)?;
        let host = plan.compute.host;
        // Only the owner has what a branch has written itself at hand.
        let stand_ins = match is_fork && plan.first_members().is_some() {
            true => self.shards.stand_ins(&lineage, &routes, host),
            false => Vec::new(),
        };
        Ok(ComputeSpec {
            id,
            label: plan.label.clone(),
            lineage,
            mode,
            is_fork,
            is_protected,
            has_superuser,
            is_app_ordinary,
            follows_origins: true,
            logs_unlogged_changes: version >= ClusterVersion::FAITHFUL_COPIES,
            is_disposable: false,
            released_claim: Term(0),
            may_decline,
            is_first_writer: plan.first_members().is_some(),
            uploaded,
            awaits_announcement,
            is_from_0_1,
            controller_boot: *BOOT,
            routes,
            stand_ins,
            near_servers: self.shards.servers_beside(host),
            token,
        })
    }
}
