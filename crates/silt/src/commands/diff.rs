//! `silt diff`.

use std::process::{ExitCode, Stdio};
use std::str::FromStr;

use serde_json::json;
use silt_api::{At, Client, UrlQuery};
use silt_base::{Context as _, Error, Result};
use similar::TextDiff;

use super::arguments::BranchPath;
use super::connect::postgres_client;
use crate::context::Context;

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  silt diff shop/main shop/pr-7\n  \
                        silt diff shop/main@2027-01-04T10:00:00Z shop/main")]
pub struct Diff {
    /// The old side, whose own lines are marked with -
    #[arg(value_name = "TENANT/BRANCH[@LSN|TIME]")]
    old: Side,
    /// The new side, whose own lines are marked with +
    #[arg(value_name = "TENANT/BRANCH[@LSN|TIME]")]
    new: Side,
    /// Exit with 1 if the schemas differ
    #[arg(long)]
    exit_code: bool,
}

#[derive(Clone)]
struct Side {
    label: String,
    path: BranchPath,
    at: Option<At>,
}

impl FromStr for Side {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, at) = text.split_once('@').map_or((text, None), |(path, at)| (path, Some(at)));
        Ok(Self {
            label: text.to_owned(),
            path: path.parse()?,
            at: at.map(str::parse).transpose()?,
        })
    }
}

impl Side {
    async fn schema(&self, client: &Client) -> Result<String> {
        let which = UrlQuery { at: self.at, admin: false };
        let url = client.url(&self.path.tenant, &self.path.branch, which).await?.url;
        let mut dump = tokio::process::Command::from(postgres_client("pg_dump", &url));
        let dump =
            dump.arg("--schema-only").stdin(Stdio::null()).output().await.context("run pg_dump")?;
        if !dump.status.success() {
            let complaint = String::from_utf8_lossy(&dump.stderr);
            return Err(Error::unavailable(format_args!("{}: {}", self.label, complaint.trim())));
        }
        // Comments and psql's own commands differ from one dump to the next.
        let is_noise = |line: &str| {
            ["\\restrict ", "\\unrestrict ", "-- Name: "]
                .iter()
                .any(|start| line.starts_with(start))
                || matches!(line, "" | "--")
        };
        let text = String::from_utf8_lossy(&dump.stdout);
        Ok(text.lines().filter(|line| !is_noise(line)).flat_map(|line| [line, "\n"]).collect())
    }
}

impl Diff {
    pub async fn run(self, context: &Context) -> Result<ExitCode> {
        let client = context.client()?;
        let (old, new) = tokio::try_join!(self.old.schema(&client), self.new.schema(&client))?;
        let changes = TextDiff::from_lines(&old, &new);
        let diff = changes.unified_diff().header(&self.old.label, &self.new.label).to_string();
        let is_same = diff.is_empty();
        let text = if is_same { "The schemas are the same." } else { diff.trim_end() };
        context.output.show(&json!({ "same": is_same, "diff": diff }), text)?;
        Ok(ExitCode::from(u8::from(self.exit_code && !is_same)))
    }
}
