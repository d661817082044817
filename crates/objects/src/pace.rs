//! Slows a process's requests once S3 has answered one like them with SlowDown.
//!
//! S3 limits requests a second, so this limits their rate. A limit on how many are open would let one
//! slow upload hold up all others. A refusal halves the rate, and each other answer raises it a little,
//! which doubles it in about a quarter of a second.
//!
//! S3 limits the reads and the writes of each prefix apart. So only the [`Lane`]s that it has lately refused
//! wait for their turn, and one tenant's refusals hold up no other.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};

/// Requests a second. One stray refusal in a quiet process leaves it half of the first.
const FIRST_RATE_MIN: f64 = 100.0;
const RATE_MIN: f64 = 2.0;
const RISE_PER_ANSWER: f64 = 3.0;
/// The limit is lifted after this long without a refusal. A request waits no longer for its turn.
const SLOWED_FOR: Duration = Duration::from_secs(5);
/// Timers are coarse, so requests may catch up on this much time at once.
const BURST: Duration = Duration::from_millis(10);
const COUNTED_OVER: Duration = Duration::from_secs(1);

/// A process has one store, however often it opens it.
pub(crate) static PACE: Pace = Pace::new();

/// Whether the store has lately asked for fewer requests. Those that are optional should then be left out.
pub fn is_slowed() -> bool {
    PACE.limit().is_some()
}

/// The reads, or the writes, of one tenant or image, or of all else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lane {
    is_read: bool,
    owner: Option<u128>,
}

impl Lane {
    /// `target` is a request's URI. A listing has its prefix in the query.
    pub fn of(is_read: bool, target: &str) -> Self {
        let target = target.replace("%2F", "/");
        let names = Vec::from_iter(target.split(['/', '?', '&', '=']));
        let owner = names.windows(2).find_map(|pair| match pair {
            ["tenants" | "images", id] => u128::from_str_radix(id, 16).ok(),
            _ => None,
        });
        Self { is_read, owner }
    }
}

pub(crate) struct Pace {
    state: Mutex<State>,
    /// Requests queue for this. It holds the time at which the next may leave.
    turn: tokio::sync::Mutex<Option<Instant>>,
}

struct State {
    limit: Option<Limit>,
    /// When each was last refused.
    refused: BTreeMap<Lane, Instant>,
    /// When the present count began, the requests since, and those in the time before.
    sent: Option<(Instant, u32, u32)>,
}

#[derive(Clone, Copy)]
struct Limit {
    rate: f64,
    halved_at: Instant,
}

impl Pace {
    const fn new() -> Self {
        let state = Mutex::new(State { limit: None, refused: BTreeMap::new(), sent: None });
        Self { state, turn: tokio::sync::Mutex::const_new(None) }
    }

    /// Returns when a request may leave, or `None` if it has waited too long.
    pub async fn admit(&self, lane: Lane) -> Option<Instant> {
        if self.state().refused.get(&lane).is_some_and(|at| at.elapsed() < SLOWED_FOR) {
            timeout(SLOWED_FOR, self.take_turn()).await.ok()?;
        }
        let (now, mut state) = (Instant::now(), self.state());
        state.sent = Some(match state.sent {
            Some((since, count, before)) if now - since < COUNTED_OVER => {
                (since, count + 1, before)
            }
            Some((since, count, _)) if now - since < 2 * COUNTED_OVER => (now, 1, count),
            _ => (now, 1, 0),
        });
        Some(now)
    }

    async fn take_turn(&self) {
        let mut next = self.turn.lock().await;
        let Some(limit) = self.limit() else { return };
        let due = next.unwrap_or(limit.halved_at).max(Instant::now() - BURST);
        sleep_until(due).await;
        *next = Some(due + Duration::from_secs_f64(1.0 / limit.rate));
    }

    /// Takes in the answer to a request that left at `sent_at`.
    pub fn note(&self, lane: Lane, sent_at: Instant, is_refused: bool) {
        let mut state = self.state();
        if is_refused {
            state.refused.retain(|_, at| at.elapsed() < SLOWED_FOR);
            state.refused.insert(lane, Instant::now());
        }
        let lately = state.sent.map_or(0, |(_, count, before)| count.max(before));
        let halved =
            |rate: f64| Limit { rate: RATE_MIN.max(rate / 2.0), halved_at: Instant::now() };
        state.limit = match state.current_limit() {
            None if is_refused => Some(halved(FIRST_RATE_MIN.max(lately.into()))),
            // It left at the rate that has been halved already.
            Some(limit) if sent_at < limit.halved_at => Some(limit),
            Some(limit) if is_refused => {
                Some(halved(limit.rate.min(FIRST_RATE_MIN.max(lately.into()))))
            }
            Some(limit) => Some(Limit { rate: limit.rate + RISE_PER_ANSWER, ..limit }),
            None => None,
        };
    }

    fn limit(&self) -> Option<Limit> {
        self.state().current_limit()
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl State {
    fn current_limit(&self) -> Option<Limit> {
        self.limit.filter(|it| it.halved_at.elapsed() < SLOWED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// 32 clients ask without pause for ten seconds. Returns the requests that were served and refused
    /// by a store that takes `capacity` in each tenth of a second.
    async fn flood(pace: &Pace, capacity: u32) -> (u32, u32) {
        let (began, served, refused) = (Instant::now(), Cell::new(0), Cell::new(0));
        let tenth = Cell::new((0, 0));
        let client = async |_| {
            while began.elapsed() < Duration::from_secs(10) {
                let Some(sent_at) = pace.admit(Lane::default()).await else { continue };
                let now = began.elapsed().as_millis() / 100;
                let count = Some(tenth.get()).filter(|it| it.0 == now).map_or(0, |it| it.1);
                tenth.set((now, count + 1));
                sleep(Duration::from_millis(20)).await;
                pace.note(Lane::default(), sent_at, count >= capacity);
                (if count < capacity { &served } else { &refused }).update(|it| it + 1);
            }
        };
        join_all((0..32).map(client)).await;
        (served.get(), refused.get())
    }

    #[tokio::test(start_paused = true)]
    async fn requests_follow_what_the_store_takes_down_and_up_again() {
        let pace = Pace::new();
        assert_eq!(flood(&pace, u32::MAX).await, (16_000, 0));
        let (served, refused) = flood(&pace, 50).await;
        assert!(served > 3000 && refused < served / 5, "{served} beside {refused}");
        let (_, refused) = flood(&pace, 0).await;
        assert!(refused < 100, "{refused}");
        let (served, _) = flood(&pace, u32::MAX).await;
        assert!(served > 10_000 && pace.limit().is_none(), "{served}");
    }
}
