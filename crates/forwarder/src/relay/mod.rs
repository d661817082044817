//! Carries one session's bytes both ways, and holds a reply back where the backend says so.
//!
//! One task does it all and never waits for one side alone, so neither direction can block the other.

mod framing;
mod peer;
mod replies;
mod rounds;

use std::future::{pending, poll_fn};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use silt_base::{Error, Result};
use silt_login::messages::Message;
use silt_login::tls::Client;
use silt_wire::transport::lanes;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::time::{sleep_until, timeout};
use tokio_util::either::Either;

use self::framing::Requests;
use self::peer::Peer;
use self::replies::{Replies, Stop};
use self::rounds::Rounds;
pub use self::rounds::check_term_ports;
use crate::statistics::Counters;
use crate::upstream::{Session, Stream, Upstream};

/// How long a reply may still wait for its host although the backend or the client has hung up.
const LAST_ROUND_PATIENCE: Duration = Duration::from_secs(2);
/// How long a client has to read a session's last message and hang up.
const LINGER: Duration = Duration::from_secs(1);
/// Postgres's `admin_shutdown` and `transaction_resolution_unknown`, as a compute's host uses them.
const STOPPED: &str = "57P01";
const OUTCOME_UNKNOWN: &str = "08007";

/// Runs on a lane, until the session has ended.
pub async fn run(
    mut client: Client,
    Session { mut stream, greeting, admission, .. }: Session,
    upstream: Arc<Upstream>,
    counters: Arc<Counters>,
    skips_rounds: bool,
) -> Result<()> {
    lanes::adopt_socket(client.socket())?;
    lanes::adopt_socket(socket_of(&mut stream))?;
    let server_socket = socket_of(&mut stream).as_fd().try_clone_to_owned()?;
    let rounds = admission.ok().filter(|_| upstream.has_rounds() && !skips_rounds);
    let rounds = rounds.map(|it| Rounds::new(it, upstream, counters));
    let mut relay = Relay {
        client: Peer::new(&mut client.stream),
        server: Peer::new(stream),
        unsent: BytesMut::new(),
        requests: Requests::default(),
        replies: Replies::beginning_with(&greeting.bytes),
        rounds,
        skips_rounds,
    };
    relay.carry(server_socket).await?;
    drop(relay);
    // Closing a socket with unread bytes would reset it, and could take the last message with it.
    let part = async {
        client.stream.shutdown().await?;
        copy(&mut client.stream, &mut sink()).await
    };
    let _ = timeout(LINGER, part).await;
    Ok(())
}

fn socket_of(stream: &mut Stream) -> &mut TcpStream {
    match stream {
        Either::Left(plain) => plain,
        Either::Right(encrypted) => encrypted.get_mut().0,
    }
}

struct Relay<C, S> {
    client: Peer<C>,
    server: Peer<S>,
    /// What has been read from the client, and not yet sent on.
    unsent: BytesMut,
    requests: Requests,
    replies: Replies,
    /// `None` if the backend sends no `Hold`.
    rounds: Option<Rounds>,
    skips_rounds: bool,
}

enum Event {
    SentToServer(io::Result<usize>),
    SentToClient(io::Result<usize>),
    ReadFromClient(usize),
    ReadFromServer(usize),
}

impl<C: AsyncRead + AsyncWrite + Unpin, S: AsyncRead + AsyncWrite + Unpin> Relay<C, S> {
    /// Returns once the client has all that it will get. `server_socket` is a duplicate, which shows
    /// the server's end even while nothing is read from it.
    async fn carry(&mut self, server_socket: OwnedFd) -> Result<()> {
        self.note_replies()?;
        while self.server.is_talking || !self.replies.is_done() {
            let Self { client, server, unsent, replies, rounds, .. } = self;
            let stuck_since = rounds.as_ref().and_then(Rounds::falling_back_since);
            let watched = client.is_talking.then_some(&server_socket);
            tokio::select! {
                biased;
                event = poll_fn(|context| poll_streams(context, client, server, unsent, replies)) => {
                    self.handle(event)?;
                }
                confirmed = or_never(rounds.as_mut().map(Rounds::changed)) => {
                    match confirmed {
                        Ok(count) => self.replies.release(count),
                        Err(why) => self.drop_held(&why),
                    }
                    self.release_confirmed();
                }
                () = until_hopeless(stuck_since, watched) => {
                    self.drop_held(&Error::unavailable("the connection to the compute has ended"));
                }
            }
        }
        Ok(self.client.stream.flush().await?)
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match event {
            Event::SentToClient(sent) => self.replies.advance(sent?),
            Event::SentToServer(Ok(sent)) => {
                self.unsent.advance(sent);
                self.rounds.as_mut().map(Rounds::note_sent);
            }
            // Its last words may still be read.
            Event::SentToServer(Err(_)) => self.server.stop_sending(),
            Event::ReadFromClient(0) => self.server.close_after_sending(),
            Event::ReadFromClient(_) if self.server.is_listening() => {
                // The greeting ends in a `ReadyForQuery` too.
                let is_alone = self.replies.answered() > self.requests.made();
                self.requests.follow(&self.unsent);
                if let Some(rounds) = &mut self.rounds {
                    rounds.note_request(&self.unsent, is_alone);
                }
            }
            Event::ReadFromClient(_) => {}
            Event::ReadFromServer(0) => self.server.stop_sending(),
            Event::ReadFromServer(_) => self.note_replies()?,
        }
        // A client that is still writing might otherwise never read why its session has ended.
        if !self.server.is_listening() {
            self.unsent.clear();
        }
        Ok(())
    }

    fn note_replies(&mut self) -> Result<()> {
        let mut unexpected = 0;
        self.replies.scan(|hold| match &mut self.rounds {
            Some(rounds) => rounds.note_hold(hold),
            None => unexpected += 1,
        })?;
        if self.skips_rounds {
            self.replies.release(unexpected);
        } else if unexpected > 0 {
            self.drop_held(&Error::internal("the session has no pass"));
        }
        self.release_confirmed();
        Ok(())
    }

    fn release_confirmed(&mut self) {
        if let Some(rounds) = &mut self.rounds {
            self.replies.release(rounds.judge());
        }
    }

    /// Ends the session if anything is held. The host's own last message is among that.
    fn drop_held(&mut self, why: &Error) {
        let Some(Stop { hold, answered, .. }) = self.replies.first_held() else { return };
        // The greeting ends in a `ReadyForQuery` too, so these are equal during the last request.
        let has_nothing_behind = self.requests.made() == answered;
        let farewell = match hold.commits_nothing && has_nothing_behind {
            true => Message::fatal(STOPPED, &format!("the compute is not confirmed: {why}")),
            false => Message::fatal(
                OUTCOME_UNKNOWN,
                &format!("a commit may or may not be saved: the compute is not confirmed: {why}"),
            ),
        };
        self.replies.replace_held(&farewell.encode());
        self.server.stop_sending();
        (self.server.is_talking, self.rounds) = (false, None);
    }
}

/// Sending comes first, since it makes room.
fn poll_streams(
    context: &mut Context,
    client: &mut Peer<impl AsyncRead + AsyncWrite + Unpin>,
    server: &mut Peer<impl AsyncRead + AsyncWrite + Unpin>,
    unsent: &mut BytesMut,
    replies: &mut Replies,
) -> Poll<Event> {
    if let Poll::Ready(sent) = server.poll_send(context, unsent) {
        return Poll::Ready(Event::SentToServer(sent));
    }
    if let Poll::Ready(sent) = client.poll_send(context, replies.free()) {
        return Poll::Ready(Event::SentToClient(sent));
    }
    if unsent.is_empty()
        && let Poll::Ready(read) = client.poll_read(context, unsent)
    {
        return Poll::Ready(Event::ReadFromClient(read));
    }
    match replies.room() {
        Some(room) => server.poll_read(context, room).map(Event::ReadFromServer),
        None => Poll::Pending,
    }
}

async fn or_never<T>(work: Option<impl Future<Output = T>>) -> T {
    let Some(work) = work else { return pending().await };
    work.await
}

/// A reply waits for its host for as long as both ends stay, as it would on a direct connection.
/// `server_socket` is `None` once the client has hung up.
async fn until_hopeless(stuck_since: Option<Instant>, server_socket: Option<&OwnedFd>) {
    let Some(since) = stuck_since else { return pending().await };
    sleep_until((since + LAST_ROUND_PATIENCE).into()).await;
    if let Some(socket) = server_socket {
        lanes::until_hung_up(socket).await;
    }
}
