//! Percentiles of measurements, and uneven choices.

use std::time::Duration;

use rand::Rng;

/// Every measurement of one quantity. Infinity is allowed, and stands for a failure.
#[derive(Clone, Debug, Default)]
pub struct Samples {
    ascending: Vec<f64>,
}

impl Samples {
    /// Durations as milliseconds.
    pub fn of_durations(durations: impl IntoIterator<Item = Duration>) -> Self {
        durations.into_iter().map(milliseconds).collect()
    }

    pub fn count(&self) -> usize {
        self.ascending.len()
    }

    /// The smallest sample that at least `percent` of all do not exceed. Not a number if empty.
    pub fn percentile(&self, percent: f64) -> f64 {
        let rank = (percent * self.count() as f64 / 100.0).ceil() as usize;
        self.ascending.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }

    pub fn median(&self) -> f64 {
        self.percentile(50.0)
    }

    pub fn p99(&self) -> f64 {
        self.percentile(99.0)
    }

    pub fn max(&self) -> f64 {
        self.percentile(100.0)
    }
}

impl FromIterator<f64> for Samples {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut ascending: Vec<f64> = values.into_iter().collect();
        ascending.sort_by(f64::total_cmp);
        Self { ascending }
    }
}

pub fn milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

/// Chooses among `0..count` by Zipf's law: index `i` has weight `1 / (i + 1)^exponent`.
#[derive(Clone, Debug)]
pub struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(count: usize, exponent: f64) -> Self {
        let running = (1..=count.max(1)).scan(0.0, |total, rank| {
            *total += (rank as f64).powf(-exponent);
            Some(*total)
        });
        Self { cumulative: running.collect() }
    }

    pub fn choose(&self, random: &mut impl Rng) -> usize {
        let last = self.cumulative.len() - 1;
        let point = random.random::<f64>() * self.cumulative[last];
        self.cumulative.partition_point(|&total| total < point).min(last)
    }
}

/// An exponentially distributed number, such as the gap between two Poisson arrivals.
pub fn exponential(mean: f64, random: &mut impl Rng) -> f64 {
    -mean * (1.0 - random.random::<f64>()).ln()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_one_failure_in_a_hundred_makes_the_p99_infinite() {
        let with_failures = |failures: u32| -> Samples {
            (1..=1000).map(|n| if n <= failures { f64::INFINITY } else { f64::from(n) }).collect()
        };
        assert_eq!(with_failures(0).median(), 500.0);
        assert_eq!(with_failures(0).p99(), 990.0);
        assert_eq!(with_failures(10).p99(), 1000.0);
        assert_eq!(with_failures(11).p99(), f64::INFINITY);
        assert!(Samples::default().max().is_nan());
    }
}
