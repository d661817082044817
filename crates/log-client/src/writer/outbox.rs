//! Chooses the thread that sends a request to one acceptor.
//!
//! A commit is sent by its caller, since waking another thread would take longer. Bulk WAL is
//! encoded, encrypted and written by a task for each acceptor. The three copies then leave side by
//! side, outside the writer's lock, while the caller checks the next records.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use silt_consensus::Action;
use silt_wire::Sender;
use silt_wire::protocol::log::Envelope;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// From here on, sending an append three times takes longer than waking a thread.
const BULK_BYTES_MIN: usize = 32 << 10;
/// Less WAL than this hardly shrinks.
const COMPRESSED_BYTES_MIN: usize = 1 << 10;

/// Keeps requests in order. Dropping it loses none.
pub(super) struct Outbox {
    sender: Sender<Envelope>,
    runtime: Handle,
    compresses: bool,
    /// To the task, which the first bulk append starts. The proposer's window limits it.
    queue: Option<UnboundedSender<Envelope>>,
    /// The requests that the task has not finished sending. No other may pass them.
    queued: Arc<AtomicUsize>,
}

impl Outbox {
    pub fn new(sender: Sender<Envelope>, runtime: Handle, compresses: bool) -> Self {
        Self { sender, runtime, compresses, queue: None, queued: Arc::default() }
    }

    /// A failure closes the connection, so whoever reads the replies learns of it.
    pub fn send(&mut self, envelope: Envelope) {
        if wal_bytes(&envelope) < BULK_BYTES_MIN && self.queued.load(SeqCst) == 0 {
            return transmit(&self.sender, &envelope, self.compresses);
        }
        self.queued.fetch_add(1, SeqCst);
        let queue = self.queue.take().unwrap_or_else(|| self.start_task());
        let _ = self.queue.insert(queue).send(envelope);
    }

    /// Closes the connection now, dropping what is queued.
    pub fn close(self) {
        self.sender.close();
    }

    fn start_task(&self) -> UnboundedSender<Envelope> {
        let (sender, queued, compresses) =
            (self.sender.clone(), self.queued.clone(), self.compresses);
        let (queue, mut envelopes) = unbounded_channel();
        self.runtime.spawn(async move {
            while let Some(envelope) = envelopes.recv().await {
                transmit(&sender, &envelope, compresses);
                queued.fetch_sub(1, SeqCst);
            }
        });
        queue
    }
}

fn wal_bytes(envelope: &Envelope) -> usize {
    match &envelope.request.action {
        Action::Append { bytes, .. } => bytes.len(),
        _ => 0,
    }
}

fn transmit(sender: &Sender<Envelope>, envelope: &Envelope, compresses: bool) {
    let _ = match compresses && wal_bytes(envelope) >= COMPRESSED_BYTES_MIN {
        true => sender.send_compressed(envelope),
        false => sender.send(envelope),
    };
}

#[cfg(test)]
mod tests {
    use silt_base::{Incarnation, Lsn, Member, Membership, TenantId, Term, TimelineId};
    use silt_consensus::Request;
    use silt_wire::{Receiver, Stream, channel};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    async fn connect() -> (Outbox, Receiver<Envelope>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (sender, _) = channel::<Envelope, ()>(Stream::Left(ours));
        let (replies, mut receiver) =
            channel::<(), _>(Stream::Left(listener.accept().await.unwrap().0));
        drop(replies);
        receiver.take_compressed();
        (Outbox::new(sender, Handle::current(), true), receiver)
    }

    #[tokio::test]
    async fn wal_is_compressed_only_for_an_acceptor_that_is_to_get_it_so() {
        use tokio::io::AsyncReadExt;
        for (compresses, expected) in [(false, 1_000_000..1_100_000), (true, 1..10_000)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (sender, _) = channel::<Envelope, ()>(Stream::Left(ours));
            let mut outbox = Outbox::new(sender, Handle::current(), compresses);
            [20_000, 980_000].into_iter().for_each(|length| outbox.send(append(length)));
            drop(outbox);
            let (mut theirs, _) = listener.accept().await.unwrap();
            let sent = theirs.read_to_end(&mut Vec::new()).await.unwrap();
            assert!(expected.contains(&sent), "{sent} bytes");
        }
    }

    fn append(length: usize) -> Envelope {
        let to = Member { node: "acceptor-1".parse().unwrap(), incarnation: Incarnation(1) };
        let (term, start, bytes) = (Term::default(), Lsn::ZERO, vec![0; length].into());
        let action = Action::Append { term, start, bytes, commit: start };
        let request = Request::lone(to, start, Membership::UNKNOWN.into(), action);
        Envelope { tenant: TenantId(1), timeline: TimelineId(1), request }
    }

    /// The test has one thread, so the task runs only once it waits.
    #[tokio::test]
    async fn a_commit_leaves_at_once_unless_bulk_is_ahead_and_dropping_loses_nothing() {
        let (mut outbox, mut receiver) = connect().await;
        let mut expect = async |lengths: &[usize]| {
            for &length in lengths {
                let action = receiver.receive().await.unwrap().request.action;
                assert!(matches!(action, Action::Append { bytes, .. } if bytes.len() == length));
            }
        };
        let mut send = |length| {
            outbox.send(append(length));
            outbox.queued.load(SeqCst)
        };
        let lengths = [100, BULK_BYTES_MIN, 200, 0, 1 << 20];
        assert_eq!(lengths.map(&mut send), [0, 1, 2, 3, 4]);
        expect(&lengths).await;

        assert_eq!(lengths.map(&mut send), [0, 1, 2, 3, 4]);
        drop(outbox);
        expect(&lengths).await;
        assert!(receiver.receive().await.is_err(), "the connection has ended");
    }
}
