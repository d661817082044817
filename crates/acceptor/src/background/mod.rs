//! What an acceptor does unasked. Only recovery looks at a timeline that holds no log.

mod catch_up;
mod enrolment;
mod marks;
mod offload;
mod recovery;
mod repair;
mod reports;
mod schedule;
mod ticket;
mod trim;
mod vouching;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use silt_base::{Member, Membership, Result};
use silt_objects::Objects;
use silt_wire::Node;

use crate::Options;
use crate::engine::Engine;

const CONTROLLER_LOOK_INTERVAL: Duration = Duration::from_millis(100);

pub struct BackgroundTasks {
    node: Node,
    options: Options,
    engine: Arc<Engine>,
    objects: OnceLock<Objects>,
    /// No report to the catalog, by this process or an earlier one on this copy of the disk, has
    /// named a higher sequence. Nobody else reports, so a higher mark there is of another copy.
    highest_report: AtomicU64,
}

impl BackgroundTasks {
    pub fn new(node: &Node, options: &Options, engine: &Arc<Engine>) -> Self {
        if node.options().controllers.is_empty() {
            engine.store.standing.note_belonging();
        }
        Self {
            node: node.clone(),
            options: options.clone(),
            engine: engine.clone(),
            objects: OnceLock::new(),
            highest_report: engine.store.mark().sequence.into(),
        }
    }

    /// Returns only with a reason to give up the disk.
    pub async fn run(&self) -> Result<()> {
        let (trims, due) = tokio::sync::mpsc::channel(trim::TRIMS_AT_ONCE);
        tokio::select! {
            result = self.report_marks() => result,
            result = self.keep_asking_peers() => result,
            result = self.keep_asking_catalog() => result,
            result = self.check_stops() => result,
            result = self.repair_damage() => result,
            result = self.catch_up_with_peers() => result,
            never = self.hear_peers() => never,
            never = self.report_logs(trims) => never,
            never = self.trim_uploaded(due) => never,
            never = self.offload_when_cramped() => never,
            never = self.catch_up_laggards() => never,
            never = self.keep_tombstones_without_controllers() => never,
        }
    }

    /// No credentials are renewed then, and only a disk that has forgotten nothing can trust old ones.
    async fn keep_tombstones_without_controllers(&self) -> Result<()> {
        let controllers = self.node.controllers();
        loop {
            let is_served =
                controllers.cluster_id().borrow().is_some() && !controllers.are_all_unfit();
            self.engine.store.allow_forgetting(is_served);
            tokio::time::sleep(CONTROLLER_LOOK_INTERVAL).await;
        }
    }

    /// Opened on first use, because an acceptor must start and vote while object storage is down.
    fn objects(&self) -> Result<&Objects> {
        if let Some(objects) = self.objects.get() {
            return Ok(objects);
        }
        let opened =
            silt_objects::open_for_cluster(self.node.object_store()?, self.node.cluster_id())?;
        Ok(self.objects.get_or_init(|| opened))
    }

    fn me(&self) -> Member {
        self.engine.store.member()
    }

    /// Our place among a timeline's members. Work that any of them can do is started in this order.
    fn rank(&self, membership: &Membership) -> u32 {
        membership.everyone().position(|member| member == self.me()).unwrap_or(0) as u32
    }
}
