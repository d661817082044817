//! `silt usage`.

use silt_api::BranchUsage;
use silt_base::Result;

use crate::context::Context;
use crate::output::table;

#[derive(clap::Args)]
pub struct Usage {
    #[arg(value_name = "TENANT[/BRANCH]")]
    name: String,
}

impl Usage {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if let Some((tenant, branch)) = self.name.split_once('/') {
            let usage = client.branch_usage(tenant, branch).await?;
            return context.output.show(&usage, listing([&usage]));
        }
        let usage = client.tenant_usage(&self.name).await?;
        let total = BranchUsage {
            name: "(all, deleted ones too)".into(),
            awake: usage.branches.iter().any(|branch| branch.awake),
            stored_bytes: usage.stored_bytes,
            wal_bytes: usage.wal_bytes,
            compute_seconds: usage.compute_seconds,
        };
        context.output.show(&usage, listing(usage.branches.iter().chain([&total])))
    }
}

fn listing<'a>(branches: impl IntoIterator<Item = &'a BranchUsage>) -> String {
    let mebibytes = |bytes: u64| format!("{:.1}MiB", bytes as f64 / f64::from(1 << 20));
    let rows = branches.into_iter().map(|it| {
        let awake = if it.awake { "yes" } else { "no" }.into();
        let time = format!("{:.1}s", it.compute_seconds);
        [it.name.clone(), awake, mebibytes(it.stored_bytes), mebibytes(it.wal_bytes), time]
    });
    table(["BRANCH", "AWAKE", "STORED", "WAL", "COMPUTE"], rows)
}
