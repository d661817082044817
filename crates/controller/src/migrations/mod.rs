//! Brings what an earlier release stored up to date, once.
//!
//! The catalog's [`Version`] row names the steps that are finished. A step is recorded only after it
//! has returned, so it must be safe to run again after a crash, and on two controllers at once, one
//! of which may already be serving. A new cluster starts with every step recorded.

mod older_programs;
pub mod reached;
pub mod readiness;
mod version;

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use silt_base::{ClusterVersion, Context, Error, Result};
use silt_wire::release;

pub use self::older_programs::OlderPrograms;
pub use self::version::VersionKeeper;
use crate::rows::{Key, Rows, Version};
use crate::{Controller, legacy};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Run in this order when a controller starts, while nothing else can use the catalog. The rollback
/// guard has not looked at it yet, so it may be an old copy: these steps change nothing but rows.
const BEFORE_OPENING: &[Step<Rows>] = &[
    Step {
        name: "tagged-rows",
        version: ClusterVersion::TAGGED_ROWS,
        run: |rows| legacy::rows::convert_all(rows.raw()).boxed(),
    },
    Step {
        name: legacy::restores::STEP,
        version: ClusterVersion::TAGGED_ROWS,
        run: |rows| legacy::restores::record_eras(rows).boxed(),
    },
];

/// Run by the leading controller while the cluster serves, each until it succeeds. Those of one
/// version run side by side, after those of earlier versions.
const IN_BACKGROUND: &[Step<Controller>] = &[
    // Not before opening, since it takes a controller to make room in a store that is full.
    Step {
        name: "shut-out-earlier-releases",
        version: ClusterVersion::TAGGED_ROWS,
        run: |controller| controller.bootstrap.rollback_guard.shut_out_earlier_releases().boxed(),
    },
    Step {
        name: "earlier-wal",
        version: ClusterVersion::TAGGED_ROWS,
        run: |controller| legacy::wal::upload_all(controller).boxed(),
    },
    Step {
        name: "start-of-stamps",
        version: ClusterVersion::SAFE_RESTORES,
        run: |controller| legacy::stamps::record_all(controller).boxed(),
    },
];

struct Step<With> {
    /// Stored in the catalog, so it never changes.
    name: &'static str,
    /// The step is due once the cluster is at this version.
    version: ClusterVersion,
    run: for<'a> fn(&'a With) -> BoxFuture<'a, Result<()>>,
}

impl<With> Step<With> {
    fn is_due(&self, stored: &Version) -> bool {
        self.version <= stored.cluster && !stored.migrated.contains(self.name)
    }

    async fn run_and_record(&self, with: &With, rows: &Rows) -> Result<()> {
        (self.run)(with).await.context(format_args!("the migration {}", self.name))?;
        let record = change_version(rows, |stored| {
            stored.migrated.insert(self.name.into());
        });
        record.await.inspect(|()| tracing::info!(step = self.name, "finished a migration"))
    }
}

/// A new cluster has nothing to migrate.
pub fn version_of_a_new_cluster() -> Version {
    let before_opening = BEFORE_OPENING.iter().map(|step| step.name);
    let steps = before_opening.chain(IN_BACKGROUND.iter().map(|step| step.name));
    Version::new(*release::cluster_versions().end(), steps)
}

/// Refuses a cluster that is too new for this program, and otherwise leaves every row
/// readable. `rows` must be unguarded.
pub async fn before_opening(rows: &Rows) -> Result<()> {
    let Some(stored) = rows.get(&Key::<Version>::all()).await? else { return Ok(()) };
    check_not_too_new(stored.cluster)?;
    for step in BEFORE_OPENING.iter().filter(|step| step.is_due(&stored)) {
        step.run_and_record(rows, rows).await?;
    }
    Ok(())
}

/// Fails with `Conflict` if only a later release can read what `version` allows.
pub fn check_not_too_new(version: ClusterVersion) -> Result<()> {
    let supported = release::cluster_versions();
    version.max(*supported.start()).check_within(&supported)
}

async fn change_version(rows: &Rows, change: impl Fn(&mut Version) + Copy + Send) -> Result<()> {
    let changed = rows.transact(move |transaction| async move {
        let mut stored = transaction.get(&Key::<Version>::all()).await?.ok_or_else(missing)?;
        change(&mut stored);
        transaction.put(&stored);
        Ok(())
    });
    changed.await
}

/// Returns once every step that this program knows is finished.
pub async fn in_background(controller: &Controller) {
    let rows = &controller.rows;
    let attempt = async |step: &Step<Controller>| {
        let stored = rows.get(&Key::<Version>::all()).await?.ok_or_else(missing)?;
        let is_next =
            !IN_BACKGROUND.iter().any(|it| it.version < step.version && it.is_due(&stored));
        if step.is_due(&stored) && is_next && controller.nodes.is_leader() {
            return step.run_and_record(controller, rows).await.map(|()| true);
        }
        Ok(stored.migrated.contains(step.name))
    };
    let finish = async |step| loop {
        match attempt(step).await {
            Ok(true) => return,
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot finish a migration yet"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    join_all(IN_BACKGROUND.iter().map(finish)).await;
}

/// How many of the steps that run in the background are due and not finished.
pub async fn count_pending(rows: &Rows) -> Result<usize> {
    let stored = rows.get(&Key::<Version>::all()).await?.ok_or_else(missing)?;
    Ok(IN_BACKGROUND.iter().filter(|step| step.is_due(&stored)).count())
}

fn has_steps_due(stored: &Version) -> bool {
    BEFORE_OPENING.iter().any(|step| step.is_due(stored))
        || IN_BACKGROUND.iter().any(|step| step.is_due(stored))
}

fn missing() -> Error {
    Error::damaged("the catalog has no cluster version")
}
