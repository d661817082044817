//! `silt branch update`.

use silt_api::{Branch, UpdateBranch};
use silt_base::{ComputeSize, Error, IdleTimeout, Result};

use super::arguments::{BranchPath, seconds};
use crate::context::Context;

#[derive(clap::Args)]
pub struct Update {
    #[arg(value_name = "TENANT/BRANCH")]
    path: BranchPath,
    #[command(flatten)]
    changes: Changes,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Changes {
    /// Its buffers, connections and memory; a change restarts its compute. For operators only
    #[arg(long, value_name = "small|medium|large")]
    size: Option<ComputeSize>,
    /// How long after its last statement it sleeps, which ends its idle sessions
    #[arg(long, value_name = "DURATION|never|default", value_parser = idle_timeout)]
    idle_timeout: Option<ChosenTimeout>,
    /// Whether consumers may stream its changes from slots; a change restarts its compute, and false
    /// drops the slots
    #[arg(long, value_name = "true|false")]
    logical_replication: Option<bool>,
}

/// `None` leaves it to the compute host.
#[derive(Clone, Copy)]
struct ChosenTimeout(Option<IdleTimeout>);

fn idle_timeout(text: &str) -> Result<ChosenTimeout> {
    Ok(ChosenTimeout(match text {
        "default" => None,
        "never" => Some(IdleTimeout::NEVER),
        _ => match seconds(text)? {
            0 => return Err(Error::invalid("give at least 1s, or `never`")),
            seconds => Some(IdleTimeout(seconds)),
        },
    }))
}

impl Update {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { path, changes } = self;
        let request = UpdateBranch {
            size: changes.size,
            idle_timeout_seconds: changes.idle_timeout.map(|it| it.0),
            logical_replication: changes.logical_replication,
            ..UpdateBranch::default()
        };
        let branch = context.client()?.update_branch(&path.tenant, &path.branch, &request).await?;
        context.output.show(&branch, format_args!("{path} is {}.", describe(&branch)))
    }
}

fn describe(branch: &Branch) -> String {
    let sleep = match branch.idle_timeout_seconds.map(IdleTimeout::duration) {
        None => "has the default idle timeout".into(),
        Some(None) => "never sleeps for being idle".into(),
        Some(Some(time)) => format!("sleeps after {} idle", humantime::format_duration(time)),
    };
    let replication = if branch.logical_replication { ", has logical replication" } else { "" };
    format!("{}{replication}, and {sleep}", branch.size)
}
