//! `silt tenant warm`.

use std::time::{Duration, Instant};

use silt_api::{FIRST_BRANCH, Residency, ResidencyState, ShardCopy};
use silt_base::{Error, Result};

use crate::context::Context;
use crate::output::table;
use crate::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Asking again resumes a download that has failed, or whose shard has moved.
const POLLS_PER_REQUEST: u32 = 40;
/// The wait ends if nothing is downloaded for this long.
const STALL_MAX: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Warm {
    name: String,
    /// The branch that will be used or forked
    #[arg(long, default_value = FIRST_BRANCH)]
    branch: String,
    /// Return as soon as the download has begun
    #[arg(long)]
    no_wait: bool,
}

impl Warm {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let mut residency = client.warm(&self.name, &self.branch).await?;
        let (mut progress, mut polls) = (Progress::new("Downloading"), 0u32);
        let mut last_change = (0, Instant::now());
        while !self.no_wait
            && residency.copies.iter().any(|copy| copy.state == ResidencyState::Downloading)
        {
            let copies = residency.copies.iter();
            let done = copies.clone().map(|copy| copy.bytes_on_disk.min(kept(copy))).sum();
            if done != last_change.0 {
                last_change = (done, Instant::now());
            } else if last_change.1.elapsed() > STALL_MAX {
                return Err(Error::unavailable(
                    "the download has stalled; see the page server's log, and `silt scrub`",
                ));
            }
            progress.report(done, copies.map(kept).sum());
            tokio::time::sleep(POLL_INTERVAL).await;
            polls += 1;
            residency = match polls.is_multiple_of(POLLS_PER_REQUEST) {
                true => client.warm(&self.name, &self.branch).await?,
                false => client.residency(&self.name).await?,
            };
        }
        context.output.show(&residency, residency_table(&residency))?;
        for copy in residency.copies.iter().filter(|copy| copy.is_owner) {
            let (node, shard) = (copy.node, copy.shard);
            match copy.state {
                ResidencyState::Resident | ResidencyState::Downloading
                    if kept(copy) == copy.bytes => {}
                ResidencyState::Resident | ResidencyState::Downloading | ResidencyState::NoRoom => {
                    let (kept, bytes) = (mebibytes(kept(copy)), mebibytes(copy.bytes));
                    return Err(Error::conflict(format_args!(
                        "{node} has no room for shard {shard}, and keeps {kept} of its {bytes}; \
                         give it a larger disk or --disk-cache, or add a page server"
                    )));
                }
                ResidencyState::Idle | ResidencyState::Unknown => {
                    return Err(Error::unavailable(format_args!(
                        "{node} is no longer known to hold shard {shard}; try again"
                    )));
                }
            }
        }
        Ok(())
    }
}

/// A controller of Silt 0.3 does not say, and its page servers keep all or nothing.
fn kept(copy: &ShardCopy) -> u64 {
    copy.bytes_kept.unwrap_or(if copy.state == ResidencyState::NoRoom { 0 } else { copy.bytes })
}

fn mebibytes(bytes: u64) -> String {
    format!("{}MiB", bytes.div_ceil(1 << 20))
}

pub fn residency_table(residency: &Residency) -> String {
    let rows = residency.copies.iter().map(|copy| {
        let state = match copy.state {
            ResidencyState::Idle => "idle",
            ResidencyState::Downloading => "downloading",
            ResidencyState::Resident => "resident",
            ResidencyState::NoRoom if kept(copy) > 0 => "in part",
            ResidencyState::NoRoom => "no room",
            ResidencyState::Unknown => "unknown",
        };
        [
            copy.shard.to_string(),
            copy.node.to_string(),
            if copy.is_owner { "owner" } else { "standby" }.into(),
            state.into(),
            mebibytes(copy.bytes_on_disk),
            mebibytes(kept(copy)),
            mebibytes(copy.bytes),
        ]
    });
    table(["SHARD", "PAGE SERVER", "AS", "STATE", "ON DISK", "ROOM FOR", "OF"], rows)
}
