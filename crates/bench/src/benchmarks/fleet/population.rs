//! The idle tenants and branches, made through the API like anyone's.

use std::collections::BTreeSet;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rand::seq::SliceRandom;
use silt_api::CreateTenant;
use silt_base::{Context, Error, Result};

use crate::harness::{Branch, Cluster, Report, Samples, Zipf, progress};

const REQUESTS_AT_ONCE: usize = 16;
const COMPUTES_AT_ONCE: usize = 8;
/// For this many written branches, one that was not written is checked too.
const WRITTEN_PER_UNWRITTEN_CHECK: usize = 4;
const NOTE_ROWS: usize = 100;
/// How unevenly the forks fall among the tenants.
const SKEW: f64 = 0.7;

#[derive(Debug, clap::Args)]
pub struct Shape {
    /// How many idle tenants to make
    #[arg(long, default_value_t = 40_000)]
    pub idle_tenants: usize,
    /// How many branches they have in all, their first ones included
    #[arg(long, default_value_t = 100_000)]
    pub branches: usize,
    /// How many of those are forks in one tenant
    #[arg(long, default_value_t = 5_000)]
    pub widest: usize,
    /// How many of those are written once
    #[arg(long, default_value_t = 2_000)]
    pub written: usize,
}

impl Shape {
    pub fn check(&self) -> Result<()> {
        let Self { idle_tenants, branches, widest, written } = *self;
        let fits = idle_tenants.saturating_add(widest) <= branches && written <= branches;
        if idle_tenants >= 2 && written >= 1 && fits {
            return Ok(());
        }
        Err(Error::invalid(
            "give at least two tenants and one written branch, and branches enough for all",
        ))
    }
}

pub struct Population {
    cluster: Cluster,
    /// In random order. The first `written` hold a table of their own name, and the rest nothing.
    branches: Vec<Branch>,
    written: usize,
    widest_tenant: String,
}

impl Population {
    pub async fn create(cluster: &Cluster, shape: &Shape, report: &mut Report) -> Result<Self> {
        let cluster = cluster.part("idle");
        progress(format_args!("making {} tenants", shape.idle_tenants));
        let tenants = (0..shape.idle_tenants)
            .map(|number| cluster.create_tenant(CreateTenant::named(number.to_string())));
        let mut branches = timed("tenant", tenants, REQUESTS_AT_ONCE, report).await?;

        let parents = choose_parents(shape, &mut rand::rng());
        progress(format_args!("making {} forks", parents.len()));
        let forks = (parents.iter().enumerate())
            .map(|(number, &parent)| branches[parent].fork(format!("fork-{number}"), None));
        let forks = timed("fork", forks, REQUESTS_AT_ONCE, report).await?;

        let widest_tenant = branches[0].tenant.clone();
        branches.extend(forks);
        branches.shuffle(&mut rand::rng());
        Ok(Self { cluster, branches, written: 0, widest_tenant })
    }

    pub async fn write(&mut self, count: usize, report: &mut Report) -> Result<()> {
        progress(format_args!("writing {count} branches"));
        let writes = self.branches[..count].iter().map(async |branch| {
            let note = note_of(branch);
            let sql = format!(
                "create table notes as select '{note}' note from generate_series(1, {NOTE_ROWS})"
            );
            branch.connect().await?.text(&sql).await?;
            branch.stop_compute().await
        });
        timed("first_write", writes, COMPUTES_AT_ONCE, report).await?;
        self.written = count;
        Ok(())
    }

    /// Wakes a written branch, another for each `turn`, and checks what it holds.
    pub async fn check_written(&self, turn: usize) -> Result<()> {
        let branch = &self.branches[turn % self.written];
        let expected = format!("{}|{NOTE_ROWS}", note_of(branch));
        expect(branch, "select note, count(*) from notes group by note", &expected).await
    }

    pub async fn check(&self, report: &mut Report) -> Result<()> {
        progress("checking every written branch, some of the others, and the lists");
        let written = (0..self.written).map(|turn| self.check_written(turn));
        timed("reopening", written, COMPUTES_AT_ONCE, report).await?;
        let unwritten = (self.branches[self.written..].iter())
            .take(self.written.div_ceil(WRITTEN_PER_UNWRITTEN_CHECK))
            .map(|branch| expect(branch, "select to_regclass('notes') is null", "t"));
        timed("first_read", unwritten, COMPUTES_AT_ONCE, report).await?;
        self.check_lists(report).await
    }

    async fn check_lists(&self, report: &mut Report) -> Result<()> {
        let tenants = self.cluster.tenants().await?;
        let made = BTreeSet::from_iter(self.branches.iter().map(|branch| &branch.tenant));
        if !tenants.iter().eq(made) {
            report.problem("the list of tenants is not those that were made");
        }
        let began = Instant::now();
        let listed = self.cluster.api.all_branches(&self.widest_tenant, "").await?;
        report.figure("list_widest_tenant_seconds", began.elapsed().as_secs_f64());
        let made = self.branches.iter().filter(|branch| branch.tenant == self.widest_tenant);
        let made = BTreeSet::from_iter(made.map(|branch| &branch.name));
        if !listed.iter().map(|branch| &branch.name).eq(made) {
            report.problem("the list of the widest tenant's branches is not those that were made");
        }
        Ok(())
    }
}

/// The tenant of each fork. The first is the widest; the others' shares are uneven, but smaller.
fn choose_parents(shape: &Shape, random: &mut impl Rng) -> Vec<usize> {
    let others = Zipf::new(shape.idle_tenants - 1, SKEW);
    let mut parents = vec![0; shape.widest];
    parents.resize_with(shape.branches - shape.idle_tenants, || 1 + others.choose(random));
    parents.shuffle(random);
    parents
}

fn note_of(branch: &Branch) -> String {
    format!("{}/{}", branch.tenant, branch.name)
}

async fn expect(branch: &Branch, sql: &str, expected: &str) -> Result<()> {
    branch.connect().await?.expect(sql, expected).await.context(note_of(branch))?;
    branch.stop_compute().await
}

/// Runs `steps`, and reports their times and their rate under `name`.
async fn timed<T>(
    name: &str,
    steps: impl Iterator<Item = impl Future<Output = Result<T>>>,
    at_once: usize,
    report: &mut Report,
) -> Result<Vec<T>> {
    let began = Instant::now();
    let steps = stream::iter(steps).map(async |step| {
        let began = Instant::now();
        step.await.map(|made| (made, began.elapsed()))
    });
    let (made, times): (Vec<T>, Vec<_>) = steps.buffer_unordered(at_once).try_collect().await?;
    report.figure(format!("{name}s_per_second"), made.len() as f64 / began.elapsed().as_secs_f64());
    report.distribution(
        "step_ms",
        format!("{name}, {at_once} at once"),
        Samples::of_durations(times),
    );
    Ok(made)
}
