//! How much of the excess is the network's own unevenness.
//!
//! While the runs go on, one session sends a remote stock Postgres as many trivial statements as a
//! run has, over and over. Held against their median as a run is against its baseline, these series
//! show what excess no storage could avoid.

use std::time::{Duration, Instant};

use silt_base::Result;
use tokio_util::sync::CancellationToken;

use super::summary::ALLOWANCE;
use crate::harness::{Report, Samples, Session, milliseconds};

const STATEMENTS_PER_RUN: usize = 185;

/// Does `work`, and returns the time of each series that ended meanwhile. Without a URL there are none.
pub async fn beside<T>(
    stock_url: Option<&str>,
    work: impl Future<Output = T>,
) -> (T, Vec<Duration>) {
    let (mut times, is_done) = (Vec::new(), CancellationToken::new());
    let work = async {
        let _done = is_done.drop_guard_ref();
        work.await
    };
    let series = async {
        let Some(url) = stock_url else { return Result::<()>::Ok(()) };
        let session = Session::connect(url).await?;
        loop {
            let began = Instant::now();
            for _ in 0..STATEMENTS_PER_RUN {
                session.text("select 1").await?;
            }
            times.push(began.elapsed());
        }
    };
    let (outcome, _) = tokio::join!(work, is_done.run_until_cancelled(series));
    (outcome, times)
}

pub fn report(report: &mut Report, mut times: Vec<Duration>) {
    times.sort();
    let Some(&median) = times.get(times.len() / 2) else { return };
    let excess = times.iter().map(|&time| milliseconds(time) - ALLOWANCE * milliseconds(median));
    report.figure("control_ms", milliseconds(median));
    report.distribution(
        "control_excess_ms",
        "select 1 on stock Postgres",
        Samples::from_iter(excess),
    );
}
