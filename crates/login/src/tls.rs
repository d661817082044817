//! A client's TLS connection, kept so that a backend can take it over.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use silt_base::{Error, Result};
use silt_tls_records::{Keys, SecretLog};
use silt_wire::protocol::compute::TlsInfo;
use silt_wire::security::Identity;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{CipherSuite, SupportedCipherSuite};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

/// The first byte of a handshake. No packet of Postgres's is long enough to begin with it.
const HANDSHAKE_RECORD: u8 = 22;
/// What a handshake must name if no request for TLS came before it.
pub const POSTGRES_ALPN: &[u8] = b"postgresql";

/// The values of libpq's `sslnegotiation`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Negotiation {
    Postgres,
    Direct,
}

pub type ClientStream = Either<TcpStream, Box<TlsStream<RecordSocket>>>;

pub struct Client {
    pub stream: ClientStream,
    secrets: Arc<SecretLog>,
}

pub async fn begins_with_handshake(socket: &TcpStream) -> io::Result<bool> {
    let mut first = [0];
    socket.peek(&mut first).await.map(|_| first == [HANDSHAKE_RECORD])
}

impl Client {
    pub fn plain(socket: TcpStream) -> Self {
        Self { stream: Either::Left(socket), secrets: Arc::default() }
    }

    pub async fn accept(identity: &Identity, socket: TcpStream, how: Negotiation) -> Result<Self> {
        let (mut config, secrets) = (identity.config().clone(), Arc::new(SecretLog::default()));
        config.key_log = secrets.clone();
        config.enable_secret_extraction = true;
        // With no request before it, only this shows that a handshake is meant for Postgres.
        let protocol = (how == Negotiation::Direct).then_some(POSTGRES_ALPN);
        config.alpn_protocols = Vec::from_iter(protocol.map(Vec::from));
        let socket = RecordSocket { socket, boundaries: Boundaries::default() };
        let stream = TlsAcceptor::from(Arc::new(config)).accept(socket).await?;
        if stream.get_ref().1.alpn_protocol() != protocol {
            return Err(Error::invalid("direct TLS needs the ALPN protocol \"postgresql\""));
        }
        Ok(Self { stream: Either::Right(Box::new(stream)), secrets })
    }

    pub fn socket(&mut self) -> &mut TcpStream {
        match &mut self.stream {
            Either::Left(plain) => plain,
            Either::Right(encrypted) => &mut encrypted.get_mut().0.socket,
        }
    }

    /// What carries `message` on the [`Self::socket`]. All of it must be sent before anything else.
    pub fn encrypt(&mut self, message: &[u8]) -> io::Result<Vec<u8>> {
        let Either::Right(encrypted) = &mut self.stream else { return Ok(message.to_vec()) };
        let (connection, mut records) = (encrypted.get_mut().1, Vec::new());
        connection.writer().write_all(message)?;
        while connection.wants_write() {
            connection.write_tls(&mut records)?;
        }
        Ok(records)
    }

    pub fn server_name(&self) -> Option<&str> {
        let Either::Right(encrypted) = &self.stream else { return None };
        encrypted.get_ref().1.server_name()
    }

    /// `None` without TLS.
    pub fn tls_info(&self) -> Option<TlsInfo> {
        let Either::Right(encrypted) = &self.stream else { return None };
        encrypted.get_ref().1.negotiated_cipher_suite().map(describe)
    }

    /// Not with TLS 1.2, nor if the gateway has read anything that the client sent after its login.
    pub fn can_be_handed_over(&self) -> bool {
        let Either::Right(encrypted) = &self.stream else { return true };
        let (socket, connection) = encrypted.get_ref();
        let holds_nothing = connection.wants_read() && !connection.wants_write();
        self.secrets.has_secrets() && holds_nothing && socket.boundaries.is_between_records()
    }

    pub fn into_parts(self) -> Result<(TcpStream, Option<Keys>)> {
        assert!(self.can_be_handed_over());
        let (socket, connection) = match self.stream {
            Either::Left(plain) => return Ok((plain, None)),
            Either::Right(encrypted) => encrypted.into_inner(),
        };
        let keys = self.secrets.extract(connection);
        let keys = keys.ok_or_else(|| Error::invalid("too many key updates during the login"))?;
        Ok((socket.socket, Some(keys)))
    }
}

/// Postgres shows OpenSSL's names, which differ from those of rustls.
fn describe(suite: SupportedCipherSuite) -> TlsInfo {
    use CipherSuite::*;
    let (version, key_bytes) = match suite {
        SupportedCipherSuite::Tls12(it) => ("TLSv1.2", it.aead_alg.key_block_shape().enc_key_len),
        SupportedCipherSuite::Tls13(it) => ("TLSv1.3", it.aead_alg.key_len()),
    };
    let cipher = match suite.suite() {
        TLS13_AES_128_GCM_SHA256 => "TLS_AES_128_GCM_SHA256",
        TLS13_AES_256_GCM_SHA384 => "TLS_AES_256_GCM_SHA384",
        TLS13_CHACHA20_POLY1305_SHA256 => "TLS_CHACHA20_POLY1305_SHA256",
        TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 => "ECDHE-ECDSA-AES128-GCM-SHA256",
        TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384 => "ECDHE-ECDSA-AES256-GCM-SHA384",
        TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256 => "ECDHE-ECDSA-CHACHA20-POLY1305",
        TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256 => "ECDHE-RSA-AES128-GCM-SHA256",
        TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384 => "ECDHE-RSA-AES256-GCM-SHA384",
        TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256 => "ECDHE-RSA-CHACHA20-POLY1305",
        other => other.as_str().unwrap_or("unknown"),
    };
    TlsInfo { version: version.into(), cipher: cipher.into(), bits: 8 * key_bytes as u16 }
}

/// Follows the records that are read, since rustls does not say whether it holds part of one.
pub struct RecordSocket {
    socket: TcpStream,
    boundaries: Boundaries,
}

#[derive(Default)]
struct Boundaries {
    partial_header: Vec<u8>,
    body_bytes_left: usize,
}

impl Boundaries {
    fn follow(&mut self, mut bytes: &[u8]) {
        while let Some((&byte, rest)) =
            bytes.get(self.body_bytes_left..).and_then(<[_]>::split_first)
        {
            (bytes, self.body_bytes_left) = (rest, 0);
            self.partial_header.push(byte);
            if let [_kind, _major, _minor, high, low] = self.partial_header[..] {
                self.body_bytes_left = u16::from_be_bytes([high, low]).into();
                self.partial_header.clear();
            }
        }
        self.body_bytes_left -= bytes.len();
    }

    fn is_between_records(&self) -> bool {
        self.partial_header.is_empty() && self.body_bytes_left == 0
    }
}

impl AsyncRead for RecordSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.boundaries.follow(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RecordSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ends_of_records_are_found_however_reads_are_cut() {
        let bytes =
            [&[23, 3, 3, 1, 2][..], &[23; 258], &[23, 3, 3, 0, 0], &[23, 3, 3, 0, 1, 0]].concat();
        for (length, step) in (0..=bytes.len()).flat_map(|it| [(it, 1), (it, 7), (it, 999)]) {
            let mut boundaries = Boundaries::default();
            bytes[..length].chunks(step).for_each(|part| boundaries.follow(part));
            assert_eq!(boundaries.is_between_records(), [0, 263, 268, 274].contains(&length));
        }
    }
}
