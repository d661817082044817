//! Fills the kernel's caches of names and pages ahead of Postgres.
//!
//! A page that Postgres waits for costs many times one that comes with its neighbours. So a region
//! or a file in which Postgres keeps missing is read whole ([`misses`]), a new compute begins by
//! reading what its siblings needed ([`habits`]), and scans are led ([`scans`]). The launcher asks
//! the kernel for all of it, so it takes the path of any other read, and a wrong guess costs
//! nothing but work.

mod habits;
mod misses;
mod scans;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silt_base::TenantId;
use silt_postgres::directory::RelationPath;
use silt_postgres::page::PAGE_BYTES;
use tokio::sync::mpsc;

pub use self::habits::Habits;
use self::habits::Missed;
use self::misses::Misses;
use self::scans::{Advice, Scans};
use crate::metrics::METRICS;
use crate::sandbox::{Order, Orders};

const REGION_PAGES: u64 = 64;
pub const REGION_BYTES: u64 = REGION_PAGES * PAGE_BYTES as u64;
/// A longer read is the kernel's own reading ahead of what may be a scan.
const RANDOM_READ_BYTES_MAX: u64 = 32 << 10;
/// Regions that wait for the launcher. More are forgotten.
const WAITING_MAX: usize = 1024;
/// What a compute misses later than this says little about how the next will begin.
const LESSON_LASTS: Duration = Duration::from_secs(5);
const LESSON_NEEDS_MAX: usize = 4096;

/// An aligned stretch of one file.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Region {
    /// Relative to the mount.
    path: String,
    offset: u64,
}

/// Something that Postgres waits for unless the kernel has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Need {
    /// Whether this relation file exists, and its size.
    Name(String),
    Region(Region),
}

pub struct Warmer {
    misses: Mutex<Misses>,
    scans: Mutex<Scans>,
    wanted: mpsc::Sender<Need>,
    advised: mpsc::Sender<(String, Vec<Advice>)>,
    lesson: Arc<Mutex<Option<Lesson>>>,
}

/// What a compute has missed in its first seconds.
struct Lesson {
    began: Instant,
    /// What was guessed, and what is in `missed`.
    known: HashSet<Need>,
    missed: Missed,
}

impl Warmer {
    /// Begins with what `habits` predict for the tenant, and teaches them in turn.
    pub fn start(launcher: Orders, habits: Arc<Habits>, tenant: TenantId) -> Self {
        let guesses = habits.predict(tenant);
        METRICS.guesses.inc_by(guesses.len() as u64);
        let mut misses = Misses::default();
        for guess in &guesses {
            if let Need::Region(region) = guess {
                misses.note_reading(region, Instant::now());
            }
        }
        let known = guesses.iter().cloned().collect();
        let lesson = Lesson { began: Instant::now(), known, missed: Vec::new() };
        let lesson = Arc::new(Mutex::new(Some(lesson)));

        let (fate, finished) = (launcher.fate.clone(), lesson.clone());
        tokio::spawn(async move {
            let _ = tokio::time::timeout(LESSON_LASTS, fate.ended()).await;
            let lesson = finished.lock().take();
            lesson.into_iter().for_each(|lesson| habits.learn(tenant, lesson.missed));
        });

        let advised = pass_on_advice(launcher.clone());
        let (wanted, mut waiting) = mpsc::channel::<Need>(WAITING_MAX);
        launcher.fate.clone().spawn(async move {
            launcher.give_all(guesses.iter().map(Need::order)).await;
            while let Some(need) = waiting.recv().await {
                METRICS.regions_read.inc();
                launcher.give(need.order()).await;
            }
        });
        Self { misses: misses.into(), scans: Mutex::default(), wanted, advised, lesson }
    }

    /// Notes that the kernel did not know the relation file at `path`.
    pub fn note_lookup(&self, path: String) {
        self.note(&Need::Name(path));
    }

    /// Notes that neither the kernel nor the scratch had `range` of a file of `length`.
    pub fn note_miss(&self, path: String, range: Range<u64>, length: u64) {
        let offset = range.start;
        if let Some(advice) = self.scans.lock().note(&path, range, length) {
            if !advice.is_empty() {
                let _ = self.advised.try_send((path, advice));
            }
            return;
        }
        let region = Region { path, offset: offset - offset % REGION_BYTES };
        let worth_reading = self.misses.lock().note(&region, length, Instant::now());
        self.note(&Need::Region(region));
        for region in worth_reading {
            let _ = self.wanted.try_send(Need::Region(region));
        }
    }

    fn note(&self, need: &Need) {
        if let Some(lesson) = &mut *self.lesson.lock()
            && lesson.missed.len() < LESSON_NEEDS_MAX
            && lesson.known.insert(need.clone())
        {
            lesson.missed.push((need.clone(), lesson.began.elapsed()));
        }
    }
}

fn pass_on_advice(launcher: Orders) -> mpsc::Sender<(String, Vec<Advice>)> {
    let (advised, mut waiting) = mpsc::channel::<(String, Vec<Advice>)>(WAITING_MAX);
    launcher.fate.clone().spawn(async move {
        while let Some((path, advice)) = waiting.recv().await {
            let orders: Vec<_> = advice.into_iter().map(|advice| advice.order(&path)).collect();
            launcher.give_all(orders).await;
        }
    });
    advised
}

impl Advice {
    fn order(self, path: &str) -> Order<&str> {
        match self {
            Self::Read(Range { start, end }) => Order::Lead { path, start, end },
            Self::Forget(Range { start, end }) => Order::Forget { path, start, end },
        }
    }
}

impl Need {
    fn order(&self) -> Order<&str> {
        match self {
            Self::Name(path) => Order::LookUp(path),
            Self::Region(Region { path, offset }) => Order::ReadAhead { path, offset: *offset },
        }
    }

    fn is_of_catalog(&self) -> bool {
        let (Self::Name(path) | Self::Region(Region { path, .. })) = self;
        RelationPath::parse(path).is_some_and(|file| file.relation.is_built_in())
    }
}
