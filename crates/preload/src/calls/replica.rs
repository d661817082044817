//! Has each transaction of a replica wait for the branch's head, if the session has `silt.fresh` on.
//!
//! Redo may be waiting for a transaction's locks or its snapshot, so a transaction waits only once, before
//! its first statement with that setting. Postgres has no hook there, but each statement either begins a
//! request or follows another's `CommandComplete`.
//!
//! Postgres may leave by `longjmp`, so no frame that waits has anything to drop.

use std::collections::VecDeque;
use std::ffi::{CString, c_char, c_int};
use std::io::Read;
use std::sync::{LazyLock, Mutex, OnceLock};
use std::time::Duration;

use rustix::io::Result;
use silt_preload_protocol::sql::QUERY;
use silt_preload_protocol::{Request, decode};

use crate::compute::Compute;
use crate::link::lock;
use crate::postgres::replica::{self, PutMessage};
use crate::postgres::statements::is_in_transaction;
use crate::session::messages::{COMMAND_COMPLETE, Requests};

const PAUSE_MIN: Duration = Duration::from_micros(50);
const PAUSE_MAX: Duration = Duration::from_millis(5);
/// `Query`, `Parse`, `Bind`, `Describe`, `Execute` and `FunctionCall`. No other message reads anything.
const READING_MESSAGES: &[u8] = b"QPBDEF";

static PUT_MESSAGE: OnceLock<PutMessage> = OnceLock::new();
static CLIENT: LazyLock<Mutex<Client>> = LazyLock::new(|| {
    Client { given: Requests::before_startup_packet(), ..Client::default() }.into()
});

#[derive(Default)]
struct Client {
    /// Follows what this backend's Postgres has been given of its client's bytes.
    given: Requests,
    /// What has come since.
    withheld: VecDeque<u8>,
    /// The type of the last message that Postgres was given.
    message: u8,
    /// Whether the request's SQL goes on after the running statement, if that is known.
    has_more_sql: Option<bool>,
    /// Whether all that has arrived did so before the last wait began.
    is_covered: bool,
    /// Whether the open transaction has had its wait.
    has_waited: bool,
}

/// Reads from the client, with `receive`.
///
/// Any message may end a transaction or turn the setting on. So Postgres gets one at a time, and comes
/// back for those that follow.
pub unsafe fn receive(
    compute: &Compute,
    buffer: &mut [u8],
    receive: impl FnOnce(&mut [u8]) -> Result<usize>,
) -> Result<usize> {
    PUT_MESSAGE.get_or_init(|| unsafe { replica::replace_put_message(on_message) });
    let wanted = lock(&CLIENT).given.bytes_within_message().min(buffer.len());
    let mut length = lock(&CLIENT).withheld.read(&mut buffer[..wanted]).unwrap_or(0);
    if length == 0 {
        let received = receive(buffer)?;
        length = received.min(wanted);
        let mut client = lock(&CLIENT);
        client.withheld.extend(&buffer[length..received]);
        client.is_covered = false;
    }
    let is_read = lock(&CLIENT).give(&buffer[..length]);
    if is_read {
        unsafe { before_statement(compute) };
    }
    Ok(length)
}

impl Client {
    /// Returns whether `bytes` complete a message that may read.
    fn give(&mut self, bytes: &[u8]) -> bool {
        let Some(&first) = bytes.first() else { return false };
        if self.given.is_between_messages() {
            (self.message, self.has_more_sql) = (first, None);
        }
        self.given.follow(bytes);
        self.given.is_between_messages() && READING_MESSAGES.contains(&self.message)
    }
}

/// For a utility statement that the client has sent. It may end the transaction, but not the request.
pub fn note_utility(has_more_sql: bool) {
    lock(&CLIENT).has_more_sql = Some(has_more_sql);
}

/// A procedure that commits goes on in a new transaction, and may have turned the setting on.
pub unsafe fn before_commit(compute: &Compute) {
    if replica::is_in_procedure() {
        unsafe { before_statement(compute) };
    }
}

pub fn end_transaction() {
    lock(&CLIENT).has_waited = false;
}

unsafe extern "C" fn on_message(kind: c_char, body: *const c_char, length: usize) -> c_int {
    let outcome = unsafe { PUT_MESSAGE.wait()(kind, body, length) };
    if kind as u8 == COMMAND_COMPLETE
        && let Some(compute) = super::COMPUTE.get()
    {
        let mut client = lock(&CLIENT);
        // After any other statement, the transaction is over only if the request is.
        let goes_on = client.has_more_sql.take().unwrap_or_else(is_in_transaction);
        let goes_on = goes_on && client.message == QUERY;
        drop(client);
        if goes_on {
            unsafe { before_statement(compute) };
        }
    }
    outcome
}

unsafe fn before_statement(compute: &Compute) {
    let client = lock(&CLIENT);
    let (is_covered, has_waited) = (client.is_covered, client.has_waited && is_in_transaction());
    drop(client);
    if has_waited || !replica::wants_fresh_reads() || !replica::can_see_later_commits() {
        return;
    }
    if !is_covered {
        unsafe { catch_up(compute) };
    }
    let mut client = lock(&CLIENT);
    (client.is_covered, client.has_waited) = (true, true);
}

unsafe fn catch_up(compute: &Compute) {
    let head = match find_head(compute) {
        Ok(head) => head,
        Err(reason) => {
            let text = format!("silt.fresh is on, and the replica may be stale: {reason}");
            return unsafe { replica::end_session(&CString::new(text).unwrap_or_default()) };
        }
    };
    replica::drop_catalog_snapshot();
    // The host ends a replica that stays behind.
    let mut pause = PAUSE_MIN;
    while replica::replayed() < head {
        unsafe { replica::take_interrupts() };
        std::thread::sleep(pause);
        pause = PAUSE_MAX.min(2 * pause);
    }
    unsafe { replica::refresh_caches() };
}

fn find_head(compute: &Compute) -> std::result::Result<u64, String> {
    let reply = compute.files.host.send(&Request::FindHead).and_then(|it| it.receive());
    reply.ok().and_then(|it| decode(&it)).unwrap_or_else(|| Err("its host does not answer".into()))
}
