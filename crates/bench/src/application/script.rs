//! The SQL of one pull-request run, with the answers that it should get.

use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use silt_base::{Error, Result};

use super::{Dataset, MigrationClass, Model, Moment, migrations, suite};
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
    /// Untimed: sums over all that the primary writes.
    audit: Vec<Statement>,
}

/// What a database answered to a [`Script`].
pub struct Outcome {
    pub moment: Moment,
    pub migration_time: Duration,
    pub tests_time: Duration,
    /// When the last test had committed.
    pub finished: Instant,
    pub(super) answers: Vec<String>,
}

impl Script {
    /// The same for scripts whose migrations differ only in their numbers.
    pub fn migration_shape(&self) -> String {
        self.migration.iter().flat_map(|it| it.sql.chars()).filter(|it| !it.is_numeric()).collect()
    }

    /// `version` counts the scripts that the database has been through before this one.
    pub fn generate(
        dataset: &Dataset,
        seed: u64,
        version: usize,
        class: MigrationClass,
        tests: usize,
    ) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (migration, test_of_migration) = migrations::generate(dataset, class, version, random);
        let mut suite = suite::generate(dataset, version, tests, random);
        suite.insert(0, test_of_migration);
        let tests = suite.into_iter().flat_map(transaction).collect();
        Self { migration: transaction(migration).collect(), tests, audit: suite::audit(dataset) }
    }

    /// Sends the statements one at a time, as an application would.
    pub async fn run(&self, session: &Session) -> Result<Outcome> {
        self.run_counting(session, &mut StepCounts::off()).await
    }

    /// The same, and ends a step of `counts` after the migration and after the tests.
    pub async fn run_counting(
        &self,
        session: &Session,
        counts: &mut StepCounts,
    ) -> Result<Outcome> {
        let mut answers = Vec::new();
        let mut send = async |statements: &[Statement]| {
            for statement in statements {
                answers.push(session.text(&statement.sql).await?);
            }
            Ok::<_, Error>(Instant::now())
        };
        let started = Instant::now();
        let moment = Moment::parse(&session.text(Moment::QUERY).await?)?;
        let migrated = send(&self.migration).await?;
        counts.end_step("migrate", 1 + self.migration.len()).await?;
        let finished = send(&self.tests).await?;
        counts.end_step("tests", self.tests.len()).await?;
        send(&self.audit).await?;
        let (migration_time, tests_time) = (migrated - started, finished - migrated);
        Ok(Outcome { moment, migration_time, tests_time, finished, answers })
    }

    /// Does to `model` what the script does to a database.
    pub fn apply(&self, model: &mut Model) {
        self.statements().for_each(|statement| drop((statement.expect)(model)));
    }

    /// Compares every answer with that of `model`, which must be as the script found it.
    pub fn check(&self, outcome: &Outcome, mut model: Model) -> Result<()> {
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
        self.migration.iter().chain(&self.tests).chain(&self.audit)
    }
}

fn transaction(body: Vec<Statement>) -> impl Iterator<Item = Statement> {
    std::iter::once(Statement::silent("begin")).chain(body).chain([Statement::silent("commit")])
}
