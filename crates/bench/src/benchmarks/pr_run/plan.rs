//! Everything that the seed decides: the tenants, and when and what each run is.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::Result;

use super::Options;
use crate::application::{Dataset, MigrationClass, Script, ballast};
use crate::harness::{Session, Zipf, exponential};

/// How many forks deep a tenant's stack of long-lived branches goes.
pub const STACK_DEPTH: usize = 3;
const SECONDS_PER_HOUR: f64 = 3600.0;

/// Where a run gets its database from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Head,
    Past,
    ForkOfFork,
    /// No fork: a branch that was written earlier, and whose compute has stopped.
    IdleBranch,
    /// A tenant that no page server holds anything of.
    ColdTenant,
}

impl Kind {
    /// Each with its share of the runs, in percent.
    pub const MIX: [(Self, usize); 5] = [
        (Self::Head, 65),
        (Self::Past, 18),
        (Self::ForkOfFork, 10),
        (Self::IdleBranch, 5),
        (Self::ColdTenant, 2),
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Head => "fork at the head",
            Self::Past => "fork in the past",
            Self::ForkOfFork => "fork of a fork",
            Self::IdleBranch => "idle branch reopened",
            Self::ColdTenant => "cold tenant",
        }
    }
}

const MIGRATION_MIX: [(MigrationClass, usize); 3] = [
    (MigrationClass::Small, 70),
    (MigrationClass::IndexBuilding, 20),
    (MigrationClass::TableRewriting, 10),
];

pub struct Plan {
    /// The most popular first. It also has the busiest primary.
    pub tenants: Vec<Arc<PlannedTenant>>,
    /// In the order in which they are due.
    pub runs: Vec<Arc<PlannedRun>>,
}

pub struct PlannedTenant {
    pub dataset: Arc<Dataset>,
    pub extra_tables: u64,
    pub ancestors: u64,
    pub shards: u8,
    pub records_per_second: f64,
    pub primary_seed: u64,
    /// The script that each branch of its stack was made with, the eldest first.
    pub stack: Vec<Script>,
}

impl PlannedTenant {
    pub async fn load(&self, session: &Session) -> Result<()> {
        self.dataset.load(session).await?;
        ballast::add_tables(session, self.extra_tables).await
    }
}

pub struct PlannedRun {
    pub number: usize,
    pub due: Duration,
    pub kind: Kind,
    pub class: MigrationClass,
    /// A cold tenant is a new one, with this tenant's first rows.
    pub tenant: usize,
    /// How many of the tenant's stack of scripts the database has been through.
    pub depth: usize,
    /// For a fork in the past: how far through the history so far, from 0 to 1.
    pub age: f64,
    pub script: Script,
}

impl Plan {
    pub fn draw(options: &Options, seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let count = options.tenants as usize;
        let draw_tenant = |rank| Arc::new(draw_tenant(options, rank, random));
        let tenants: Vec<_> = (0..count).map(draw_tenant).collect();

        let popularity = Zipf::new(count, 1.0);
        let kinds = deal(&Kind::MIX, options.runs as usize, random);
        let classes = deal(&MIGRATION_MIX, options.runs as usize, random);
        let mean_gap = SECONDS_PER_HOUR / options.runs_per_hour();
        let mut due = Duration::ZERO;
        let runs = kinds.into_iter().zip(classes).enumerate().map(|(number, (kind, class))| {
            due += Duration::from_secs_f64(exponential(mean_gap, random));
            let (tenant, depth) = match kind {
                Kind::Head | Kind::Past => (popularity.choose(random), 0),
                Kind::ForkOfFork => {
                    (popularity.choose(random), random.random_range(1..=STACK_DEPTH))
                }
                Kind::IdleBranch => (popularity.choose(random), 1),
                Kind::ColdTenant => (random.random_range(count / 2..count), 0),
            };
            let dataset = &tenants[tenant].dataset;
            let script = Script::generate(dataset, random.random(), depth, class, options.tests);
            let age = random.random();
            Arc::new(PlannedRun { number, due, kind, class, tenant, depth, age, script })
        });
        Self { runs: runs.collect(), tenants }
    }
}

/// Size follows popularity loosely: neighbouring ranks swap sizes, so the largest tenant is the
/// second most popular. No seed makes the benchmark lighter than another.
fn draw_tenant(options: &Options, rank: usize, random: &mut impl Rng) -> PlannedTenant {
    let size_rank = (rank ^ 1).min(options.tenants as usize - 1);
    let dataset = Dataset::generate(random.random(), options.largest / (size_rank + 1));
    let script = |version| {
        Script::generate(&dataset, random.random(), version, MigrationClass::Small, options.tests)
    };
    PlannedTenant {
        stack: (0..STACK_DEPTH).map(script).collect(),
        dataset: Arc::new(dataset),
        extra_tables: options.extra_tables,
        ancestors: options.ancestors,
        shards: usize::from(options.shards).div_ceil(rank + 1) as u8,
        records_per_second: f64::from(options.records) / ((rank + 1) as f64).powi(2),
        primary_seed: random.random(),
    }
}

/// `count` cards in random order, in the proportions of `mix`. Rare ones are rounded up, so that a
/// short benchmark has some of each; the first of the mix makes up the rest.
fn deal<T: Copy>(mix: &[(T, usize)], count: usize, random: &mut impl Rng) -> Vec<T> {
    let share = |&(card, percent): &(T, usize)| vec![card; (count * percent).div_ceil(100)];
    let mut deck: Vec<T> = mix[1..].iter().flat_map(share).collect();
    deck.resize(count, mix[0].0);
    deck.shuffle(random);
    deck
}
