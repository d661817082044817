//! The round trips that the benchmark's machine really had while runs went on.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use silt_base::Result;

use crate::harness::{Monitors, Report, Samples, Session};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Times of the least request that each server answers, on an open connection.
#[derive(Default)]
pub struct Distances(BTreeMap<&'static str, Vec<Duration>>);

impl Distances {
    /// Measures them for as long as `work` takes.
    pub async fn during<T>(
        monitors: Option<&Monitors>,
        stock: &Session,
        work: impl Future<Output = T>,
    ) -> Result<(Self, T)> {
        let mut distances = Self::default();
        let outcome = tokio::select! {
            outcome = work => outcome,
            Err(error) = distances.probe_forever(monitors, stock) => return Err(error),
        };
        Ok((distances, outcome))
    }

    async fn probe_forever(&mut self, monitors: Option<&Monitors>, stock: &Session) -> Result<()> {
        loop {
            let began = Instant::now();
            stock.text("").await?;
            self.0.entry("stock").or_default().push(began.elapsed());
            if let Some(monitors) = monitors {
                for (kind, time) in monitors.round_trips().await {
                    self.0.entry(kind).or_default().push(time);
                }
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    pub fn report(self, report: &mut Report) {
        for (kind, times) in self.0 {
            let times = Samples::of_durations(times);
            report.figure(format!("round_trip_to_{kind}_ms"), times.median());
            report.distribution("round_trip_ms", kind, times);
        }
    }
}
