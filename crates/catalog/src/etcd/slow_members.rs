//! Gets past a member of etcd whose network or disk has become slow.
//!
//! etcd replaces only a leader that is silent, and every commit and every read waits for the leader.
//! So a slow one is asked to hand over, and any slow member is asked last.

use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_base::Result;
use tokio::time::{sleep, timeout};

use super::member::{Member, Query};
use super::members::Members;

/// The mean time between two reads that look whether anything is slow.
const INTERVAL: Duration = Duration::from_millis(250);
/// A fork waits for the catalog up to ten times in series.
const SLOW_FROM: Duration = Duration::from_millis(50);
/// A busy machine slows all reads alike, so one counts as slow only beside one that is this much quicker.
const SLOWER_BY: u32 = 4;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// So many rounds of probes in a row must blame the leader.
const ROUNDS: usize = 2;
/// A handover delays commits as an election does, and is in vain if all members are far apart. So the
/// pause after one doubles, until there has been none for twice as long.
const PAUSE_MIN: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_secs(3600);

/// How long one member took over two reads.
#[derive(Clone, Copy)]
struct Times {
    of_own_copy: Duration,
    through_leader: Duration,
    id: u64,
    is_leader: bool,
}

fn is_slow_beside(time: Duration, other: Duration) -> bool {
    time >= SLOW_FROM && time >= SLOWER_BY * other
}

/// The follower that should lead, if even the quickest one waits for the leader and for nothing else.
///
/// Every follower must be near. To a caller in a slow zone, the one beside it also seems to wait for the leader.
fn successor(members: &[Option<Times>]) -> Option<u64> {
    let mut followers = members.iter().copied().collect::<Option<Vec<_>>>()?;
    followers.retain(|it| !it.is_leader);
    let farthest = followers.iter().map(|it| it.of_own_copy).max()?;
    let best = followers.iter().min_by_key(|it| it.through_leader)?;
    is_slow_beside(best.through_leader, farthest).then_some(best.id)
}

/// A member that stalls again and again is running whenever it has just answered. So a probe that
/// follows an answer at once, or after a fixed time, can miss every stall.
async fn pause_at_random(longest: Duration) {
    sleep(longest.mul_f64(rand::random())).await;
}

async fn time<T>(request: impl Future<Output = Result<T>>) -> (Duration, Option<T>) {
    let began = Instant::now();
    let answer = timeout(PROBE_TIMEOUT, request).await.ok().and_then(Result::ok);
    (if answer.is_some() { began.elapsed() } else { PROBE_TIMEOUT }, answer)
}

/// `None` if it is silent.
async fn measure(member: &Member, probe: &Query) -> Option<Times> {
    let ((of_own_copy, _), (through_leader, _), (_, place)) = tokio::join!(
        time(member.read_own_copy(probe)),
        time(member.read(probe)),
        time(member.place())
    );
    place.map(|(id, is_leader)| Times { of_own_copy, through_leader, id, is_leader })
}

impl Members {
    /// Costs four reads a second while all are quick. `probe` may be any query.
    pub async fn avoid_slow_members(&self, probe: Query) {
        let (mut handed_over_at, mut pause) = (None::<Instant>, PAUSE_MIN);
        while self.can_confirm() {
            pause_at_random(2 * INTERVAL).await;
            if time(self.read(probe.clone())).await.0 < SLOW_FROM {
                continue;
            }
            let Some((leader, successor)) = self.find_slow_leader(&probe).await else { continue };
            let since = handed_over_at.map_or(Duration::MAX, |at| at.elapsed());
            if since >= pause {
                pause = if since < 2 * pause { PAUSE_MAX.min(2 * pause) } else { PAUSE_MIN };
                handed_over_at = Some(Instant::now());
                let outcome = leader.hand_over_to(successor).await;
                tracing::warn!(
                    member = leader.url,
                    ?outcome,
                    "asked etcd's slow leader to hand over"
                );
            }
        }
    }

    /// Also has the members that it finds slow asked last.
    async fn find_slow_leader(&self, probe: &Query) -> Option<(&Member, u64)> {
        let mut found = None;
        for _ in 0..ROUNDS {
            pause_at_random(INTERVAL).await;
            let times = join_all(self.all.iter().map(|it| measure(it, probe))).await;
            let best = times.iter().flatten().map(|it| it.through_leader).min()?;
            let is_slow = |it: Times| is_slow_beside(it.through_leader, best);
            (0..times.len())
                .filter(|&it| times[it].is_none_or(is_slow))
                .for_each(|it| self.ask_last(it));
            let leader = times.iter().position(|it| it.is_some_and(|it| it.is_leader))?;
            if found.is_some_and(|(before, _)| before != leader) {
                return None;
            }
            found = Some((leader, successor(&times)?));
        }
        found.map(|(leader, successor)| (&self.all[leader], successor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leader_is_blamed_only_for_what_no_follower_and_no_busy_machine_explains() {
        let chosen = |millis: [(u64, u64); 3]| {
            let times = (0..).zip(millis).map(|(id, (own, whole))| {
                let [of_own_copy, through_leader] = [own, whole].map(Duration::from_millis);
                Some(Times { of_own_copy, through_leader, id, is_leader: id == 0 })
            });
            successor(&Vec::from_iter(times))
        };
        assert_eq!(chosen([(100, 200), (2, 110), (2, 105)]), Some(2), "its zone is slow");
        assert_eq!(chosen([(2, 150), (2, 150), (2, 160)]), Some(1), "its disk is slow");
        assert_eq!(chosen([(2, 4), (2, 150), (2, 5)]), None, "a follower's disk is slow");
        assert_eq!(chosen([(1, 100), (100, 200), (100, 200)]), None, "the caller's zone is slow");
        assert_eq!(chosen([(100, 100), (1, 100), (100, 105)]), None, "and has a follower in it");
        assert_eq!(chosen([(70, 90), (60, 120), (80, 100)]), None, "the caller is busy");
    }
}
