//! Calls between a release and the next, and from a peer that sends anything.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::waits::Waits;
use silt_base::{Error, ErrorKind, Lsn, Result, TenantId};

use super::*;
use crate::Principal;
use crate::transport::{Receiver, Sender, Stream, channel};

#[allow(dead_code, reason = "not all that `service!` makes is used here")]
mod old {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Report {
        pub end: Lsn,
    }

    #[derive(Serialize, Deserialize)]
    pub enum Mode {
        Gentle,
    }

    crate::service! {
        ANY_PROTOCOL;

        fn report(from: Lsn) -> Report;
        fn stop(mode: Mode) -> ();
        fn read(at: Lsn) -> Bytes as Compact;
    }

    pub struct Node;

    impl Service for Node {
        async fn report(&self, _: &Principal, from: Lsn) -> Result<Report> {
            Ok(Report { end: from })
        }

        async fn stop(&self, _: &Principal, _: Mode) -> Result<()> {
            Err(Error::busy("no"))
        }

        async fn read(&self, _: &Principal, _: Lsn) -> Result<Bytes> {
            Ok("page".into())
        }
    }
}

#[allow(dead_code, reason = "not all that `service!` makes is used here")]
mod new {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Report {
        #[serde(default)]
        pub tenants: Vec<TenantId>,
        pub end: Lsn,
    }

    #[derive(Serialize, Deserialize)]
    pub enum Mode {
        Forced,
        Gentle,
    }

    crate::service! {
        ANY_PROTOCOL;

        fn split() -> ();
        fn read(at: Lsn) -> Bytes as Compact;
        fn report(#[serde(default)] ahead: u64, from: Lsn, tenant: Option<TenantId>) -> Report;
        fn stop(mode: Mode) -> ();
    }

    pub struct Node;

    impl Service for Node {
        async fn split(&self, _: &Principal) -> Result<()> {
            Ok(())
        }

        async fn read(&self, _: &Principal, _: Lsn) -> Result<Bytes> {
            Ok("page".into())
        }

        async fn report(
            &self,
            _: &Principal,
            ahead: u64,
            from: Lsn,
            tenant: Option<TenantId>,
        ) -> Result<Report> {
            let tenants = vec![tenant.unwrap_or_else(TenantId::generate)];
            Ok(Report { tenants, end: from + ahead })
        }

        async fn stop(&self, _: &Principal, _: Mode) -> Result<()> {
            Ok(())
        }
    }
}

/// It serves only one connection, so every answer shows that this has stayed open.
async fn old_server() -> Server {
    let node = parking_lot::Mutex::new(Some(Arc::new(old::Node)));
    let serve = move |incoming| old::serve(incoming, node.lock().take().unwrap());
    Server::start(range(10, 11), serve).await
}

#[tokio::test]
async fn an_old_node_skips_new_fields_and_refuses_new_calls_and_variants() {
    let server = old_server().await;
    let client = new::Client::new(&server.dialer(range(11, 12)), server.name);
    assert_eq!(client.version().await, Ok(Version(11)));

    let unknown = client.split().await.unwrap_err();
    assert!(unknown.to_string().contains("does not know the call `split`"), "{unknown}");
    let unreadable = client.stop(new::Mode::Forced).await.unwrap_err();
    assert!(unreadable.to_string().contains("unknown variant `Forced`"), "{unreadable}");
    assert_eq!([unknown.kind(), unreadable.kind()], [ErrorKind::Unavailable; 2]);

    assert_eq!(client.stop(new::Mode::Gentle).await, Err(Error::busy("no")));
    let report = client.report(5, Lsn(7), Some(TenantId::generate())).await;
    assert_eq!(report, Ok(new::Report { tenants: Vec::new(), end: Lsn(7) }));
    assert_eq!(client.read(Lsn(7)).await.unwrap(), "page");
}

#[tokio::test]
async fn a_new_node_fills_in_what_an_old_one_leaves_out() {
    let serve = |incoming| new::serve(incoming, Arc::new(new::Node));
    let server = Server::start(range(11, 12), serve).await;
    let client = old::Client::new(&server.dialer(range(10, 11)), server.name);
    assert_eq!(client.report(Lsn(7)).await, Ok(old::Report { end: Lsn(7) }));
    assert_eq!(client.stop(old::Mode::Gentle).await, Ok(()));
}

/// A connection on which a test writes and reads the bytes of calls itself.
struct Raw(Sender<()>, Receiver<()>);

impl Raw {
    async fn to(server: &Server) -> Self {
        let opened = server.dialer(range(10, 10)).dial(server.name, ANY_PROTOCOL).await.unwrap();
        let (sender, receiver) = channel(opened.stream);
        Self(sender, receiver)
    }

    async fn exchange(&mut self, request: &impl Serialize) -> Bytes {
        self.0.send_any(request).unwrap();
        self.1.receive_encoded().await.unwrap()
    }
}

#[tokio::test]
async fn deep_huge_and_broken_arguments_fail_only_their_call() {
    let mut raw = Raw::to(&old_server().await).await;
    let with_extra = |value: &[u8]| [b"\xA2\x64from\x07\x65extra", value].concat();
    let claimed = [0xFF; 8];
    for (arguments, reason) in [
        (with_extra(&[0x81; 1 << 20]), "nested too deeply"),
        (with_extra(&[0xC6; 1 << 20]), "nested too deeply"),
        // An array, bytes and text of 2^64 - 1 items.
        (with_extra(&[&[0x9B][..], &claimed].concat()), "ends early"),
        (with_extra(&[&[0x5B][..], &claimed].concat()), "ends early"),
        (with_extra(&[&[0x7B][..], &claimed].concat()), "ends early"),
        (with_extra(&[&b"\x5A\x01\0\0\0"[..], &vec![0; 1 << 24]].concat()), "too large"),
        (with_extra(&[0x1C]), "not CBOR"),
        (vec![0xA0], "missing field `from`"),
    ] {
        let reply = raw.exchange(&(1_u64, "report", Bytes::from(arguments))).await;
        let (.., answer): (u64, Waits, Result<()>) = postcard::from_bytes(&reply).unwrap();
        let refusal = answer.unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

/// With the layouts in `protocol/formats`, this fixes every byte, whatever the libraries do.
#[tokio::test]
async fn calls_and_replies_keep_their_bytes() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = old_server().await;
    let mut raw = Raw::to(&server).await;
    let relay = Server { address: listener.local_addr().unwrap().to_string(), ..server };
    let client = old::Client::new(&relay.dialer(range(10, 10)), relay.name);
    let call = async {
        assert_eq!(client.report(Lsn(300)).await, Ok(old::Report { end: Lsn(300) }));
        assert_eq!(client.read(Lsn(300)).await.unwrap(), "page");
        assert_eq!(client.stop(old::Mode::Gentle).await, Err(Error::busy("no")));
    };
    let watch = async {
        let (answers, mut calls) =
            channel::<(), ()>(Stream::Left(listener.accept().await.unwrap().0));
        let greeting = calls.receive_encoded().await.unwrap();
        assert!(greeting.starts_with(b"\x0A\0\0\x01\x06server") && greeting.ends_with(b"\0\x0A"));
        answers.send_any(&[0_u8, 10]).unwrap();
        let exchanges: [(&[u8], &[u8]); 3] = [
            (b"\0\x06report\x09\xA1\x64from\x19\x01\x2C", b"\0\0\0\x08\xA1\x63end\x19\x01\x2C"),
            (b"\x01\x04read\xAC\x02", b"\x01\0\0\x04page"),
            (b"\x02\x04stop\x0D\xA1\x64mode\x66Gentle", b"\x02\0\x01\x05\x02no"),
        ];
        for (request, reply) in exchanges {
            assert_eq!(calls.receive_encoded().await.unwrap(), request);
            assert_eq!(raw.exchange(&Verbatim(request)).await, reply);
            answers.send_any(&Verbatim(reply)).unwrap();
        }
    };
    tokio::join!(call, watch);
}

/// Bytes without their length.
struct Verbatim<'a>(&'a [u8]);

impl Serialize for Verbatim<'_> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = to.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}
