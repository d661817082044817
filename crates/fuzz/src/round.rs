//! One round: a cluster of its own, the steps of one seed or script, and the verdict.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::Instant;

use silt_base::{Context, Error, PostgresVersion, Result};
use silt_postgres::Binaries;
use silt_testkit::{Cluster, files_under};

use crate::generator::Generator;
use crate::profiles::{PROFILES, Profile};
use crate::runner::Runner;
use crate::script::{self, Header};
use crate::tally::Tally;

const SHARDS_MAX: u64 = 3;

#[derive(clap::Args)]
pub struct Places {
    /// Directories of Postgres's programs, for both Silt and the reference [default: the usual ones]
    #[arg(long, env = "SILT_POSTGRES_BIN")]
    postgres_bin: Option<OsString>,
    /// The major version of Postgres [default: each seed picks one of those that are installed]
    #[arg(long, env = "TEST_POSTGRES")]
    postgres: Option<PostgresVersion>,
    /// Where a failed round leaves its script and the nodes' logs
    #[arg(long, default_value = "target/fuzz")]
    output: PathBuf,
    /// Where the references keep their files, about 1 GB a job; /dev/shm is faster
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    stock_dir: PathBuf,
}

/// Where a round's steps come from.
pub enum Source<'a> {
    Seed { seed: u64, steps: u64, should_stop: &'a dyn Fn() -> bool },
    Script(&'a Path),
}

/// Runs a round and prints its verdict. Returns what it covered, if it passed.
pub fn run(places: &Places, source: &Source) -> Option<Tally> {
    let name = match source {
        Source::Seed { seed, .. } => format!("seed-{seed}"),
        Source::Script(_) => "replay".to_owned(),
    };
    let (directory, started) = (places.output.join(&name), Instant::now());
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(play(places, source, &directory))
    }));
    match outcome.unwrap_or_else(|_| Err(Error::internal("it panicked, as printed above"))) {
        Ok((steps, tally)) => {
            println!("{name} passed: {steps} steps in {:.0?}", started.elapsed());
            fs::remove_dir_all(directory).ok();
            Some(tally)
        }
        Err(error) => {
            let script = directory.join("script");
            let (script, logs) = (script.display(), directory.display());
            println!(
                "{name} FAILED after {:.0?} at {error}\n  The nodes' logs are in {logs}. \
                To run it again: make fuzz REPLAY={script}",
                started.elapsed()
            );
            None
        }
    }
}

/// A seed's places in [`PROFILES`] and among so many `versions` of Postgres.
fn profile_and_version(seed: u64, versions: usize) -> (usize, usize) {
    let (lap, profile) = (seed as usize / PROFILES.len(), seed as usize % PROFILES.len());
    (profile, (lap + profile) % versions)
}

async fn play(places: &Places, source: &Source<'_>, directory: &Path) -> Result<(u64, Tally)> {
    let installed = places
        .postgres_bin
        .as_deref()
        .map_or_else(Binaries::installed, Binaries::in_directories)?;
    let (header, steps) = match *source {
        Source::Seed { seed, .. } => {
            let (profile, version) = profile_and_version(seed, installed.len());
            let profile = PROFILES[profile].name.to_owned();
            let postgres = places.postgres.unwrap_or(installed[version].version());
            (Header { profile, postgres, shards: (seed % SHARDS_MAX) as u8 + 1 }, Vec::new())
        }
        Source::Script(path) => script::parse(&fs::read_to_string(path).context(path.display())?)?,
    };
    fs::create_dir_all(directory)?;
    let mut script = File::create(directory.join("script"))?;
    writeln!(script, "{header}")?;
    let binaries = Binaries::among(installed, header.postgres)?;
    let cluster = start_cluster(&header, &binaries).await?;

    let verdict = async {
        let mut runner =
            Runner::new(&cluster, &header, binaries, &places.stock_dir, script).await?;
        for step in steps {
            runner.run(step).await?;
        }
        if let Source::Seed { seed, steps, should_stop } = *source {
            Generator::new(seed, &mut runner).run(steps, should_stop).await?;
        }
        Ok((runner.steps, runner.tally))
    };
    let verdict = verdict.await;
    let mut panicked = None;
    for log in files_under(&cluster.dir().join("logs")) {
        let text = fs::read(&log)?;
        let name = log.file_name().unwrap_or_default();
        if String::from_utf8_lossy(&text).contains("panicked at") {
            panicked = Some(Error::internal(format_args!("the end: {name:?} shows a panic")));
        }
        fs::write(directory.join(name), text)?;
    }
    verdict.and_then(|passed| panicked.map_or(Ok(passed), Err))
}

async fn start_cluster(header: &Header, binaries: &Binaries) -> Result<Cluster> {
    let mut builder = Cluster::builder()
        .setting("SILT_POSTGRES_BIN", binaries.path("").display())
        .setting("SILT_DEFAULT_POSTGRES", header.postgres);
    for (name, value) in Profile::named(&header.profile)?.settings() {
        builder = builder.setting(name, value);
    }
    Ok(builder.start().await)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn consecutive_seeds_run_each_profile_on_each_version() {
        for versions in 1..=6 {
            let count = PROFILES.len() * versions;
            let pairs = (1..=count as u64).map(|seed| profile_and_version(seed, versions));
            assert_eq!(pairs.collect::<HashSet<_>>().len(), count);
        }
    }
}
