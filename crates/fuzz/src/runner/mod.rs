//! Carries out steps on a real cluster and on stock Postgres, and fails at the first difference.

mod checks;
mod connection;
mod history;
mod pair;
mod reference;
mod sequences;
mod sizes;
mod unlogged;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use silt_base::{Context, Error, Result};
use silt_postgres::Binaries;
use silt_testkit::Cluster;
use tokio_postgres::error::SqlState;

use self::connection::Answer;
use self::history::Mark;
use self::pair::{Pair, Session};
use self::reference::Reference;
use self::sequences::After;
use self::sizes::Sizes;
use crate::profiles::Profile;
use crate::schema::{CONTROL_DATABASE, TENANT};
use crate::script::{Header, SessionId, Statement, Step};
use crate::tally::Tally;

const COMPUTE_HOST: &str = "compute-1";
/// Both sides would agree on these errors, and the statement would test nothing.
const MISTAKES: [SqlState; 3] =
    [SqlState::SYNTAX_ERROR, SqlState::INSUFFICIENT_PRIVILEGE, SqlState::UNDEFINED_FUNCTION];

pub struct Runner<'a> {
    cluster: &'a Cluster,
    eviction_time: Duration,
    /// Gets each step before it runs, so that it ends with the one that failed.
    script: File,
    sessions: BTreeMap<SessionId, Session>,
    branches: BTreeMap<String, Pair>,
    marks: BTreeMap<String, Mark>,
    /// The branches whose unlogged relations are surely as a clean stop saved them.
    unchanged: BTreeSet<String>,
    pub steps: u64,
    pub tally: Tally,
}

impl<'a> Runner<'a> {
    /// Sets up the branch `main` of a new tenant, and its reference under `stock_directory`.
    pub async fn new(
        cluster: &'a Cluster,
        header: &Header,
        binaries: Binaries,
        stock_directory: &Path,
        script: File,
    ) -> Result<Self> {
        let mut runner = Self {
            cluster,
            eviction_time: Profile::named(&header.profile)?.eviction_time,
            script,
            sessions: BTreeMap::new(),
            branches: BTreeMap::new(),
            marks: BTreeMap::new(),
            unchanged: BTreeSet::new(),
            steps: 0,
            tally: Tally::default(),
        };
        runner.silt(&format!("tenant create {TENANT} --shards {}", header.shards)).await?;
        let reference = Reference::create(stock_directory, binaries).await?;
        let url = runner.silt(&format!("url {TENANT}/main --admin")).await?;
        let control = Session::open(&url, &reference, "admin", CONTROL_DATABASE).await?;
        control.rows("set allow_in_place_tablespaces = on").await?;
        control.rows("create tablespace inside location ''").await?;
        control.rows(include_str!("control.sql")).await?;
        let template = Session::open(&url, &reference, "admin", "app").await?;
        template.rows(include_str!("template.sql")).await?;
        let url = runner.silt(&format!("url {TENANT}/main")).await?;
        runner.branches.insert("main".into(), Pair { url, reference, is_read_only: false });
        Ok(runner)
    }

    /// Returns false if the step is a statement that failed, alike on both sides.
    pub async fn run(&mut self, step: Step) -> Result<bool> {
        let line = step.to_string();
        writeln!(self.script, "{line}")?;
        self.steps += 1;
        self.tally.add(format!("steps: {}", line.split(' ').next().unwrap_or_default()));
        let result = self.carry_out(step).await;
        result.context(format_args!("step {}, `{line}`", self.steps))
    }

    async fn carry_out(&mut self, step: Step) -> Result<bool> {
        match step {
            Step::Sql(statement) => return self.together(&[statement], None).await,
            Step::Together(statements) => return self.together(&statements, None).await,
            Step::KillNodeDuring { node, statements } => {
                return self.together(&statements, Some(&node)).await;
            }
            Step::Disconnect { branch, database } => {
                let is_meant =
                    |id: &SessionId, _: &mut _| id.branch == branch && id.database == database;
                for (_, session) in self.sessions.extract_if(.., is_meant).collect::<Vec<_>>() {
                    session.close().await?;
                }
            }
            Step::Check { branch, salt } => {
                checks::check(named(&self.branches, &branch)?, salt, &mut self.tally).await?;
            }
            Step::Mark { mark, branch } => self.mark(mark, branch).await?,
            Step::Extend { mark } => self.extend(&mark).await?,
            Step::Unmark { mark } => drop(self.marks.remove(&mark)),
            Step::Fork { branch, mark, point } => self.fork(branch, &mark, point).await?,
            Step::View { mark, point, salt } => self.view(&mark, point, salt).await?,
            Step::Restore { mark, point } => self.restore(&mark, point).await?,
            Step::Reset { branch, mark } => self.reset(branch, &mark).await?,
            Step::Delete { branch } => {
                self.silt(&format!("branch delete {TENANT}/{branch}")).await?;
                self.forget_sessions(&branch);
                self.branches.remove(&branch);
            }
            Step::Stop { branch } => self.stop(&branch, false).await?,
            Step::StopAndFork { branch } => self.stop(&branch, true).await?,
            Step::Kill { branch } => self.kill(&branch).await?,
            Step::Interrupt { after_ms, statement } => self.interrupt(after_ms, statement).await?,
            Step::KillHost => {
                self.silt(&format!("node stop {COMPUTE_HOST} --kill")).await?;
                self.silt(&format!("node start {COMPUTE_HOST}")).await?;
                for branch in self.branches.keys().cloned().collect::<Vec<_>>() {
                    self.follow_restart(&branch).await?;
                }
            }
            Step::Upload { branch } => {
                self.cluster.api().await.upload(TENANT, &branch).await?;
            }
            Step::Evict => self.cluster.api().await.evict(TENANT).await?,
            Step::CollectGarbage { branch } => {
                self.silt(&format!("tenant update {TENANT} --history 0s")).await?;
                self.cluster.api().await.cleanup(TENANT, &branch).await?;
                self.silt(&format!("tenant update {TENANT} --history 1d")).await?;
            }
            Step::AwaitEviction => tokio::time::sleep(self.eviction_time).await,
            Step::Silt(command) => drop(self.silt(&command).await?),
        }
        Ok(true)
    }

    async fn together(&mut self, statements: &[Statement], victim: Option<&str>) -> Result<bool> {
        for statement in statements {
            let branch = &statement.session.branch;
            if self.unchanged.contains(branch)
                && unlogged::may_change(named(&self.branches, branch)?, statement).await?
            {
                self.unchanged.remove(branch);
            }
        }
        let mut expectations = Vec::new();
        for Statement { session, sql } in statements {
            let expectation = self.session(session).await?.expect(sql).await?;
            if let Answer::Failed { code: Some(code), message } = &expectation.answer {
                if MISTAKES.contains(code) {
                    return Err(Error::invalid(format_args!("the script is wrong: {message}")));
                }
                let kind = message.lines().next().unwrap_or_default().replace(char::is_numeric, "");
                self.tally.add(format!("on both sides: {} {kind}", code.code()));
                writeln!(self.script, "# {}", message.replace('\n', " "))?;
            }
            expectations.push(expectation);
        }
        let confirmations = statements.iter().zip(&expectations).map(|(statement, expectation)| {
            self.sessions[&statement.session].confirm(&statement.sql, expectation)
        });
        let kill = async {
            let Some(node) = victim else { return Ok(()) };
            self.silt(&format!("node stop {node} --kill")).await.map(drop)
        };
        tokio::try_join!(futures::future::try_join_all(confirmations), kill)?;
        Ok(expectations.iter().all(|expectation| expectation.answer.is_success()))
    }

    async fn stop(&mut self, branch: &str, forks: bool) -> Result<()> {
        let admin_url = self.silt(&format!("url {TENANT}/{branch} --admin")).await?;
        let pair = named(&self.branches, branch)?;
        unlogged::fill_sentinel(pair).await?;
        let sizes = Sizes::read(pair).await?;
        let control = pair.connect_to_silt(CONTROL_DATABASE).await?;
        let read_at = control.value("select pg_current_wal_insert_lsn()").await?;
        drop(control);
        self.silt(&format!("compute stop {TENANT}/{branch}")).await?;
        self.forget_sessions(branch);
        self.reference_of(branch)?.stop()?;
        self.unchanged.insert(branch.into());
        if forks {
            self.fork_stopped(branch).await?;
        }
        self.reference_of(branch)?.start()?;
        sequences::align(&self.branches[branch], After::CleanStop).await?;
        sizes.check_after_exits(&self.branches[branch], &admin_url, &read_at).await
    }

    async fn kill(&mut self, branch: &str) -> Result<()> {
        let sizes = Sizes::read(named(&self.branches, branch)?).await?;
        self.silt(&format!("compute stop {TENANT}/{branch} --kill")).await?;
        self.follow_restart(branch).await?;
        sizes.check(&self.branches[branch]).await
    }

    async fn interrupt(&mut self, after_ms: u64, statement: Statement) -> Result<()> {
        let Statement { session: id, sql } = statement;
        let input = self.session(&id).await?.reference.input_for(&sql).await?;
        let kill = async {
            tokio::time::sleep(Duration::from_millis(after_ms)).await;
            self.silt(&format!("compute stop {TENANT}/{} --kill", id.branch)).await
        };
        let (answer, killed) = tokio::join!(self.sessions[&id].silt.answer(&sql, input), kill);
        killed?;
        if !answer.is_success() {
            self.tally.add("statements cut short by a kill");
        }
        self.follow_restart(&id.branch).await
    }

    async fn session(&mut self, id: &SessionId) -> Result<&Session> {
        if !self.sessions.contains_key(id) {
            let session = named(&self.branches, &id.branch)?.connect(&id.database).await?;
            self.sessions.insert(id.clone(), session);
        }
        Ok(&self.sessions[id])
    }

    /// Brings the reference to where a branch should be, now that its compute has crashed.
    async fn follow_restart(&mut self, branch: &str) -> Result<()> {
        self.reference_of(branch)?.restart().await?;
        self.unchanged.remove(branch);
        self.forget_sessions(branch);
        sequences::align(&self.branches[branch], After::Crash).await
    }

    fn reference_of(&mut self, branch: &str) -> Result<&mut Reference> {
        Ok(&mut self.branches.get_mut(branch).ok_or_else(|| unknown(branch))?.reference)
    }

    fn forget_sessions(&mut self, branch: &str) {
        self.sessions.retain(|id, _| id.branch != branch);
    }

    async fn silt(&self, command: &str) -> Result<String> {
        let outcome = self.cluster.try_silt(command).await;
        match outcome.code {
            Some(0) => Ok(outcome.stdout.trim_end().to_owned()),
            _ => {
                Err(Error::internal(format_args!("silt {command}: {}", outcome.stderr.trim_end())))
            }
        }
    }
}

fn named<'a, T>(things: &'a BTreeMap<String, T>, name: &str) -> Result<&'a T> {
    things.get(name).ok_or_else(|| unknown(name))
}

fn unknown(name: &str) -> Error {
    Error::invalid(format_args!("the script has not made {name}"))
}
