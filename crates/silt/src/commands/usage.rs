//! `silt usage`.

use std::time::Duration;

use silt_api::{HourOfUsage, Timestamp, UsageQuery};
use silt_base::Result;

use super::arguments::seconds;
use crate::context::Context;
use crate::output::{cell, table, time};

#[derive(clap::Args)]
#[command(after_help = "Example: silt usage shop --since 30days")]
pub struct Usage {
    tenant: String,
    /// How far back to go, up to 62 days
    #[arg(long, value_name = "DURATION", value_parser = seconds, default_value = "1day")]
    since: u64,
    /// First bring the figures up to date, which are otherwise up to 20 minutes behind; for operators
    #[arg(long)]
    collect: bool,
}

impl Usage {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if self.collect {
            client.collect_usage().await?;
        }
        let from = Some(Timestamp::now() - Duration::from_secs(self.since));
        let usage = client.usage(&self.tenant, &UsageQuery { from, to: None }).await?;
        let text = match usage.hours.is_empty() {
            true => "Nothing is recorded yet. The figures are up to 20 minutes behind.".into(),
            false => hourly_table(&usage.hours),
        };
        context.output.show(&usage, text)
    }
}

fn hourly_table(hours: &[HourOfUsage]) -> String {
    let row = |label: String, hours: &[HourOfUsage], stored_bytes: Option<u64>| {
        let compute_micros: u64 = hours.iter().map(|hour| hour.compute_micros).sum();
        let wal_bytes: u64 = hours.iter().map(|hour| hour.wal_bytes).sum();
        let forks: u64 = hours.iter().map(|hour| hour.forks).sum();
        let compute = format!("{:.1} s", Duration::from_micros(compute_micros).as_secs_f64());
        [label, compute, size(wal_bytes), forks.to_string(), cell(stored_bytes.map(size))]
    };
    let rows = hours.iter().map(|hour| row(time(hour.start), &[*hour], hour.stored_bytes));
    let total = row("total".into(), hours, None);
    table(["HOUR", "COMPUTE", "WAL", "FORKS", "STORED"], rows.chain([total]))
}

fn size(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}
