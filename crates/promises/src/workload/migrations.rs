//! The statements that load, rewrite and index the table `stock`, within a write's transaction.

use std::fmt::Write;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::Result;

use super::session::Session;
use crate::record::{Migration, WriteId};

/// From a few pages to more than a compute reads ahead.
const BATCHES: [u64; 6] = [100, 2000, 5000, 10_000, 20_000, 60_000];
const CORES_FOR_FULL_BULK: u64 = 8;
/// As in `schema.sql`.
const LABEL_LENGTH: usize = 120;
const STEP_MAX: u64 = 1_000_000;

const INDEX: &str = "create index by_value on stock (value)";
/// Each adds `:step` to every value.
const REWRITES: [&str; 4] = [
    "alter table stock alter value type bigint using value + :step",
    "alter table stock add extra float8 default random(),
         alter value type bigint using value + :step;
     alter table stock drop extra",
    "create table fresh as select batch, item, value + :step as value, label from stock;
     drop table stock; alter table fresh rename to stock; :index",
    "update stock set value = value + :step",
];
/// None changes a row.
const REBUILDS: [&str; 4] = [
    "drop index by_value; :index",
    "reindex table stock",
    "cluster stock using by_value",
    "savepoint undone; truncate stock; rollback to undone; reindex index by_value",
];

/// How many times smaller and rarer migrations are than in full.
#[derive(Clone, Copy)]
pub struct Bulk(pub u64);

impl Bulk {
    pub const FULL: Self = Self(1);
    /// For many short runs, since each drain waits for the longest.
    pub const SMALL: Self = Self(32);

    /// For a cluster on this machine. On few cores, full migrations would starve all else.
    pub fn local() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self((CORES_FOR_FULL_BULK / cores as u64).max(1))
    }
}

pub fn any(Bulk(divisor): Bulk, random: &mut impl Rng) -> Migration {
    let items = BATCHES.choose(random).expect("there are some") / divisor;
    let step = random.random_range(1..STEP_MAX);
    match random.random_range(0..10) {
        0..2 => Migration::Reload { items, step },
        2..3 => Migration::Append { items, step },
        3..7 => Migration::Rewrite { step },
        _ => Migration::Rebuild,
    }
}

/// The write's id picks one of the ways to do the same thing.
pub async fn run(session: &Session, migration: Migration, id: WriteId) -> Result<()> {
    let pick = |ways: &[&str]| ways[id as usize % ways.len()].replace(":index", INDEX);
    match migration {
        Migration::Reload { items, step } => {
            session.rows("truncate stock").await?;
            let copy = pick(&["copy stock from stdin", "copy stock from stdin (freeze)"]);
            session.copy(&copy, batch(id, items, step)).await
        }
        Migration::Append { items, step } => {
            session.copy("copy stock from stdin", batch(id, items, step)).await
        }
        Migration::Rewrite { step } => {
            session.rows(&pick(&REWRITES).replace(":step", &step.to_string())).await.map(drop)
        }
        Migration::Rebuild => session.rows(&pick(&REBUILDS)).await.map(drop),
    }
}

fn batch(id: WriteId, items: u64, step: u64) -> String {
    (1..=items).fold(String::new(), |mut lines, item| {
        let (filler, tail) = (format!("{item}-").repeat(LABEL_LENGTH / 2), (id ^ item).to_string());
        let filler = &filler[..LABEL_LENGTH - tail.len()];
        writeln!(lines, "{id}\t{item}\t{}\t{filler}{tail}", item + step).expect("text has room");
        lines
    })
}
