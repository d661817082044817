//! Chooses the steps. They depend only on the seed, and on which statements stock Postgres refused.

mod databases;
mod dice;
mod finale;
mod history;
mod model;
mod sessions;
mod sql;

use std::collections::BTreeMap;

use silt_base::Result;

use self::dice::Dice;
use self::model::{Branch, Mark};
use crate::runner::Runner;
use crate::schema::CONTROL_DATABASE;
use crate::script::{SessionId, Statement, Step};

const TABLES: [&str; 3] = ["t0", "t1", "t2"];
/// Tables whose ids come from sequences.
const COUNTERS: [&str; 2] = ["q0", "q1"];
/// Sessions of one database whose transactions interleave.
const SESSIONS: usize = 3;

const TOUCH_BALLAST: &str = "update ballast set n = n";
const STORAGE_NODES: [&str; 5] =
    ["acceptor-1", "acceptor-2", "acceptor-3", "pageserver-1", "pageserver-2"];

#[derive(Clone, Copy)]
enum Action {
    Work,
    Concurrently,
    Evict,
    Shrink,
    Catalogs,
    Databases,
    Move,
    Check,
    Mark,
    Fork,
    Rewind,
    Restart,
    Nodes,
}

const ACTIONS: &[(u32, Action)] = &[
    (700, Action::Work),
    (15, Action::Concurrently),
    (25, Action::Evict),
    (10, Action::Shrink),
    (5, Action::Catalogs),
    (12, Action::Databases),
    (40, Action::Move),
    (6, Action::Check),
    (5, Action::Mark),
    (14, Action::Fork),
    (6, Action::Rewind),
    (10, Action::Restart),
    (8, Action::Nodes),
];

pub struct Generator<'a, 'b> {
    seed: u64,
    dice: Dice,
    runner: &'a mut Runner<'b>,
    branches: BTreeMap<String, Branch>,
    marks: BTreeMap<String, Mark>,
    /// The branch and the database where the work is, for a while.
    branch: String,
    database: String,
    /// The one storage node that is down.
    stopped_node: Option<&'static str>,
    names_made: u32,
    /// How much of the DDL that is drawn also runs. With little, tables and indexes grow old.
    ddl_percent: u32,
}

impl<'a, 'b> Generator<'a, 'b> {
    pub fn new(seed: u64, runner: &'a mut Runner<'b>) -> Self {
        let mut dice = Dice::new(seed);
        Self {
            ddl_percent: dice.pick(&[5, 25, 100]),
            seed,
            dice,
            runner,
            branches: BTreeMap::from([("main".to_owned(), Branch::default())]),
            marks: BTreeMap::new(),
            branch: "main".to_owned(),
            database: String::new(),
            stopped_node: None,
            names_made: 0,
        }
    }

    /// Runs about `steps` steps and the finale, and then checks every branch from a new compute.
    pub async fn run(mut self, steps: u64, should_stop: &dyn Fn() -> bool) -> Result<()> {
        self.create_first_database().await?;
        // Each round leans to other actions: what one kind hides, another round shows.
        let mut actions = ACTIONS.to_vec();
        for (weight, _) in &mut actions[1..] {
            *weight = *weight * self.dice.pick(&[1, 2, 2, 4]) / 2;
        }
        while self.runner.steps < steps && !should_stop() {
            match self.dice.weighted(&actions) {
                Action::Work => self.work().await?,
                Action::Concurrently => self.work_concurrently().await?,
                Action::Evict => self.evict().await?,
                Action::Shrink => self.shrink_and_regrow().await?,
                Action::Catalogs => self.maintain_catalogs().await?,
                Action::Databases => self.change_databases().await?,
                Action::Move => self.leave().await?,
                Action::Check => self.check().await?,
                Action::Mark => drop(self.mark_a_range().await?),
                Action::Fork => self.fork().await?,
                Action::Rewind => self.rewind().await?,
                Action::Restart => self.restart().await?,
                Action::Nodes => self.disturb_storage().await?,
            }
        }
        // So that a seed has the same finale, however early its time runs out.
        self.dice = Dice::new(!self.seed);
        self.finale().await?;
        for branch in self.branches.keys().cloned().collect::<Vec<_>>() {
            self.branch = branch.clone();
            self.step(Step::Stop { branch }).await?;
            self.check().await?;
        }
        Ok(())
    }

    fn here(&mut self) -> &mut Branch {
        self.branches.get_mut(&self.branch).expect("the present branch exists")
    }

    /// Often ends its transactions first, or some old one would always hold back every horizon.
    async fn leave(&mut self) -> Result<()> {
        if self.dice.percent(50) {
            for number in 0..SESSIONS {
                self.finish(&self.session(number)).await?;
            }
        }
        self.move_elsewhere();
        Ok(())
    }

    fn move_elsewhere(&mut self) {
        let branch = self.dice.any(self.branches.keys().cloned()).expect("main is never deleted");
        self.move_to(branch);
    }

    /// Stays in the same database if it can, so that branches write the same files.
    fn move_to(&mut self, branch: String) {
        let databases = &self.branches[&branch].contents.databases;
        if !databases.contains(&self.database) || self.dice.percent(30) {
            self.database = self.dice.any(databases).expect("a branch has a database").clone();
        }
        self.branch = branch;
    }

    fn session(&self, number: usize) -> SessionId {
        SessionId { branch: self.branch.clone(), database: self.database.clone(), number }
    }

    /// A session that is never in a transaction.
    fn spare_session(&self) -> SessionId {
        self.session(SESSIONS)
    }

    fn new_name(&mut self, prefix: &str) -> String {
        self.names_made += 1;
        format!("{prefix}{}", self.names_made)
    }

    async fn step(&mut self, step: Step) -> Result<()> {
        self.runner.run(step).await.map(drop)
    }

    /// Returns whether the statement succeeded.
    async fn sql(&mut self, session: &SessionId, sql: impl Into<String>) -> Result<bool> {
        self.runner.run(Step::Sql(Statement { session: session.clone(), sql: sql.into() })).await
    }

    async fn control(&mut self, sql: impl Into<String>) -> Result<bool> {
        let session = SessionId { database: CONTROL_DATABASE.to_owned(), ..self.session(0) };
        self.sql(&session, sql).await
    }

    async fn check(&mut self) -> Result<()> {
        let (branch, salt) = (self.branch.clone(), self.dice.below(30).into());
        self.step(Step::Check { branch, salt }).await
    }

    /// Pushes pages out of shared buffers and towards storage, whatever transactions are open.
    /// It changes no answer.
    async fn evict(&mut self) -> Result<()> {
        match self.dice.below(4) {
            0 => self.evict_thoroughly().await,
            1 => self.control("checkpoint").await.map(drop),
            _ => self.control(TOUCH_BALLAST).await.map(drop),
        }
    }

    /// Also waits until a compute with a tiny scratch has dropped what it may.
    async fn evict_thoroughly(&mut self) -> Result<()> {
        // A scan keeps to a small ring of buffers, and a busy buffer outlasts five clock sweeps.
        let sweep = "select count(pg_prewarm('ballast')) from generate_series(1, 3)";
        self.control(format!("{TOUCH_BALLAST}; {sweep}; checkpoint")).await?;
        self.step(Step::AwaitEviction).await?;
        // A scratch may give up pages only when others need their room.
        self.control(format!("{TOUCH_BALLAST}; {sweep}")).await.map(drop)
    }
}
