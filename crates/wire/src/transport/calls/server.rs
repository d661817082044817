//! The answering end of calls.

use std::sync::Arc;

use futures::FutureExt;
use serde::Serialize;
use silt_base::waits::{self, Waits};
use silt_base::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Call;
use crate::transport::messages::backlog_of_all;
use crate::transport::{Encoding, Sender, Stream, Version, channel};

/// A server stops reading a connection that has this many calls running, or this much unsent.
/// Callers of other releases count on this many, so it must never be lowered.
pub(in crate::transport) const RUNNING_CALLS_MAX: usize = 1024;
const UNSENT_BYTES_MAX: usize = 8 << 20;
/// Calls that were running by then still end. Past this much unsent, their answers are dropped.
pub(super) const HOARDED_BYTES_MAX: usize = 64 << 20;
/// Once all connections together have this much unsent, each may have only a ration.
pub(super) const HOARDED_BY_ALL_MAX: usize = 128 << 20;
const RATION_BYTES: usize = 1 << 20;
/// Several times the largest tagged request, the start of a compute with the deepest lineage.
pub(super) const TAGGED_ARGUMENTS_BYTES_MAX: usize = 16 << 20;
const NAME_BYTES_MAX: usize = 64;

/// One call that has arrived, and must be answered or refused.
pub struct Request<'a> {
    name: &'a str,
    arguments: &'a [u8],
    reply: Reply,
}

impl<'a> Request<'a> {
    pub fn name(&self) -> &'a str {
        self.name
    }

    /// Runs `work` on a task of its own. Arguments that cannot be read fail only this call.
    pub fn answer<C: Call, Work>(self, work: impl FnOnce(C) -> Work)
    where
        Work: Future<Output = Result<C::Answer>> + Send + 'static,
    {
        let arguments = match C::ENCODING {
            Encoding::Tagged if self.arguments.len() > TAGGED_ARGUMENTS_BYTES_MAX => {
                Err(Error::invalid("it is too large"))
            }
            encoding => encoding.decode(self.arguments),
        };
        match arguments {
            Ok(arguments) => {
                let reply = self.reply;
                tokio::spawn(waits::apart(work(arguments)).map(|(answer, waits)| {
                    reply.send(waits, answer.and_then(|answer| C::ENCODING.encode(answer)));
                }));
            }
            Err(error) => {
                self.reply.refuse(error.context(format_args!("cannot read the call `{}`", C::NAME)))
            }
        }
    }

    /// The error is `Unavailable`, which has the caller try a peer that may be upgraded already, and
    /// cannot be taken for the call's own verdict, as `NotFound` or `Invalid` could.
    pub fn refuse_as_unknown(self) {
        self.reply.refuse(Error::unavailable(format_args!(
            "this node does not know the call `{}`: it runs another release",
            self.name.escape_debug()
        )));
    }
}

struct Reply {
    id: u64,
    sender: Sender<()>,
    _running: OwnedSemaphorePermit,
}

impl Reply {
    fn send(self, waits: Waits, mut answer: Result<impl Serialize>) {
        if self.sender.queued_bytes() > hoard_allowed() {
            answer = Err(Error::unavailable("earlier answers have not been read yet"));
        }
        if let Err(error) = self.sender.send_beside_others(&(self.id, waits, answer)) {
            // An oversized answer becomes an error. On a closed connection this fails too.
            self.refuse(error);
        }
    }

    fn refuse(self, error: Error) {
        let _ = self.sender.send_any(&(self.id, Waits::default(), Err::<(), _>(error)));
    }
}

fn hoard_allowed() -> usize {
    if backlog_of_all() > HOARDED_BY_ALL_MAX { RATION_BYTES } else { HOARDED_BYTES_MAX }
}

/// Hands each request to `dispatch`, until the connection ends or carries something else.
pub async fn serve(stream: Stream, version: Version, dispatch: impl Fn(Request<'_>)) {
    let (sender, mut requests) = channel::<(), ()>(stream);
    let _close_if_cancelled = Closer(&sender);
    let running = Arc::new(Semaphore::new(RUNNING_CALLS_MAX));
    while let Ok(frame) = requests.receive_encoded().await {
        let parts = postcard::take_from_bytes::<(u64, &str)>(&frame).ok();
        let parts = parts.filter(|((_, name), _)| name.len() <= NAME_BYTES_MAX);
        let Some(((id, name), arguments)) = parts else { return };
        let unpacked = crate::release::next_on(version).map(|next| {
            postcard::from_bytes(arguments).ok().and_then(next.unpack).unwrap_or_default()
        });
        let arguments = unpacked.as_deref().unwrap_or(arguments);
        let Ok(_running) = running.clone().acquire_owned().await else { return };
        sender.queue_below(UNSENT_BYTES_MAX).await;
        dispatch(Request {
            name,
            arguments,
            reply: Reply { id, sender: sender.clone(), _running },
        });
    }
}

/// Frees the answers that are queued, which a caller that does not read would otherwise keep.
struct Closer<'a>(&'a Sender<()>);

impl Drop for Closer<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}
