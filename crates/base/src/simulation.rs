//! Lets a test replace chance and the order of threads with a seed, so that a history repeats.
//!
//! As with [`planted`](crate::planted) bugs, only the `planted-bugs` feature can begin a simulation.
//! Outside one, each function here is just the call that it names.

use futures::FutureExt;
use futures::future::{Either, ready};
use rand::Rng;
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::SmallRng;
use tokio::runtime::Handle;
use tokio::task::JoinError;

/// Simulated blocking work waits for up to two to this power of other tasks' turns.
#[cfg(feature = "planted-bugs")]
const DELAY_BITS_MAX: u32 = 8;

struct Simulation {
    random: SmallRng,
    /// In some simulations all blocking work is quick.
    delay_bits: u32,
    /// Whether simulated blocking work is running, so that no other task can.
    is_blocked: bool,
}

#[cfg(feature = "planted-bugs")]
thread_local! {
    static SIMULATION: std::cell::RefCell<Option<Simulation>> = const { std::cell::RefCell::new(None) };
}

/// Runs `body` as a simulation. All its tasks must run on this thread.
#[cfg(feature = "planted-bugs")]
pub fn with<T>(seed: u64, body: impl FnOnce() -> T) -> T {
    struct End;
    impl Drop for End {
        fn drop(&mut self) {
            SIMULATION.set(None);
        }
    }
    let mut random = <SmallRng as rand::SeedableRng>::seed_from_u64(seed);
    let delay_bits = random.random_range(1..=DELAY_BITS_MAX);
    SIMULATION.set(Some(Simulation { random, delay_bits, is_blocked: false }));
    let _end = End;
    body()
}

#[cfg(feature = "planted-bugs")]
fn simulated<T>(use_it: impl FnOnce(&mut Simulation) -> T) -> Option<T> {
    SIMULATION.with_borrow_mut(|simulation| simulation.as_mut().map(use_it))
}

#[cfg(not(feature = "planted-bugs"))]
#[inline(always)]
fn simulated<T>(_: impl FnOnce(&mut Simulation) -> T) -> Option<T> {
    None
}

/// A value from the seed, in place of one that the machine would decide. `None` outside a simulation.
#[inline]
pub fn draw<T>() -> Option<T>
where
    StandardUniform: Distribution<T>,
{
    simulated(|it| it.random.random())
}

/// [`tokio::task::spawn_blocking`]. In a simulation `work` is a task, which lets others go first.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = Result<T, JoinError>> + Send {
    let plan = simulated(|it| (it.is_blocked, [(); 2].map(|()| it.delay())));
    match plan {
        None => Either::Left(tokio::task::spawn_blocking(work)),
        Some((true, _)) => Either::Right(ready(Ok(work()))),
        Some((false, [before, after])) => Either::Left(tokio::spawn(async move {
            pass_turns(before).await;
            simulated(|it| it.is_blocked = true);
            let outcome = work();
            simulated(|it| it.is_blocked = false);
            pass_turns(after).await;
            outcome
        })),
    }
}

/// [`Handle::block_on`], within [`spawn_blocking`]. In a simulation `work` must not have to wait.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    match simulated(|_| ()) {
        None => Handle::current().block_on(work),
        Some(()) => {
            let outcome = tokio::task::unconstrained(work).now_or_never();
            outcome.expect("simulated blocking work waits for another task")
        }
    }
}

impl Simulation {
    fn delay(&mut self) -> u32 {
        let bits = self.random.random_range(0..=self.delay_bits);
        self.random.random_range(0..1 << bits)
    }
}

/// Goes to the end of the runtime's queue so many times. A paused clock stands still meanwhile, as
/// it does for a real blocking thread.
async fn pass_turns(mut turns: u32) {
    std::future::poll_fn(|context| {
        let Some(fewer) = turns.checked_sub(1) else { return ().into() };
        turns = fewer;
        context.waker().wake_by_ref();
        std::task::Poll::Pending
    })
    .await;
}
