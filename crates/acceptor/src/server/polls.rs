//! A writer's second connection: the path of every read that must confirm its term.

use std::sync::Arc;

use silt_base::{Error, Result};
use silt_consensus::{Action, Reply};
use silt_wire::protocol::log::Envelope;
use silt_wire::transport::lanes;
use silt_wire::{Incoming, channel};

use super::{Server, access, begin, running};
use crate::store::Answer;

/// A connection is not read while it has this much unsent.
const UNSENT_BYTES_MAX: usize = 1 << 20;

/// Runs on a lane that never syncs.
pub async fn serve(mut incoming: Incoming, server: Arc<Server>) -> Result<()> {
    let engine = running(&server.trusted).await?;
    lanes::adopt(&mut incoming.stream)?;
    let (replies, mut requests) = channel::<Reply, Envelope>(incoming.stream);
    let serving = async {
        loop {
            replies.queue_below(UNSENT_BYTES_MAX).await;
            let envelope = requests.receive().await?;
            access::check_step(&incoming.principal, &envelope)?;
            if envelope.request.action != Action::Poll {
                return Err(Error::invalid("this connection takes only polls"));
            }
            let replies = replies.clone();
            begin(&engine, &incoming.principal, envelope, move |answer| {
                if let Ok(Answer { reply: Some(reply), .. }) = answer {
                    replies.send(&reply).ok();
                }
            });
            if requests.has_buffered() {
                tokio::task::yield_now().await;
            }
        }
    };
    let ended = engine.halted.run_until_cancelled(serving).await;
    replies.close();
    ended.unwrap_or(Ok(()))
}
