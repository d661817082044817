//! Learns what cannot come along by trying it, without rows, on a branch that is then thrown away.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use postgres_protocol::escape::escape_literal;
use silt_base::{Context, Result};

use crate::archive::Section;
use crate::comparison::Objects;
use crate::connection::{Server, Session};
use crate::plan::{Omission, Plan};
use crate::step::{Phase, Step};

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
    /// Used only for [`Plan::vouch_for`], and to change roles.
    pub admin: Server,
    /// The name that the branch's superuser ends with.
    pub superuser: &'static str,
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
    /// Turns each step that fails on `target`, and each difference from the source that is left, into
    /// an omission. Returns false if it has changed the plan instead, which then needs another rehearsal.
    pub async fn rehearse(&mut self, target: &Target) -> Result<bool> {
        self.omissions.extend(self.database.create_nearest(&target.app).await?);
        self.open_custom_settings(target).await?;
        target.run_as_admin(&self.vouched).await?;
        target.free_name_of_superuser().await?;
        // The source's functions may change how their session spells names.
        let (session, observer) = &tokio::try_join!(target.session(), target.session())?;
        let (early, late) =
            self.steps.split_at(self.steps.partition_point(|it| it.phase < Phase::Grants));
        let mut refusals = self.attempt_all(session, early).await?;
        self.snapshot.roles.demote(target, session).await?;
        refusals.extend(self.attempt_all(session, late).await?);

        let refused = self.steps.iter().zip(&refusals).filter(|(_, refusal)| refusal.is_some());
        let refused = refused.filter_map(|(step, _)| Some(step.entry.as_ref()?.oid)).collect();
        let mut found = self.compare(&Objects::of(observer).await?, &refused);
        found.strays.retain(|it| !self.strays.contains(it));
        found.rebound.retain(|(oid, _)| !self.barred.contains_key(oid));
        if !found.strays.is_empty() {
            return self.adopt(found.strays).await.and(Ok(false));
        }
        if !found.rebound.is_empty() {
            found.rebound.retain(|(oid, _)| !self.read_without_path(*oid));
            self.barred.extend(found.rebound);
            return Ok(false);
        }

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
                let is_essential = step.is_essential;
                self.omissions.push(Omission { is_essential, ..Omission::new(&step.what, &why) });
            }
        }
        self.omissions.extend(found.omissions);
        self.omissions.extend(self.snapshot.roles.omissions(target));
        Ok(true)
    }

    async fn attempt_all(&self, session: &Session, steps: &[Step]) -> Result<Vec<Option<String>>> {
        let attempts = stream::iter(steps).map(|step| self.attempt(session, step));
        attempts.buffered(PIPELINE).try_collect().await
    }

    /// Returns why `step` is left out, if it is.
    async fn attempt(&self, session: &Session, step: &Step) -> Result<Option<String>> {
        if let Some(why) = step.entry.as_ref().and_then(|it| self.barred.get(&it.oid)) {
            Ok(Some(why.clone()))
        } else if step.is_link() {
            Ok(Some("a copy has no links to other servers".into()))
        } else if step.entry_of_kind("ACL").is_some_and(|it| it.schema == "pg_catalog") {
            // Postgres would only warn.
            Ok(Some("only a superuser can change the privileges of what is built in".into()))
        } else if step.phase == Phase::Views {
            // With no rows, a view may well divide by zero. It then stays unfilled for the next.
            let excuses = "data_exception OR object_not_in_prerequisite_state";
            let block = format!("BEGIN {}; EXCEPTION WHEN {excuses} THEN NULL; END", step.sql);
            refusal(session, &format!("DO {}", escape_literal(&block))).await
        } else {
            refusal(session, &step.sql).await
        }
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
