//! A rustls client whose server is replaced, after the handshake, by a `Reader` and a `Writer`.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{
    ClientConfig, ClientConnection, ConnectionCommon, ContentType, Error, RootCertStore,
    ServerConfig, ServerConnection, SupportedCipherSuite,
};

use super::*;
use crate::writer::RECORDS_PER_KEY;

fn output<T>(connection: &mut ConnectionCommon<T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    while connection.write_tls(&mut bytes).unwrap() > 0 {}
    bytes
}

fn deliver<T>(mut bytes: &[u8], to: &mut ConnectionCommon<T>) -> Result<Vec<u8>, Error> {
    let mut data = Vec::new();
    while !bytes.is_empty() {
        to.read_tls(&mut bytes).unwrap();
        let length = to.process_new_packets()?.plaintext_bytes_to_read();
        to.reader().take(length as u64).read_to_end(&mut data).unwrap();
    }
    Ok(data)
}

fn log_in_with(suite: SupportedCipherSuite, key_updates: usize) -> (ClientConnection, Keys) {
    let provider =
        Arc::new(CryptoProvider { cipher_suites: vec![suite], ..aws_lc_rs::default_provider() });
    let identity = rcgen::generate_simple_self_signed(["gateway".into()]).unwrap();
    let (mut roots, log) = (RootCertStore::empty(), Arc::new(SecretLog::default()));
    roots.add(identity.cert.der().clone()).unwrap();
    let server = ServerConfig::builder_with_provider(provider.clone());
    let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut server =
        server.with_single_cert(vec![identity.cert.into()], identity.signing_key.into()).unwrap();
    server.key_log = log.clone();
    server.enable_secret_extraction = true;
    let mut server = ServerConnection::new(server.into()).unwrap();
    let client =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    let mut client = ClientConnection::new(client.into(), "gateway".try_into().unwrap()).unwrap();
    for round in 0..3 + key_updates {
        if round >= 3 {
            client.refresh_traffic_keys().unwrap();
        }
        client.writer().write_all(b"proof").unwrap();
        deliver(&output(&mut client), &mut server).unwrap();
        server.writer().write_all(b"outcome").unwrap();
        deliver(&output(&mut server), &mut client).unwrap();
    }
    (client, Keys::decode(&log.extract(server).unwrap().encode()).unwrap())
}

fn log_in() -> (ClientConnection, Keys) {
    log_in_with(aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384, 0)
}

fn clients_side(keys: &Keys) -> Keys {
    Keys { sending: keys.receiving.clone(), receiving: keys.sending.clone() }
}

#[test]
fn each_cipher_carries_data_through_key_updates_however_reads_are_cut() {
    let suites = aws_lc_rs::DEFAULT_CIPHER_SUITES.iter().filter(|it| it.tls13().is_some());
    for (&suite, early_updates) in suites.flat_map(|it| [(it, 0), (it, 2)]) {
        let (mut client, keys) = log_in_with(suite, early_updates);
        let (mut reader, mut writer) = (Reader::new(&keys), Writer::new(&keys));
        for (step, updates) in [(1, false), (7, false), (999, false), (3, true), (1 << 16, true)] {
            let sent = Vec::from_iter((0..40_000).map(|it| (it % 251) as u8));
            if updates {
                client.refresh_traffic_keys().unwrap();
            }
            client.writer().write_all(&sent).unwrap();
            let mut data = VecDeque::new();
            output(&mut client).chunks(step).for_each(|part| reader.feed(part, &mut data));
            assert!(data == sent && reader.take_update_request() == updates);
            let reply = &sent[..PLAINTEXT_BYTES_MAX];
            assert_eq!(deliver(&writer.data(reply, updates), &mut client).unwrap(), reply);
        }
        client.send_close_notify();
        reader.feed(&output(&mut client), &mut VecDeque::new());
        assert_eq!(reader.closed(), Some(Closed::ByClient));
    }
}

#[test]
fn another_writer_has_the_last_word() {
    let (mut client, keys) = log_in();
    let mut first = Writer::new(&keys);
    deliver(&first.data(b"rows", true), &mut client).unwrap();
    let mut last = Writer::resume(&keys, first.position()).unwrap();
    assert_eq!(deliver(&last.data(b"farewell", false), &mut client).unwrap(), b"farewell");
    deliver(&last.close(AlertDescription::CloseNotify), &mut client).unwrap();
    assert!(client.process_new_packets().unwrap().peer_has_closed());
    assert!(Writer::resume(&keys, Position::WITHIN_RECORD).is_none());
}

#[test]
fn a_key_is_replaced_before_it_is_worn_out() {
    let (_, mut keys) = log_in();
    keys.sending.sequence = RECORDS_PER_KEY - 1;
    let (mut writer, mut reader) = (Writer::new(&keys), Reader::new(&clients_side(&keys)));
    let mut data = VecDeque::new();
    for part in [b"a", b"b", b"c"] {
        reader.feed(&writer.data(part, false), &mut data);
    }
    assert_eq!(data, b"abc");
    assert_eq!(writer.position(), Position(1 << 32 | 2));
}

#[test]
fn a_bad_record_ends_the_session_with_its_alert() {
    use AlertDescription::{BadRecordMac, RecordOverflow, UnexpectedMessage};
    let (_, keys) = log_in();
    let check = |alert, make: fn(&mut Writer, &[u8]) -> Vec<u8>| {
        let (mut client, mut reader) = (Writer::new(&clients_side(&keys)), Reader::new(&keys));
        let (good, mut data) = (client.data(b"good", false), VecDeque::new());
        for bytes in [&good, &make(&mut client, &good), &client.data(b"late", false)] {
            reader.feed(bytes, &mut data);
        }
        assert_eq!(data, b"good");
        assert_eq!(reader.closed(), Some(Closed::Invalid(alert)));
    };
    check(BadRecordMac, |_, repeated| repeated.into());
    check(BadRecordMac, |_, _| vec![23, 3, 3, 0, 0]);
    check(RecordOverflow, |_, _| vec![23, 3, 3, 255, 255]);
    check(UnexpectedMessage, |_, _| vec![21, 3, 3, 0, 2, 1, 0]);
    check(UnexpectedMessage, |it, _| it.record(ContentType::Handshake, &KEY_UPDATE.repeat(2)));
    check(UnexpectedMessage, |it, _| it.record(ContentType::Handshake, &KEY_UPDATE[..2]));
}
