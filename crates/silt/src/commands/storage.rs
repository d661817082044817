//! `silt page`, `silt scrub`, and the progress of `silt branch cleanup`.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

use silt_api::{Cleaned, Client};
use silt_base::{Context as _, Error, ErrorKind, Result};

use super::arguments::{BranchAt, BranchPath};
use crate::context::Context;
use crate::progress::Progress;

const BYTES_PER_LINE: usize = 32;

#[derive(clap::Subcommand)]
pub enum Page {
    /// Print one page, and how many records and layers it took
    #[command(after_help = "Example: silt page get shop/main 1663/5/1259/main/0 --at 0/16B3748")]
    Get {
        #[command(flatten)]
        branch: BranchAt,
        /// tablespace/database/file/fork/block, or a status page such as pg_xact/0
        key: String,
        /// Write the page's bytes to this file
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
}

impl Page {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self::Get { branch: BranchAt { path, at }, key, output } = self;
        let page = context.client()?.page(&path.tenant, &path.branch, &key, at).await?;
        let mut text = format!(
            "{} at {}: {} records replayed, {} layers visited",
            page.key, page.lsn, page.records_replayed, page.layers_visited
        );
        match output {
            Some(file) => std::fs::write(&file, &page.bytes).context(file.display())?,
            None => dump(&page.bytes, &mut text).map_err(Error::internal)?,
        }
        context.output.show(&page, text)
    }
}

/// Hexadecimal, leaving out lines of zeros.
fn dump(bytes: &[u8], text: &mut String) -> std::fmt::Result {
    for (number, line) in bytes.chunks(BYTES_PER_LINE).enumerate() {
        if line.iter().any(|&byte| byte != 0) {
            write!(text, "\n{:04x} ", number * BYTES_PER_LINE)?;
            line.iter().try_for_each(|byte| write!(text, " {byte:02x}"))?;
        }
    }
    Ok(())
}

/// Says nothing of a cleanup that is over in a moment.
pub async fn clean_with_progress(client: &Client, path: &BranchPath) -> Result<Cleaned> {
    const INTERVAL: Duration = Duration::from_secs(1);
    let (mut progress, mut total) = (Progress::new("Cleaning"), 0);
    let show = async {
        loop {
            tokio::time::sleep(INTERVAL).await;
            let now = client.cleanup_progress(&path.tenant, &path.branch).await.unwrap_or_default();
            if now.done_bytes < now.total_bytes {
                // A shard that has finished no longer counts in the answer.
                total = now.total_bytes.max(total);
                progress.report(total - (now.total_bytes - now.done_bytes), total);
            }
        }
    };
    let cleaned = tokio::select! {
        cleaned = client.cleanup(&path.tenant, &path.branch) => cleaned?,
        never = show => never,
    };
    if total > 0 {
        progress.report(total, total);
    }
    Ok(cleaned)
}

#[derive(clap::Args)]
pub struct Scrub {
    /// The tenant to check [default: all]
    tenant: Option<String>,
}

impl Scrub {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let is_of_all = self.tenant.is_none();
        let tenants = match self.tenant {
            Some(tenant) => vec![tenant],
            None => client.all_tenants("").await?.into_iter().map(|tenant| tenant.name).collect(),
        };
        let mut total = silt_api::Scrub::default();
        for (done, tenant) in tenants.iter().enumerate() {
            eprintln!("[{}/{}] {tenant}", done + 1, tenants.len());
            let scrub = match client.scrub(tenant).await {
                Err(error) if is_of_all && error.kind() == ErrorKind::NotFound => continue,
                Err(error) if !total.problems.is_empty() => {
                    total.problems.push(format!("{tenant}: the check broke off: {error}"));
                    break;
                }
                scrub => scrub.context(tenant)?,
            };
            total.timelines += scrub.timelines;
            total.objects += scrub.objects;
            total.bytes += scrub.bytes;
            total
                .problems
                .extend(scrub.problems.iter().map(|problem| format!("{tenant}: {problem}")));
        }
        let silt_api::Scrub { timelines, objects, bytes, problems } = &total;
        let summary =
            format!("Checked {bytes} bytes in {objects} objects of {timelines} timelines.");
        context.output.show(&total, [problems.as_slice(), &[summary]].concat().join("\n"))?;
        match problems.len() {
            0 => Ok(()),
            count => Err(Error::damaged(format_args!("problems found: {count}"))),
        }
    }
}
