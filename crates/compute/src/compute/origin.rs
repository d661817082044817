//! The moment of its timeline at which a compute begins. It is also the first floor.

use std::sync::Arc;
use std::time::SystemTime;

use silt_base::{Context, Lsn, Result, TenantSettings, planted};
use silt_page_client::PageClient;
use silt_postgres::directory::{Access, Boot, Snapshot};
use silt_postgres::legacy::{stale_brin, unlogged_indexes};
use silt_postgres::tally::Counter;
use silt_postgres::wal::StandbyWal;
use silt_wire::ComputeMode;
use silt_wire::protocol::compute::ReplicaStart;

use super::Start;
use crate::postmaster::{Choices, ServerConfig, Settings};
use crate::standing::Stage;
use crate::storage::Storage;

/// What a Postgres needs to start at one LSN.
pub struct Origin {
    pub storage: Arc<Storage>,
    pub snapshot: Snapshot,
    pub boot: Boot,
    pub config: ServerConfig,
    /// The tenant's settings that a Postgres can take after its start.
    pub reloaded: TenantSettings,
    /// For a fork's writer.
    pub counter: Option<Counter>,
    /// For a replica that follows the head.
    pub standby: Option<StandbyWal>,
    pub has_stale_brin: bool,
    pub has_opened_databases: bool,
}

impl Origin {
    pub async fn read(
        Start { spec, host, standing, .. }: Start<'_>,
        client: &PageClient,
        lsn: Lsn,
        access: Access,
    ) -> Result<Self> {
        let leased = standing.until(Stage::Leased);
        let mut storage = Storage::new(&host.page_caches, client.clone(), lsn, spec, leased);
        let is_repaired = async {
            let is_sound = !spec.is_from_0_1 || planted::is_on("brin-is-trusted");
            Ok(is_sound || stale_brin::is_repaired(&storage, lsn).await?)
        };
        let directories_max = host.options.loaded_databases_max as usize;
        let snapshot = Snapshot::read_up_to(&storage, lsn, directories_max);
        let (mut snapshot, is_repaired) =
            tokio::try_join!(snapshot, is_repaired).context("read its state")?;
        storage.prefetch_at_start(snapshot.first_reads());
        let writes = access == Access::Write;
        snapshot.follow_origins();
        if spec.mode == ComputeMode::Writer {
            snapshot.end_writer(spec.lineage.timeline.start);
        }
        let sorted = host.spares.launcher.sort(snapshot.version(), &spec.settings).await?;
        let mut choices =
            Choices { options: spec.options.fixed_at_start(), settings: sorted.at_start };
        choices.options.is_logical &= writes;
        if writes {
            snapshot.log_unlogged_changes(spec.logs_unlogged_changes);
            let (start, decodes) = (spec.lineage.timeline.start, choices.options.is_logical);
            snapshot.take_slots(&storage, start, decodes).await.context("read its slots")?;
        }
        if writes || matches!(spec.mode, ComputeMode::ReadAt(_)) {
            let settings = Settings::new(&host.options, &choices);
            snapshot.expect_settings(|name| settings.get(name));
        }
        let (boot, standby) = match spec.replica_start {
            Some(ReplicaStart::Following(_)) => {
                snapshot.hide_unlogged_relations();
                let (boot, standby) = snapshot.boot_standby(SystemTime::now());
                (boot, Some(standby))
            }
            _ => (snapshot.boot(access, SystemTime::now()), None),
        };
        storage.hides_brin_summaries = !is_repaired && !writes;
        let has_opened_databases =
            writes && unlogged_indexes::has_opened_databases(&storage, &snapshot).await?;
        Ok(Self {
            storage: Arc::new(storage),
            counter: (writes && spec.keeps_tally).then(|| snapshot.counter()),
            snapshot: snapshot.for_listings(),
            config: ServerConfig { postmaster: boot.postmaster_config.clone(), choices },
            reloaded: sorted.at_reload,
            boot,
            standby,
            has_stale_brin: !is_repaired && writes,
            has_opened_databases,
        })
    }
}
