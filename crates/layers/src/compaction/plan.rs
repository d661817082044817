//! Chooses which runs to merge.

use std::ops::Range;

/// A merge holds a read buffer for each of its runs.
const RUNS_AT_ONCE: usize = 24;

/// Given the sizes of neighbouring runs, oldest first, picks those that are due.
///
/// A run is merged once the runs after it weigh `width - 1` times as much. So runs of like size
/// merge `width` at a time, a byte is rewritten once for each such multiplication, and the number
/// of runs grows with the logarithm of the data. Runs smaller than `floor` count as that size,
/// which keeps a trickle of uploads from leaving many small objects.
pub fn due(sizes: &[u64], width: usize, floor: u64) -> Option<Range<usize>> {
    let weights = sizes.iter().map(|size| floor.max(*size).max(1));
    let mut newer: u64 = weights.clone().sum();
    let first = weights.take((sizes.len() + 1).checked_sub(width)?).position(|weight| {
        newer -= weight;
        weight * (width as u64 - 1) <= newer
    })?;
    Some(first..sizes.len().min(first + RUNS_AT_ONCE.max(width)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_and_rewrites_grow_with_the_logarithm_of_the_data() {
        const FLUSHES: u64 = 50_000;
        let (mut sizes, mut rewritten, mut most_runs) = (Vec::new(), 0, 0);
        for _ in 0..FLUSHES {
            sizes.push(1);
            while let Some(due) = due(&sizes, 6, 0) {
                let merged: u64 = sizes[due.clone()].iter().sum();
                sizes.splice(due, [merged]);
                rewritten += merged;
            }
            most_runs = most_runs.max(sizes.len());
        }
        assert!(most_runs <= 30, "{most_runs} runs");
        assert!(rewritten <= 6 * FLUSHES, "{rewritten} rewritten");
    }
}
