//! The moment of its timeline at which a compute begins. It is also the first floor.

use std::sync::Arc;
use std::time::SystemTime;

use silt_base::{Context, Lsn, Result, planted};
use silt_page_client::PageClient;
use silt_postgres::directory::{Access, Boot, Snapshot};
use silt_postgres::legacy::{stale_brin, unlogged_indexes};
use silt_wire::ComputeMode;

use super::Start;
use crate::standing::Stage;
use crate::storage::Storage;

/// What a Postgres needs to start at one LSN.
pub struct Origin {
    pub storage: Arc<Storage>,
    pub snapshot: Snapshot,
    pub boot: Boot,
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
        if writes {
            snapshot.log_unlogged_changes(spec.logs_unlogged_changes);
        }
        let boot = snapshot.boot(access, SystemTime::now());
        storage.hides_brin_summaries = !is_repaired && !writes;
        let has_opened_databases =
            writes && unlogged_indexes::has_opened_databases(&storage, &snapshot).await?;
        Ok(Self {
            storage: Arc::new(storage),
            snapshot: snapshot.for_listings(),
            boot,
            has_stale_brin: !is_repaired && writes,
            has_opened_databases,
        })
    }
}
