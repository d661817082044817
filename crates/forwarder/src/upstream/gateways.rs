//! Which of a URL's gateways to try, and when to try the next.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_api::PostgresUrl;
use silt_base::{Context, Error, Result};
use silt_wire::health::DISTANT_FROM;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tokio_util::either::Either;

use super::Refusal;
use super::tls::{Stream, Tls};
use super::turn::Turn;

/// After this long the next gateway is tried as well, which costs only a login.
const HEAD_START: Duration = Duration::from_millis(500);
/// For each address of a name but the last. It is the `connect_timeout` of a URL.
const ADDRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// For this long, a gateway that was slow to answer is tried last.
const SUSPICION_LASTS: Duration = Duration::from_secs(10);

/// A place in the URL's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayId(usize);

impl GatewayId {
    pub const FIRST: Self = Self(0);
}

/// The first is on the machine of the branch's compute, and so saves each statement a hop.
#[derive(Clone)]
pub struct Gateways {
    list: Arc<[Gateway]>,
    tls: Option<Tls>,
}

struct Gateway {
    host: String,
    port: u16,
    state: Mutex<State>,
    /// Ends its head start: its machine is distant or cut off, since no process delays TCP's handshake.
    handshake_is_late: Notify,
}

#[derive(Default)]
struct State {
    suspected_at: Option<Instant>,
    /// At the last login, it was of a release that knows no forwarders.
    is_older: bool,
}

impl Gateways {
    pub fn of(url: PostgresUrl) -> Result<Self> {
        let gateway = |(host, port)| Gateway {
            host,
            port,
            state: Mutex::default(),
            handshake_is_late: Notify::new(),
        };
        let list = url.gateways()?.into_iter().map(gateway).collect();
        Ok(Self { list, tls: url.uses_tls().then(Tls::new).transpose()? })
    }

    pub fn uses_tls(&self) -> bool {
        self.tls.is_some()
    }

    pub fn is_suspect(&self, GatewayId(place): GatewayId) -> bool {
        self.list[place].state.lock().suspected_at.is_some_and(|at| at.elapsed() < SUSPICION_LASTS)
    }

    pub fn note_release(&self, GatewayId(place): GatewayId, is_older: bool) {
        self.list[place].state.lock().is_older = is_older;
    }

    pub fn is_older(&self, GatewayId(place): GatewayId) -> bool {
        self.list[place].state.lock().is_older
    }

    /// Returns the first success, or the first refusal that is final, or else the last failure.
    ///
    /// The attempt with `first` begins at once. Each gateway gets one more, as soon as another has
    /// failed or has had its head start. A slow attempt goes on, since a wake may take long.
    pub async fn race<S, T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        first: Option<(GatewayId, S)>,
        attempt: impl Fn(GatewayId, Option<S>) -> F,
    ) -> Result<T, Refusal> {
        self.race_in_turns(&Turn::default(), first, attempt).await
    }

    /// As [`Self::race`], but a head start lasts for as long as an attempt has the `turn`.
    pub async fn race_in_turns<S, T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        turn: &Turn,
        first: Option<(GatewayId, S)>,
        attempt: impl Fn(GatewayId, Option<S>) -> F,
    ) -> Result<T, Refusal> {
        let mut untried = Vec::from_iter((0..self.list.len()).map(GatewayId));
        let mut first = first.map(|(gateway, spare)| (gateway, Some(spare)));
        let mut running = FuturesUnordered::new();
        loop {
            let next = first.take().or_else(|| {
                let place = untried.iter().position(|&gateway| !self.is_suspect(gateway));
                (!untried.is_empty()).then(|| (untried.remove(place.unwrap_or(0)), None))
            });
            let latest = next.map(|(gateway, spare)| {
                let attempt = attempt(gateway, spare);
                running.push(async move { (gateway, attempt.await) });
                gateway
            });
            let head_start = async {
                let GatewayId(place) = latest.expect("it is checked below");
                timeout(HEAD_START, self.list[place].handshake_is_late.notified()).await.ok();
                drop(turn.take().await);
            };
            tokio::select! {
                biased;
                Some((gateway, outcome)) = running.next() => match outcome {
                    Ok(done) => {
                        self.list[gateway.0].state.lock().suspected_at = None;
                        return Ok(done);
                    }
                    Err(refusal) if refusal.is_final() => return Err(refusal),
                    Err(refusal) if running.is_empty() && untried.is_empty() => return Err(refusal),
                    Err(_) => {}
                },
                () = head_start, if latest.is_some() => {
                    let GatewayId(slow) = latest.expect("it is checked above");
                    self.list[slow].state.lock().suspected_at = Some(Instant::now());
                }
            }
        }
    }

    /// A name may have several addresses, which are tried in turn.
    pub async fn connect(&self, GatewayId(place): GatewayId) -> Result<Stream> {
        let Gateway { host, port, handshake_is_late, .. } = &self.list[place];
        let connect = async |address| -> Result<Stream> {
            let mut handshake = pin!(TcpStream::connect(address));
            let socket = match timeout(DISTANT_FROM, &mut handshake).await {
                Ok(socket) => socket?,
                Err(_) => {
                    handshake_is_late.notify_waiters();
                    handshake.await?
                }
            };
            silt_wire::transport::keep_client_alive(&socket)?;
            match &self.tls {
                Some(tls) => tls.connect(host, socket).await,
                None => Ok(Either::Left(socket)),
            }
        };
        let connect_to_any = async {
            let mut addresses = Vec::from_iter(lookup_host((host.as_str(), *port)).await?);
            let last = addresses.pop().ok_or_else(|| Error::invalid("it has no address"))?;
            for address in addresses {
                if let Ok(Ok(stream)) = timeout(ADDRESS_TIMEOUT, connect(address)).await {
                    return Ok(stream);
                }
            }
            connect(last).await
        };
        let connected = connect_to_any.await.map_err(Error::unavailable);
        connected.context(format_args!("connect to the gateway {host}:{port}"))
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use silt_login::messages::Message;

    use super::*;

    fn two_gateways() -> Gateways {
        Gateways::of(PostgresUrl::parse("postgresql://u:p@a:1,b:1,a:1,b:1/db").unwrap()).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_gateway_costs_one_head_start_and_is_then_tried_last() {
        let (gateways, began) = (two_gateways(), Instant::now());
        let attempt = |gateway, _| async move {
            if gateway == GatewayId(0) { pending().await } else { Ok(gateway) }
        };
        for first in [Some((GatewayId(0), ())), None] {
            assert_eq!(gateways.race(first, attempt).await.ok(), Some(GatewayId(1)));
            assert_eq!(began.elapsed(), HEAD_START);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_handshake_ends_a_head_start() {
        let (gateways, began) = (&two_gateways(), Instant::now());
        let attempt = |gateway, _: Option<()>| async move {
            if gateway == GatewayId(0) {
                tokio::time::sleep(DISTANT_FROM).await;
                gateways.list[0].handshake_is_late.notify_waiters();
                tokio::time::sleep(4 * DISTANT_FROM).await;
            }
            Ok(gateway)
        };
        assert_eq!(gateways.race(None, attempt).await.ok(), Some(GatewayId(1)));
        assert_eq!(began.elapsed(), DISTANT_FROM);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_final_refusal_spares_the_other_gateways() {
        for (error, attempts) in [(Error::denied("no"), 1), (Error::unavailable("not now"), 3)] {
            let made = Mutex::new(0);
            let attempt = |_, _| async {
                *made.lock() += 1;
                Err::<(), _>(Refusal::Sent(Message::refusal(&error)))
            };
            let refusal = two_gateways().race(Some((GatewayId(0), ())), attempt).await.unwrap_err();
            assert_eq!((refusal.to_string(), made.into_inner()), (error.to_string(), attempts));
        }
    }
}
