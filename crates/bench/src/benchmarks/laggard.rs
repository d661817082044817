//! A great deal of log is written past a stopped acceptor, which then comes back.
//!
//! One tenant loads a table again and again at full speed, while another commits single rows. The
//! load's rows compress well and are soon dropped, so that the run needs little object storage.
//! Acceptors do not compress, so to them it is all real.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use silt_api::{CreateTenant, NodeRole};
use silt_base::{Error, Lsn, Result, parse_size};
use tokio::time::sleep;

use crate::harness::{Branch, Cluster, LocalNode, Report, Samples, Session, progress};

const DISK_MEGABYTES_GOAL: f64 = 2000.0;
const RETURN_SECONDS_GOAL: f64 = 10.0;
const SLOWDOWN_GOAL: f64 = 1.5;
/// The phases that frame the long absence each write this fraction of its bytes.
const SHORT_PHASE_DIVISOR: u64 = 10;
const HISTORY_SECONDS: u64 = 10;
const COMMIT_PAUSE: Duration = Duration::from_millis(2);
const WATCH_INTERVAL: Duration = Duration::from_millis(50);

/// Rows of about 2 KB, so a round is about 16 MB of log.
const ROUND_ROWS: u64 = 8000;
const BULK_SCHEMA: &str = "
    create table bulk (round bigint, n int, filler text) with (autovacuum_enabled = off);
    alter table bulk alter filler set storage plain";
const FILLER: &str = "repeat(md5(round || '/' || n), 60)";

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How much log to write while the acceptor is stopped
    #[arg(long, default_value = "30GiB", value_parser = parse_size)]
    bytes: u64,
}

/// The two tenants' traffic. Every acknowledged write is counted here.
struct Traffic {
    bulk: Branch,
    steady: Branch,
    rounds: AtomicU64,
    commits: AtomicU64,
    /// How far the bulk tenant's log has come.
    position: AtomicU64,
    is_over: AtomicBool,
}

/// What happened while the acceptors came and went.
struct Story {
    /// The one with all acceptors up first, and then the laggard's absence.
    phases: Vec<Phase>,
    bytes_missed: u64,
    time_to_vote: Duration,
}

struct Phase {
    name: &'static str,
    began: Instant,
    ended: Instant,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let [first, second, laggard] = cluster.local_nodes(NodeRole::Acceptor)[..] else {
        return Err(Error::invalid("this benchmark needs a local cluster with three acceptors"));
    };
    let traffic = Traffic::prepare(cluster).await?;
    let outcome = tokio::try_join!(
        traffic.direct(laggard, second, options.bytes),
        traffic.commit(),
        traffic.load(),
        traffic.watch_disks([first, second, laggard]),
    );
    // However it ended, the cluster gets its acceptors back.
    tokio::try_join!(laggard.start(), second.start())?;
    let (story, commits, (), disk_bytes) = outcome?;

    let mut report = Report::new("laggard");
    traffic.check(&mut report).await?;
    story.tell(&commits, &mut report);
    report.goal("acceptor_disk_max_mb", disk_bytes as f64 / 1e6, DISK_MEGABYTES_GOAL);
    Ok(report)
}

impl Traffic {
    async fn prepare(cluster: &Cluster) -> Result<Self> {
        let bulk =
            CreateTenant { history_seconds: Some(HISTORY_SECONDS), ..CreateTenant::named("bulk") };
        let (bulk, steady) = (
            cluster.create_tenant(bulk).await?,
            cluster.create_tenant(CreateTenant::named("steady")).await?,
        );
        bulk.connect().await?.text(BULK_SCHEMA).await?;
        steady.connect().await?.text("create table commits (n bigint primary key)").await?;
        let position = bulk.head().await?.0.into();
        let (rounds, commits, is_over) = Default::default();
        Ok(Self { bulk, steady, rounds, commits, position, is_over })
    }

    /// Stops and starts acceptors. To show that the laggard counts again, `other` is killed the
    /// moment that it is back; the return of `other` then shows what catching up costs commits.
    async fn direct(&self, laggard: &LocalNode, other: &LocalNode, bytes: u64) -> Result<Story> {
        let short = bytes / SHORT_PHASE_DIVISOR;
        let mut phases = vec![self.phase("all acceptors up", short).await];
        laggard.kill().await?;
        let missed_from = self.position.load(Relaxed);
        phases.push(self.phase("one stopped", bytes).await);

        let (returned, bytes_missed) = (Instant::now(), self.position.load(Relaxed) - missed_from);
        laggard.start().await?;
        other.kill().await?;
        // The first of two counts may be for a commit that `other` had already acknowledged.
        tokio::join!(advance(&self.rounds, 2), advance(&self.commits, 2));
        let time_to_vote = returned.elapsed();

        phases.push(self.phase("another stopped", short).await);
        other.start().await?;
        phases.push(self.phase("catching up", short).await);
        self.is_over.store(true, Relaxed);
        Ok(Story { phases, bytes_missed, time_to_vote })
    }

    async fn phase(&self, name: &'static str, bytes: u64) -> Phase {
        progress(format_args!("{name}: writing {} MB", bytes / 1_000_000));
        let began = Instant::now();
        tokio::join!(advance(&self.position, bytes), advance(&self.commits, 1));
        Phase { name, began, ended: Instant::now() }
    }

    async fn load(&self) -> Result<()> {
        let session = self.bulk.connect().await?;
        while !self.is_over.load(Relaxed) {
            let round = self.rounds.load(Relaxed) + 1;
            let sql = format!(
                "truncate bulk;
                 insert into bulk select round, n, {FILLER}
                 from (values ({round})) as this (round), generate_series(1, {ROUND_ROWS}) n;
                 select pg_current_wal_insert_lsn()"
            );
            self.position.store(session.text(&sql).await?.parse::<Lsn>()?.0, Relaxed);
            self.rounds.store(round, Relaxed);
        }
        Ok(())
    }

    /// Returns when each commit began, and how long it took.
    async fn commit(&self) -> Result<Vec<(Instant, Duration)>> {
        let (session, mut times) = (self.steady.connect().await?, Vec::new());
        while !self.is_over.load(Relaxed) {
            let began = Instant::now();
            session.text(&format!("insert into commits values ({})", times.len() + 1)).await?;
            times.push((began, began.elapsed()));
            self.commits.fetch_add(1, Relaxed);
            sleep(COMMIT_PAUSE).await;
        }
        Ok(times)
    }

    /// Returns the most that any of `acceptors` had on disk.
    async fn watch_disks(&self, acceptors: [&LocalNode; 3]) -> Result<u64> {
        let mut most = 0;
        while !self.is_over.load(Relaxed) {
            most = acceptors.iter().map(|node| node.disk_bytes()).fold(most, u64::max);
            sleep(WATCH_INTERVAL).await;
        }
        Ok(most)
    }

    /// Asks new computes, which know only what storage tells them.
    async fn check(&self, report: &mut Report) -> Result<()> {
        let (round, commits) = (self.rounds.load(Relaxed), self.commits.load(Relaxed));
        let bulk = format!(
            "select count(*), count(*) filter (where round = {round} and filler = {FILLER}) from bulk"
        );
        for (branch, sql, rows) in [
            (&self.bulk, bulk.as_str(), ROUND_ROWS),
            (&self.steady, "select count(*), max(n) from commits", commits),
        ] {
            branch.stop_compute().await?;
            let found = Session::connect(&branch.url).await?.text(sql).await?;
            if found != format!("{rows}|{rows}") {
                report.problem(format_args!("{sql} gives {found}, but {rows} rows were committed"));
            }
        }
        Ok(())
    }
}

impl Story {
    fn tell(&self, commits: &[(Instant, Duration)], report: &mut Report) {
        let during = |phase: &Phase| {
            let within = commits
                .iter()
                .filter(|(began, took)| *began <= phase.ended && *began + *took >= phase.began);
            Samples::of_durations(within.map(|&(_, took)| took))
        };
        let usual = during(&self.phases[0]).p99();
        let worst = self.phases[1..].iter().map(|phase| during(phase).p99()).fold(0.0, f64::max);
        for phase in &self.phases {
            report.distribution("commit_ms", phase.name, during(phase));
        }
        let Phase { began: stopped, ended: returned, .. } = self.phases[1];
        let megabytes = self.bytes_missed as f64 / 1e6;
        report.figure("log_missed_mb", megabytes);
        report.figure("log_mb_per_second", megabytes / (returned - stopped).as_secs_f64());
        report.goal("seconds_until_it_votes", self.time_to_vote.as_secs_f64(), RETURN_SECONDS_GOAL);
        report.goal("commit_p99_over_usual", worst / usual, SLOWDOWN_GOAL);
    }
}

async fn advance(counter: &AtomicU64, by: u64) {
    let goal = counter.load(Relaxed) + by;
    while counter.load(Relaxed) < goal {
        sleep(COMMIT_PAUSE).await;
    }
}
