//! The SQL of one pull-request run, with the answers that it should get.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use silt_base::{Error, Result};

use super::{Dataset, MigrationClass, Model, Moment, Suite, migrations, suite};
use crate::harness::{Session, StepCounts, abbreviated};

type Expectation = Box<dyn Fn(&mut Model) -> String + Send + Sync>;

/// SQL, and the same thing done to the model.
pub(super) struct Statement {
    pub sql: String,
    expect: Expectation,
}

impl Statement {
    pub fn new(
        sql: impl Into<String>,
        expect: impl Fn(&mut Model) -> String + Send + Sync + 'static,
    ) -> Self {
        Self { sql: sql.into(), expect: Box::new(expect) }
    }

    /// A statement that returns no rows and changes nothing that the model holds.
    pub fn silent(sql: impl Into<String>) -> Self {
        Self::new(sql, |_| String::new())
    }
}

/// Joins rows as [`Session::text`] does.
pub(super) fn rows(rows: impl Iterator<Item = String>) -> String {
    rows.collect::<Vec<_>>().join("\n")
}

/// The answer to `select count(*), coalesce(sum(x), 0)`.
pub(super) fn count_and_sum(values: impl Iterator<Item = u64>) -> String {
    let (count, sum) = values.fold((0, 0), |(count, sum), value| (count + 1, sum + value));
    format!("{count}|{sum}")
}

/// A migration, then a test suite. The text depends on the seed alone, not on the moment forked.
pub struct Script {
    migration: Vec<Statement>,
    tests: Vec<Statement>,
    /// Then these run side by side, each on a connection of its own.
    pub(super) shares: Vec<Vec<Statement>>,
    /// Untimed: sums over all that the primary writes.
    audit: Vec<Statement>,
}

/// What a database answered to a [`Script`].
pub struct Outcome {
    pub moment: Moment,
    /// To open the connections after the first.
    pub connect_time: Duration,
    pub migration_time: Duration,
    pub tests_time: Duration,
    /// When the last test had committed.
    pub finished: Instant,
    pub(super) answers: Vec<String>,
}

impl Script {
    /// `version` counts the scripts that the database has been through before this one.
    pub fn generate(
        dataset: &Dataset,
        seed: u64,
        version: usize,
        class: MigrationClass,
        suite: Suite,
    ) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (migration, test_of_migration) = migrations::generate(dataset, class, version, random);
        if let Some(seed) = suite.fixed_seed {
            *random = ChaCha8Rng::seed_from_u64(seed);
        }
        let tests = suite::generate(dataset, version, suite.tests, random);
        let (mut alone, shares) = suite::share_out(tests, suite.connections);
        alone.insert(0, test_of_migration);
        let transactions = |tests: Vec<_>| tests.into_iter().flat_map(transaction).collect();
        Self {
            migration: transaction(migration).collect(),
            tests: transactions(alone),
            shares: shares.into_iter().map(transactions).collect(),
            audit: suite::audit(dataset),
        }
    }

    /// How many requests are timed.
    pub fn requests(&self) -> usize {
        1 + self.statements().count() - self.audit.len()
    }

    /// Sends the statements one at a time, as an application would, and then the audit.
    pub async fn run(&self, session: &Session) -> Result<Outcome> {
        self.audit(session, self.run_timed(session, &mut StepCounts::off()).await?).await
    }

    /// Makes the same changes in one round trip.
    pub async fn run_at_once(&self, session: &Session) -> Result<()> {
        let statements = Vec::from_iter(self.statements().map(|it| it.sql.as_str()));
        session.text(&statements.join(";")).await.map(drop)
    }

    /// Runs the migration and the tests, and ends a step of `counts` after each.
    pub async fn run_timed(&self, session: &Session, counts: &mut StepCounts) -> Result<Outcome> {
        let connecting = Instant::now();
        let others = try_join_all((1..self.shares.len()).map(|_| session.another())).await?;
        let started = Instant::now();
        let moment = Moment::parse(&session.text(Moment::QUERY).await?)?;
        let mut answers = send(session, &self.migration).await?;
        let migrated = Instant::now();
        counts.end_step("migrate", 1 + answers.len()).await?;
        answers.extend(send(session, &self.tests).await?);
        let sessions = std::iter::once(session).chain(&others);
        let shares = Vec::from_iter(sessions.zip(&self.shares).map(|(on, share)| send(on, share)));
        answers.extend(try_join_all(shares).await?.into_iter().flatten());
        let finished = Instant::now();
        counts.end_step("tests", answers.len() - self.migration.len()).await?;
        let (connect_time, migration_time, tests_time) =
            (started - connecting, migrated - started, finished - migrated);
        Ok(Outcome { moment, connect_time, migration_time, tests_time, finished, answers })
    }

    /// Completes what [`Self::run_timed`] returned.
    pub async fn audit(&self, session: &Session, mut outcome: Outcome) -> Result<Outcome> {
        outcome.answers.extend(send(session, &self.audit).await?);
        Ok(outcome)
    }

    /// Does to `model` what the script does to a database.
    pub fn apply(&self, model: &mut Model) {
        self.statements().for_each(|statement| drop((statement.expect)(model)));
    }

    /// Compares every answer with that of `model`, which must be as the script found it.
    pub fn check(&self, outcome: &Outcome, mut model: Model) -> Result<()> {
        assert_eq!(self.statements().count(), outcome.answers.len(), "the audit was left out");
        for (statement, answer) in self.statements().zip(&outcome.answers) {
            let expected = (statement.expect)(&mut model);
            if *answer != expected {
                let [sql, answer, expected] =
                    [&statement.sql, answer, &expected].map(|text| abbreviated(text));
                return Err(Error::damaged(format!("{sql}: got {answer:?}, not {expected:?}")));
            }
        }
        Ok(())
    }

    pub(super) fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.migration
            .iter()
            .chain(&self.tests)
            .chain(self.shares.iter().flatten())
            .chain(&self.audit)
    }
}

async fn send(session: &Session, statements: &[Statement]) -> Result<Vec<String>> {
    let mut answers = Vec::new();
    for statement in statements {
        answers.push(session.text(&statement.sql).await?);
    }
    Ok(answers)
}

fn transaction(body: Vec<Statement>) -> impl Iterator<Item = Statement> {
    std::iter::once(Statement::silent("begin")).chain(body).chain([Statement::silent("commit")])
}
