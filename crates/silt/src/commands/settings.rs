//! `silt branch set`.

use silt_api::{UpdateSettings, UpdatedSettings};
use silt_base::{Error, Result};

use super::arguments::BranchPath;
use crate::context::Context;

#[derive(clap::Args)]
#[command(after_help = "\
Forks inherit Postgres's settings, but not Silt's own two:
  size=16GiB       the compute's memory, of which shared_buffers gets a quarter
  keep_awake=on    never stop for being idle, and start again after a failure
Example: silt branch set shop/main max_connections=300 shared_preload_libraries=pg_stat_statements")]
pub struct Set {
    #[arg(value_name = "TENANT/BRANCH")]
    path: BranchPath,
    /// With none, it prints the present settings
    #[arg(value_name = "NAME=VALUE", value_parser = assignment)]
    settings: Vec<(String, String)>,
    /// Go back to the default for this setting
    #[arg(long, value_name = "NAME")]
    unset: Vec<String>,
    /// Leave a setting that needs a restart until the next start, rather than end the sessions
    #[arg(long)]
    no_restart: bool,
}

fn assignment(text: &str) -> Result<(String, String)> {
    let pair = text.split_once('=').map(|(name, value)| (name.into(), value.into()));
    pair.ok_or_else(|| Error::invalid("a setting is written like work_mem=64MB"))
}

impl Set {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, BranchPath { tenant, branch }) = (context.client()?, &self.path);
        let unset = self.unset.into_iter().map(|name| (name, None));
        let set = self.settings.into_iter().map(|(name, value)| (name, Some(value)));
        let request =
            UpdateSettings { settings: unset.chain(set).collect(), no_restart: self.no_restart };
        let updated = if request.settings.is_empty() {
            let settings = client.branch(tenant, branch).await?.settings;
            UpdatedSettings { settings, restarted: false, restart_pending: false }
        } else {
            client.update_settings(tenant, branch, &request).await?
        };
        let path = &self.path;
        let lines = updated.settings.iter().map(|(name, value)| format!("{name}={value}"));
        let notes = [
            (updated.settings.is_empty(), format!("{path} has no settings of its own.")),
            (updated.restarted, format!("That needed a restart, so {path}'s sessions have ended.")),
            (updated.restart_pending, format!("Some wait for `silt compute stop {path}`.")),
        ];
        let notes = notes.into_iter().filter_map(|(applies, note)| applies.then_some(note));
        context.output.show(&updated, Vec::from_iter(lines.chain(notes)).join("\n"))
    }
}
