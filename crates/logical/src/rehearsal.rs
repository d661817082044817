//! Learns what cannot come along by trying it, without rows, on a branch that is then thrown away.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use postgres_protocol::escape::escape_literal;
use silt_base::{Context, Result};

use crate::archive::Section;
use crate::connection::{Server, Session};
use crate::plan::{Omission, Phase, Plan, Step};

/// How many statements are sent ahead of their answers.
pub const PIPELINE: usize = 64;
/// The last commit of a load waits for all the others.
const WRITER: &str = "SET check_function_bodies = off; SET synchronous_commit = off";
/// The classes of SQLSTATE that say nothing of the statement: connections, rollbacks, resources,
/// shutdowns, I/O and internal errors.
const MISHAPS: [&str; 6] = ["08", "40", "53", "57", "5803", "XX"];
const RELATIONS: [&str; 3] = ["TABLE", "SEQUENCE", "MATERIALIZED VIEW"];

/// An empty branch.
pub struct Target {
    pub app: Server,
    /// Used only for [`Plan::vouch_for`].
    pub admin: Server,
}

impl Target {
    pub(crate) async fn session(&self) -> Result<Session> {
        self.app.connect(WRITER).await.context("connecting to the branch")
    }

    pub(crate) async fn run_as_admin(&self, statements: &[String]) -> Result<()> {
        for statement in statements {
            self.admin.connect(statement).await.context("creating an extension as admin")?;
        }
        Ok(())
    }
}

impl Plan {
    /// Turns each step that fails on `target` into an omission.
    pub async fn rehearse(&mut self, target: &Target) -> Result<()> {
        self.omissions.extend(self.database.create_nearest(&target.app).await?);
        target.run_as_admin(&self.vouched).await?;
        let session = &target.session().await?;
        let attempts = stream::iter(&self.steps).map(async |step: &Step| match step.is_link() {
            true => Ok(Some("a copy has no links to other servers".into())),
            // With no rows, a view may well divide by zero.
            false if step.phase == Phase::Views => {
                let block =
                    format!("BEGIN {}; EXCEPTION WHEN data_exception THEN NULL; END", step.sql);
                refusal(session, &format!("DO {}", escape_literal(&block))).await
            }
            false => refusal(session, &step.sql).await,
        });
        let refusals: Vec<_> = attempts.buffered(PIPELINE).try_collect().await?;

        let mut lost = HashSet::new();
        for (step, refusal) in std::mem::take(&mut self.steps).into_iter().zip(refusals) {
            let Some(why) = refusal else {
                self.steps.push(step);
                continue;
            };
            if let Some(entry) = RELATIONS.iter().find_map(|kind| step.entry_of_kind(kind)) {
                self.snapshot.relations.retain(|relation| relation.oid != entry.oid);
            }
            let goes_without_saying = step.entry.as_ref().is_some_and(|entry| {
                lost.insert(entry.id);
                entry.section == Section::Neither && entry.needs.iter().any(|id| lost.contains(id))
            });
            if !goes_without_saying {
                let is_essential = step.is_essential();
                self.omissions.push(Omission { is_essential, ..Omission::new(&step.what, &why) });
            }
        }
        Ok(())
    }
}

/// Runs `sql`, and returns Postgres's reason if that will not.
pub async fn refusal(session: &Session, sql: &str) -> Result<Option<String>> {
    let Err(error) = session.client.batch_execute(sql).await else { return Ok(None) };
    match error.code().is_some_and(|code| !MISHAPS.iter().any(|it| code.code().starts_with(it))) {
        true => Ok(Some(session.failure(error).to_string())),
        false => Err(session.failure(error)),
    }
}
