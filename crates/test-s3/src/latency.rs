//! How long requests are held back.

use std::time::Duration;

use humantime::parse_duration;

/// The share of requests that are in the tail.
const SLOW_SHARE: f64 = 0.02;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Latency {
    /// Delays every request, as distance would
    #[arg(long = "latency", value_name = "TIME", default_value = "0s", value_parser = parse_duration)]
    fixed: Duration,
    /// Delays one request in fifty further, by an exponentially distributed time with this mean
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_duration)]
    tail: Duration,
}

impl Latency {
    pub(crate) fn draw(self, random: &mut impl rand::Rng) -> Duration {
        match random.random_bool(SLOW_SHARE) {
            true => self.fixed + self.tail.mul_f64((1.0 - random.random::<f64>()).ln().abs()),
            false => self.fixed,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_tail_leaves_the_median_alone_and_sets_the_p99() {
        let [fixed, tail] = [20, 200].map(Duration::from_millis);
        let random = &mut rand::rngs::StdRng::seed_from_u64(1);
        let draw = |_| Latency { fixed, tail }.draw(random).as_millis();
        let mut delays = Vec::from_iter((0..100_000).map(draw));
        delays.sort_unstable();
        assert_eq!((delays[0], delays[97_000]), (20, 20));
        assert!((130..190).contains(&delays[99_000]), "{}", delays[99_000]);
        assert!((520..720).contains(&delays[99_900]), "{}", delays[99_900]);
    }
}
