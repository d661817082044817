//! Tells a primary that has paused from one whose transactions starve.
//!
//! Postgres grants an updated row in no order, so on a hot row one transaction can lose hundreds of
//! times while others commit all along. That is the application's limit, and no stall of storage.

use std::ops::Range;
use std::time::{Duration, Instant};

/// A transaction has starved if so many that began after it have ended before it.
const STARVED_FROM: usize = 100;

/// The worst of one primary's transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stalls {
    /// The longest time in which some transaction was open and none ended.
    pub longest_pause: Duration,
    pub longest_transaction: Duration,
    pub starved: usize,
}

impl Stalls {
    /// `transactions` are all that have ended from `since` on, so no pause is counted before that.
    pub fn among(mut transactions: Vec<Range<Instant>>, since: Instant) -> Self {
        transactions.sort_by_key(|it| it.end);
        let (mut stalls, mut first_open) = (Self::default(), None::<Instant>);
        for (place, own) in transactions.iter().enumerate().rev() {
            let earlier = &transactions[..place];
            let open_since =
                *first_open.insert(first_open.map_or(own.start, |it| it.min(own.start)));
            let waited_since = earlier.last().map_or(since, |it| it.end).max(open_since);
            stalls.longest_pause = stalls.longest_pause.max(own.end - waited_since);
            stalls.longest_transaction = stalls.longest_transaction.max(own.end - own.start);
            let meanwhile = earlier.iter().rev().take_while(|it| it.end > own.start);
            let mut overtakers = meanwhile.filter(|it| it.start > own.start);
            stalls.starved += usize::from(overtakers.nth(STARVED_FROM - 1).is_some());
        }
        stalls
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_starved_transaction_is_no_pause_and_neither_is_idleness() {
        let (zero, millis) = (Instant::now(), Duration::from_millis);
        let from = |start, end| zero + millis(start)..zero + millis(end);
        let mut transactions = Vec::from_iter((1..200).map(|it| from(10 * it, 10 * it + 5)));
        transactions.extend([from(0, 1999), from(9000, 9005)]);
        let starving =
            Stalls { longest_pause: millis(15), longest_transaction: millis(1999), starved: 1 };
        assert_eq!(Stalls::among(transactions, zero), starving);
        let cut_off = Stalls::among(vec![from(0, 1999), from(1990, 1995)], zero + millis(1992));
        assert_eq!(cut_off.longest_pause, millis(4));
        let paused =
            Stalls { longest_pause: millis(700), longest_transaction: millis(701), starved: 0 };
        assert_eq!(Stalls::among(vec![from(0, 5), from(4, 705), from(9, 706)], zero), paused);
    }
}
