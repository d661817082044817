//! `silt bisect`: finds the commit that broke a check, by asking read-only views of the past.

use std::process::Stdio;

use serde::Serialize;
use silt_api::{At, Client, UrlQuery};
use silt_base::{Context as _, Error, Lsn, Result};

use super::arguments::{BranchPath, moment};
use super::connect::postgres_client;
use super::logs::printable;
use crate::context::Context;

/// The classes of SQLSTATE that come from what the database holds: a missing table or schema, a bad
/// value, too many rows, and an exception that a function raises.
const ERRORS_OF_THE_DATA: [&str; 5] = ["21", "22", "3F", "42", "P0"];

#[derive(clap::Args)]
#[command(
    after_help = "A null counts as false, and so does an error such as a missing table. If the check has\n\
                  become false more than once, one of those commits is found.\n\
                  Example: silt bisect shop/main --sql 'select count(*) > 0 from orders' --good 2027-01-04T10:00:00Z"
)]
pub struct Bisect {
    /// A tenant and a branch, like shop/main
    #[arg(value_name = "TENANT/BRANCH")]
    path: BranchPath,
    /// A query or an expression that gives one boolean
    #[arg(long, value_name = "CHECK", allow_hyphen_values = true)]
    sql: String,
    /// A moment at which the check is true
    #[arg(long, value_name = "LSN|TIME", value_parser = moment)]
    good: At,
    /// A later one at which it is false [default: the head]
    #[arg(long, value_name = "LSN|TIME", value_parser = moment)]
    bad: Option<At>,
}

#[derive(Serialize)]
struct Finding {
    /// The end of the commit.
    first_bad: Lsn,
    /// The end of the record before it.
    last_good: Lsn,
    /// What the check fails with at `first_bad`, unless it is just not true.
    error: Option<String>,
    probes: u32,
}

enum Verdict {
    Good,
    Bad(Option<String>),
}

impl Bisect {
    pub async fn run(self, context: &Context) -> Result<()> {
        let finding = self.search(&context.client()?).await?;
        let Finding { first_bad, last_good, error, .. } = &finding;
        let how = error.as_ref().map_or("is false".into(), |it| format!("fails ({it})"));
        tell!("The check is true at {last_good}, and {how} after the commit that ends at:");
        context.output.show(&finding, first_bad)
    }

    async fn search(&self, client: &Client) -> Result<Finding> {
        let resolve = |at| client.resolve(&self.path.tenant, &self.path.branch, at);
        let (mut good, mut bad) = tokio::try_join!(resolve(Some(self.good)), resolve(self.bad))?;
        if good >= bad {
            return Err(Error::invalid(format_args!(
                "the good moment is at {good}, which is not before the bad one, at {bad}"
            )));
        }
        let mut error = match tokio::try_join!(self.probe(client, good), self.probe(client, bad))? {
            (Verdict::Bad(error), _) => {
                let why = error.map_or("it is not true".into(), |it| format!("it fails ({it})"));
                return Err(Error::invalid(format_args!(
                    "the check must hold at {good}, but {why}"
                )));
            }
            (_, Verdict::Good) => {
                return Err(Error::invalid(format_args!("the check is still true at {bad}")));
            }
            (_, Verdict::Bad(error)) => error,
        };
        // No record ends after `good` and at or before `searched`.
        let (mut searched, mut probes) = (good.0, 2);
        while bad.0 - searched > 1 {
            let middle = searched.midpoint(bad.0);
            let record_end = resolve(Some(Lsn(middle).into())).await?;
            if record_end > good {
                probes += 1;
                if let Verdict::Bad(failure) = self.probe(client, record_end).await? {
                    (bad, error) = (record_end, failure);
                    continue;
                }
                good = record_end;
            }
            searched = middle;
        }
        Ok(Finding { first_bad: bad, last_good: good, error, probes })
    }

    async fn probe(&self, client: &Client, at: Lsn) -> Result<Verdict> {
        let view = UrlQuery { at: Some(at.into()), ..UrlQuery::default() };
        let url = client.url(&self.path.tenant, &self.path.branch, view).await?.url;
        let check = self.sql.trim_end_matches(|it: char| it == ';' || it.is_whitespace());
        let mut psql = tokio::process::Command::from(postgres_client("psql", &url)?);
        psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only"]);
        psql.args(["--command", &format!("select (\n{check}\n) is true")]);
        psql.args(["--command", r"\echo :SQLSTATE :LAST_ERROR_MESSAGE"]);
        psql.env("PGCLIENTENCODING", "UTF8").stdin(Stdio::null()).kill_on_drop(true);
        let output = psql.output().await.context("run psql")?;
        let printed = String::from_utf8_lossy(&output.stdout);
        match printed.trim_end() {
            "t\n00000" => Ok(Verdict::Good),
            "f\n00000" => Ok(Verdict::Bad(None)),
            error if ERRORS_OF_THE_DATA.iter().any(|class| error.starts_with(class)) => {
                Ok(Verdict::Bad(error.split_once(' ').map(|(_, message)| printable(message))))
            }
            _ => {
                let complaint = printable(String::from_utf8_lossy(&output.stderr).trim());
                Err(Error::unavailable(format_args!("cannot run the check at {at}: {complaint}")))
            }
        }
    }
}
