//! The way to a branch's compute: its gateways, and logins to them that are made ahead.

mod gateways;
mod login;
mod tls;
mod turn;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_api::PostgresUrl;
use silt_base::{Error, Result};
use silt_login::forwarding::{Answer, Ask};
use silt_login::greeting::{Greeting, read_greeting};
use silt_login::messages::{Message, Startup, encode_cancel, malformed, send};
use silt_wire::ComputeMode;
use silt_wire::protocol::compute::{Admission, CancelKey};
use silt_wire::protocol::control::Login;
use silt_wire::term_port::Pass;
use tokio::io::AsyncReadExt;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pub use self::gateways::GatewayId;
use self::gateways::Gateways;
use self::login::{Connection, Credentials};
pub use self::tls::Stream;
use self::turn::Turn;

/// How many logins are kept ready. Each takes one of the tenant's places at a gateway.
const SPARES: usize = 2;
/// Sessions tend to need a fallback together.
const FALLBACK_LOGINS_MAX: usize = 4;
/// A gateway ends an idle login after five minutes.
const SPARE_AGE_MAX: Duration = Duration::from_secs(240);
/// Longer than a gateway waits for a compute to stop, and for the next to start.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(90);
/// Postgres's `cannot_connect_now`, after which libpq too tries the next server.
const TRY_ANOTHER: &str = "57P03";

pub struct Upstream {
    gateways: Gateways,
    credentials: Credentials,
    database: Vec<u8>,
    /// The oldest first. They have no backend, which would block `DROP DATABASE`.
    spares: Mutex<VecDeque<AbortOnDropHandle<Option<Connection>>>>,
    /// The one that has last served a fallback first.
    for_fallbacks: Mutex<VecDeque<Connection>>,
    /// Logins run there, and not on the threads that relay.
    runtime: Handle,
}

/// A session that has begun.
pub struct Session {
    pub stream: Stream,
    pub gateway: GatewayId,
    /// For the client.
    pub greeting: Greeting,
    pub admission: Result<Admission, NoPass>,
}

/// Why the compute asks a session's rounds itself.
#[derive(Clone, Copy, Debug)]
pub enum NoPass {
    OlderGateway,
    NoneGiven,
}

impl fmt::Display for NoPass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::OlderGateway => "the gateway is of an older release",
            Self::NoneGiven => {
                "the compute named no term ports: its host or its acceptors are of an older \
                 release, or the branch was moving to other acceptors"
            }
        })
    }
}

impl Session {
    /// The pass with which it has begun.
    pub fn pass(&self) -> Result<&Pass, NoPass> {
        self.admission.as_ref().map_err(|why| *why)?.pass.as_ref().ok_or(NoPass::NoneGiven)
    }
}

/// Why there is no session, or no answer.
pub enum Refusal {
    /// A gateway's own error message.
    Sent(Message),
    Failed(Error),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Refusal {
    pub fn code(&self) -> Option<&str> {
        let Self::Sent(message) = self else { return None };
        message.field(b'C')
    }

    /// Whether another gateway would say the same.
    fn is_final(&self) -> bool {
        self.code().is_some_and(|code| code != TRY_ANOTHER)
    }

    pub fn into_message(self) -> Message {
        match self {
            Self::Sent(message) => message,
            Self::Failed(error) => Message::refusal(&error),
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sent(message) => formatter.write_str(message.field(b'M').unwrap_or("refused")),
            Self::Failed(error) => error.fmt(formatter),
        }
    }
}

impl Upstream {
    pub fn start(url: PostgresUrl) -> Result<Arc<Self>> {
        let login: Login = url.user().parse()?;
        let upstream = Arc::new(Self {
            gateways: Gateways::of(url)?,
            credentials: Credentials { login, password: url.password().to_owned() },
            database: url.database(),
            spares: Mutex::default(),
            for_fallbacks: Mutex::default(),
            runtime: Handle::current(),
        });
        upstream.refill();
        Ok(upstream)
    }

    pub fn role(&self) -> &str {
        &self.credentials.login.role
    }

    /// A read-only compute shows one moment, which cannot become stale.
    pub fn has_rounds(&self) -> bool {
        self.credentials.login.mode == ComputeMode::Writer
    }

    pub fn uses_tls(&self) -> bool {
        self.gateways.uses_tls()
    }

    pub fn runtime(&self) -> &Handle {
        &self.runtime
    }

    /// The startup packet of a client that follows the URL.
    pub fn plain_startup(&self) -> Startup {
        let mut startup = Startup::default();
        startup.set("user", self.role());
        startup.set("database", &self.database);
        startup
    }

    /// Tries one gateway after another. That repeats none of the client's requests, since it can
    /// make none before its greeting.
    pub async fn begin(&self, mut startup: Startup, wants_pass: bool) -> Result<Session, Refusal> {
        let role = self.credentials.role_in(startup.get("user")?).to_owned();
        startup.set("user", role);
        let ask = Ask::Begin { startup: startup.encode(), wants_pass };
        let (ask, startup, turn) = (&ask, &startup, &Turn::default());
        let attempt = |gateway, spare: Option<Connection>| async move {
            let mut connection = match spare {
                Some(spare) => spare,
                None => self.credentials.log_in(&self.gateways, gateway, Some(startup)).await?,
            };
            let (admission, _turn) = if connection.is_ordinary() {
                // It has just answered, and TLS hides its further signs of life.
                let turn = turn.take().await;
                in_time(connection.finish()).await?;
                (Err(NoPass::OlderGateway), Some(turn))
            } else {
                let begin = in_time(connection.ask(ask, || turn.note_sign_of_life()));
                let (answer, turn) = turn.during(begin).await;
                let Answer::Begun(admission) = answer? else { return Err(malformed().into()) };
                (admission.ok_or(NoPass::NoneGiven), turn)
            };
            let mut stream = connection.into_stream();
            let greeting = read_greeting(&mut stream).await?;
            Ok(Session { stream, gateway, greeting, admission })
        };
        self.gateways.race_in_turns(turn, self.take_spare().await, attempt).await
    }

    /// Has a gateway pass an [`Ask::Confirm`] to its compute's host. It fails if there is no verdict.
    pub async fn confirm(&self, ask: &Ask) -> Result<Answer, Refusal> {
        let attempt = |gateway, spare: Option<Connection>| async move {
            let mut connection = match spare {
                Some(spare) => spare,
                None => self.credentials.log_in(&self.gateways, gateway, None).await?,
            };
            // The ask names a secret, so the gateway first proves that it knows the password.
            in_time(connection.finish()).await?;
            let answer = in_time(connection.ask(ask, || {})).await?;
            let mut kept = self.for_fallbacks.lock();
            kept.push_front(connection);
            kept.truncate(FALLBACK_LOGINS_MAX);
            match answer {
                Answer::Unconfirmed(why) => Err(Error::unavailable(why).into()),
                answer => Ok(answer),
            }
        };
        let kept = self.for_fallbacks.lock().pop_front().filter(|it| self.is_fresh(it));
        let first = match kept {
            Some(connection) => Some((connection.gateway, connection)),
            None => self.take_spare().await,
        };
        self.gateways.race(first, attempt).await
    }

    /// Returns once the gateway has hung up, by which time the backend has been told.
    pub async fn cancel(&self, key: CancelKey, gateway: GatewayId) -> Result<(), Refusal> {
        // Any gateway finds the session, but the one that carries it needs no search.
        let connect = |gateway, _| async move { Ok(self.gateways.connect(gateway).await?) };
        let mut stream = self.gateways.race(Some((gateway, ())), connect).await?;
        send(&mut stream, &encode_cancel(key)).await?;
        let _ = stream.read_u8().await;
        Ok(())
    }

    /// The oldest login that may still be good, which is awaited if it is under way.
    async fn take_spare(&self) -> Option<(GatewayId, Connection)> {
        let mut taken = None;
        for _ in 0..SPARES {
            let Some(spare) = self.spares.lock().pop_front() else { break };
            let Ok(Some(connection)) = spare.await else { break };
            if self.is_fresh(&connection) {
                taken = Some((connection.gateway, connection.into_spare()));
                break;
            }
        }
        self.refill();
        taken
    }

    fn is_fresh(&self, connection: &Connection) -> bool {
        connection.opened.elapsed() < SPARE_AGE_MAX && !self.gateways.is_suspect(connection.gateway)
    }

    fn refill(&self) {
        let mut spares = self.spares.lock();
        while spares.len() < SPARES && !self.gateways.is_older(GatewayId::FIRST) {
            let (gateways, credentials) = (self.gateways.clone(), self.credentials.clone());
            spares.push_back(AbortOnDropHandle::new(self.runtime.spawn(async move {
                let (gateways, credentials) = (&gateways, &credentials);
                let log_in = |gateway, _: Option<()>| async move {
                    match credentials.log_in(gateways, gateway, None).await {
                        // A session is better off there than relayed by the next gateway.
                        Err(_) if gateways.is_older(gateway) => Ok(None),
                        outcome => outcome.map(Some),
                    }
                };
                gateways.race(None, log_in).await.ok().flatten()
            })));
        }
    }
}

async fn in_time<T>(answer: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let late = |_| Error::unavailable("the gateway did not answer in time");
    timeout(ANSWER_TIMEOUT, answer).await.map_err(late)?
}
