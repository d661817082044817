//! A node's log, on its standard error.

use std::fmt::Debug;

use rustix::io::Errno;
use silt_base::{Error, Result};
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

pub fn start(filter: &str, as_json: bool) -> Result<()> {
    // The FUSE library warns of each call that a mount declines, which the kernel then stops making.
    let filter = EnvFilter::try_new(format!("fuser=error,{filter}")).map_err(Error::invalid)?;
    let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(std::io::stderr);
    let lines = if as_json { lines.json().boxed() } else { lines.boxed() };
    let log = tracing_subscriber::registry().with(lines).with(filter).with(HideLateReplies);
    log.try_init().map_err(Error::internal)
}

/// A compute that ends has its mounts removed with requests still unanswered. The kernel fails
/// those itself, and refuses the host's replies with `ENOENT`. The FUSE library logs each refusal
/// as an error, though nobody is left to hear the reply. Its other errors are real.
struct HideLateReplies;

impl<Inner: Subscriber> Layer<Inner> for HideLateReplies {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, Inner>) -> bool {
        let mut is_late_reply = false;
        if *event.metadata().level() == Level::ERROR {
            let complaint = format!("Failed to send FUSE reply: {}", Errno::NOENT);
            event.record(&mut |_: &Field, value: &dyn Debug| {
                is_late_reply |= format!("{value:?}") == complaint;
            });
        }
        !is_late_reply
    }
}
