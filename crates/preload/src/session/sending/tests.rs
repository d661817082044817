//! A forwarded session, whose Postgres and socket the tests play.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use silt_preload_protocol::{ControlBlock, NewSession, Ticket, descriptors, encode};
use silt_tls_records::{Keys, PLAINTEXT_BYTES_MAX, Position, Reader, Writer};

use super::super::messages::tests::frames;
use super::*;

/// A socket that is full once, after `room` bytes.
#[derive(Default)]
struct Socket {
    room: Cell<Option<usize>>,
    arrived: RefCell<Vec<u8>>,
}

impl Socket {
    fn send(&self, bytes: &[u8]) -> Result<usize> {
        let length = self.room.get().unwrap_or(usize::MAX).min(bytes.len());
        self.room.set(self.room.get().filter(|_| length > 0).map(|room| room - length));
        self.arrived.borrow_mut().extend(&bytes[..length]);
        if length == 0 { Err(Errno::AGAIN) } else { Ok(length) }
    }
}

struct Backend {
    sessions: Sessions,
    link: Link,
    /// Encrypts the client's requests.
    client: Option<Writer>,
    socket: Socket,
    _hosts_end: UnixStream,
}

/// Both directions have one secret.
fn keys() -> Keys {
    Keys::decode(&[&[0, 32][..], &[7; 32], &[0]].concat().repeat(2)).unwrap()
}

/// Its rounds never age, and the next million are confirmed before they are asked for.
fn control_block() -> &'static ControlBlock {
    let [control, other] = [(); 2].map(|()| ControlBlock::create().unwrap().0);
    let last = (0..1_000_000).fold(Ticket::default(), |_, _| other.term.take());
    control.term.confirm(Ticket::default(), last);
    control.term.stop_listening();
    control.round_nanos_max.store(u64::MAX, SeqCst);
    control.sessions[0].takes_holds.store(1, SeqCst);
    Box::leak(Box::new(control))
}

impl Backend {
    fn new(control: &'static ControlBlock, has_tls: bool, room: Option<usize>) -> Self {
        let (mut host, own) = UnixStream::pair().unwrap();
        let copy = || own.try_clone().unwrap().into();
        let session = NewSession {
            slot: 0,
            startup_packet: vec![0],
            has_tls,
            is_tenants: true,
            is_hidden: false,
            refuses_superuser: false,
            connection: None,
        };
        descriptors::send(&host, &encode(&session), &[own.as_fd(); 2]).unwrap();
        let sessions = Sessions::new(copy(), copy(), control);
        sessions.accept().unwrap();
        host.write_all(&keys().encode()).unwrap();
        let link = Link::new(copy(), copy(), copy(), control);
        link.set_channel(sessions.take_channel());
        sessions.receive(&link, &mut [0], |_| Err(Errno::AGAIN)).unwrap();
        let (client, socket) = (has_tls.then(|| Writer::new(&keys())), Socket::default());
        socket.room.set(room);
        Self { sessions, link, client, socket, _hosts_end: host }
    }

    fn request(&mut self, script: &str) {
        let bytes = frames(script);
        let bytes = self.client.as_mut().map_or(bytes.clone(), |it| it.data(&bytes, false));
        let receive = |buffer: &mut [u8]| Ok(std::io::Read::read(&mut &bytes[..], buffer).unwrap());
        self.sessions.receive(&self.link, &mut [0; 100], receive).unwrap();
    }

    /// As Postgres does, it offers whatever has not been taken again.
    fn reply(&self, script: &str) {
        let mut bytes = &frames(script)[..];
        while !bytes.is_empty() {
            match self.sessions.send(&self.link, bytes, |it| self.socket.send(it)) {
                Err(Errno::AGAIN) => {}
                sent => bytes = &bytes[sent.unwrap()..],
            }
        }
    }

    /// What the client has got, once decrypted.
    fn seen(&self) -> Vec<u8> {
        let (arrived, mut plain) = (self.socket.arrived.borrow(), VecDeque::new());
        if self.client.is_none() {
            return arrived.clone();
        }
        Reader::new(&keys()).feed(&arrived, &mut plain);
        plain.into()
    }
}

#[test]
fn each_byte_leaves_once_wherever_the_socket_is_full() {
    let long = format!("T D{} CSELECT_1. ZT", "x".repeat(PLAINTEXT_BYTES_MAX));
    let turns = [
        ("Qbegin.", "CBEGIN. ZT", false),
        ("Qtable_t.", "T Done CSELECT_1. ZT", true),
        ("Qtable_t.", &long, true),
        ("Qcommit.", "CCOMMIT. ZI", false),
    ];
    let hold = Hold { wal_end: 0, commits_nothing: true }.encode();
    let mut expected = frames("ZI");
    for (_, reply, has_hold) in turns {
        expected.extend(hold.iter().filter(|_| has_hold).chain(&frames(reply)));
    }
    let control = control_block();
    for has_tls in [false, true] {
        for room in 0.. {
            let mut backend = Backend::new(control, has_tls, Some(room));
            backend.reply("ZI");
            for (request, reply, _) in turns {
                backend.request(request);
                backend.reply(reply);
            }
            assert!(backend.seen() == expected, "full after {room} bytes, with TLS: {has_tls}");
            assert_ne!(control.sessions[0].tls_position.load(SeqCst), Position::WITHIN_RECORD.0);
            if backend.socket.room.get().is_some() {
                break;
            }
        }
    }
}

#[test]
fn the_host_adds_no_last_word_to_a_part_of_a_reply() {
    let reply = frames("Done ZI");
    for room in 1..=reply.len() {
        let backend = Backend::new(control_block(), false, Some(room));
        let sent = backend.sessions.send(&backend.link, &reply, |it| backend.socket.send(it));
        let cut = backend.sessions.control.sessions[0].cut_off();
        assert_eq!([sent == Ok(reply.len()), cut.is_between_messages], [room == reply.len(); 2]);
    }
}

#[test]
fn nothing_follows_a_reply_that_has_failed() {
    let (backend, reply) = (Backend::new(control_block(), false, None), frames("ZI"));
    assert_eq!(
        backend.sessions.send(&backend.link, &reply, |_| Err(Errno::NOMEM)),
        Err(Errno::NOMEM)
    );
    let sent = backend.sessions.send(&backend.link, &reply, |it| backend.socket.send(it));
    assert_eq!((sent, backend.seen()), (Err(Errno::PIPE), Vec::new()));
}
