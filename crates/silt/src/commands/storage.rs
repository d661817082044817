//! `silt page` and `silt scrub`.

use std::fmt::Write;
use std::path::PathBuf;

use silt_base::{Context as _, Error, Result};

use super::arguments::BranchAt;
use crate::context::Context;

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

#[derive(clap::Args)]
pub struct Scrub {
    /// The tenant to check [default: all]
    tenant: Option<String>,
}

impl Scrub {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let tenants = match self.tenant {
            Some(tenant) => vec![tenant],
            None => client.all_tenants("").await?.into_iter().map(|tenant| tenant.name).collect(),
        };
        let mut total = silt_api::Scrub::default();
        for (done, tenant) in tenants.iter().enumerate() {
            eprintln!("[{}/{}] {tenant}", done + 1, tenants.len());
            let scrub = client.scrub(tenant).await.context(tenant)?;
            total.timelines += scrub.timelines;
            total.objects += scrub.objects;
            total.bytes += scrub.bytes;
            total.repaired += scrub.repaired;
            let named = |line: &String| format!("{tenant}: {line}");
            total.problems.extend(scrub.problems.iter().map(named));
            total.unreadable.extend(scrub.unreadable.iter().map(named));
        }
        let silt_api::Scrub { timelines, objects, bytes, repaired, problems, unreadable } = &total;
        let summary = format!(
            "Checked {bytes} bytes in {objects} objects of {timelines} timelines. Repairs: {repaired}."
        );
        let lines = [problems.as_slice(), unreadable, &[summary]].concat();
        context.output.show(&total, lines.join("\n"))?;
        match problems.len() {
            0 => Ok(()),
            count => Err(Error::damaged(format_args!("problems found: {count}"))),
        }
    }
}
