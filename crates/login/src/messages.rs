//! The few messages of Postgres's client protocol that come before a session's first query.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use silt_base::{Error, ErrorKind, Result};
use silt_wire::protocol::compute::CancelKey;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Postgres's own limit on a startup packet.
const MESSAGE_BYTES_MAX: usize = 10_000;
const MAJOR_VERSION: u32 = 3;
const VERSION: u32 = MAJOR_VERSION << 16;
const CANCEL_CODE: u32 = 80_877_102;
const TLS_CODE: u32 = 80_877_103;
const GSS_CODE: u32 = 80_877_104;
/// Startup parameters with this prefix ask for protocol extensions, of which there are none.
const EXTENSION_PREFIX: &str = "_pq_.";

pub mod tag {
    pub const AUTHENTICATION: u8 = b'R';
    pub const CANCEL_KEY: u8 = b'K';
    pub const ERROR: u8 = b'E';
    pub const NEGOTIATE_VERSION: u8 = b'v';
    pub const PASSWORD: u8 = b'p';
    pub const READY: u8 = b'Z';
}

/// The first packet of a connection.
#[derive(Debug, PartialEq, Eq)]
pub enum Opening {
    Tls,
    Gss,
    /// `None` for a key of another length, as protocol 3.2 allows. Every session falls back to 3.0,
    /// so none has such a key.
    Cancel(Option<CancelKey>),
    Startup(Startup),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Startup {
    is_newer_version: bool,
    /// Values have no encoding: a database's name is in that of the session that made it.
    parameters: Vec<(String, Vec<u8>)>,
}

impl Opening {
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Self> {
        let mut body = read_body(stream, MESSAGE_BYTES_MAX).await?;
        match body.try_get_u32().map_err(|_| malformed())? {
            TLS_CODE => Ok(Self::Tls),
            GSS_CODE => Ok(Self::Gss),
            CANCEL_CODE => Ok(Self::Cancel(body[..].try_into().ok().map(CancelKey::from_be_bytes))),
            version if version >> 16 == MAJOR_VERSION => Ok(Self::Startup(Startup {
                is_newer_version: version != VERSION,
                parameters: parse_parameters(&body).ok_or_else(malformed)?,
            })),
            _ => Err(Error::invalid("this is a Postgres port, for version 3 of its protocol")),
        }
    }
}

fn parse_parameters(body: &[u8]) -> Option<Vec<(String, Vec<u8>)>> {
    let words = body.strip_suffix(b"\0")?.split_inclusive(|&byte| byte == 0);
    let mut words = words.map(|word| word.strip_suffix(b"\0").unwrap_or(word));
    let mut parameters = Vec::new();
    while let Some(name) = words.next() {
        parameters.push((str::from_utf8(name).ok()?.to_owned(), words.next()?.to_owned()));
    }
    Some(parameters)
}

impl Startup {
    /// Empty if there is no such parameter.
    pub fn get(&self, name: &str) -> Result<&str> {
        str::from_utf8(self.bytes(name)).map_err(|_| malformed())
    }

    pub fn bytes(&self, name: &str) -> &[u8] {
        self.parameters.iter().rfind(|(key, _)| key == name).map_or(&[], |(_, value)| value)
    }

    /// Replaces every value of `name`, so that a repeated `user` cannot slip past the gateway.
    pub fn set(&mut self, name: &str, value: impl AsRef<[u8]>) {
        self.remove(name);
        self.parameters.push((name.to_owned(), value.as_ref().to_vec()));
    }

    pub fn remove(&mut self, name: &str) {
        self.parameters.retain(|(key, _)| key != name);
    }

    /// Falls back to plain version 3.0. Returns what to tell a client that asked for more.
    pub fn negotiate(&mut self) -> Option<Message> {
        let extensions: Vec<_> =
            self.parameters.extract_if(.., |(key, _)| key.starts_with(EXTENSION_PREFIX)).collect();
        (self.is_newer_version || !extensions.is_empty()).then(|| {
            Message::build(tag::NEGOTIATE_VERSION, |body| {
                body.put_u32(VERSION);
                body.put_u32(extensions.len() as u32);
                extensions.iter().for_each(|(name, _)| put_text(body, name));
            })
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut body = BytesMut::new();
        body.put_u32(VERSION);
        for (name, value) in &self.parameters {
            put_text(&mut body, name);
            put_text(&mut body, value);
        }
        body.put_u8(0);
        with_length(&body)
    }
}

pub fn encode_cancel(key: CancelKey) -> Vec<u8> {
    with_length(&[&CANCEL_CODE.to_be_bytes()[..], &key.to_be_bytes()].concat())
}

/// Any message after the opening.
pub struct Message {
    pub tag: u8,
    pub body: Bytes,
}

/// The steps of SASL, numbered as in an authentication message.
#[derive(Clone, Copy)]
pub enum SaslStep {
    Offer = 10,
    Challenge = 11,
    Outcome = 12,
}

impl Message {
    pub fn build(tag: u8, fill: impl FnOnce(&mut BytesMut)) -> Self {
        let mut body = BytesMut::new();
        fill(&mut body);
        Self { tag, body: body.freeze() }
    }

    pub fn sasl(step: SaslStep, text: &str) -> Self {
        Self::build(tag::AUTHENTICATION, |body| {
            body.put_u32(step as u32);
            body.put_slice(text.as_bytes());
        })
    }

    /// A fatal error, with the SQLSTATE that tells a driver whether to retry.
    pub fn refusal(error: &Error) -> Self {
        let state = match error.kind() {
            ErrorKind::Invalid => "08P01",
            ErrorKind::Denied => "28P01",
            ErrorKind::NotFound => "3D000",
            ErrorKind::Busy => "53300",
            ErrorKind::NotKept => "72000",
            ErrorKind::Conflict | ErrorKind::Superseded | ErrorKind::Unavailable => "57P03",
            ErrorKind::Damaged => "XX001",
            ErrorKind::Internal => "XX000",
        };
        Self::fatal(state, &error.to_string())
    }

    /// The error that ends a connection.
    pub fn fatal(state: &str, text: &str) -> Self {
        let text = text.replace('\0', " ");
        Self::build(tag::ERROR, |body| {
            for (field, value) in [(b'S', "FATAL"), (b'V', "FATAL"), (b'C', state), (b'M', &text)] {
                body.put_u8(field);
                put_text(body, value);
            }
            body.put_u8(0);
        })
    }

    /// One field of an error message, such as `C` for its SQLSTATE.
    pub fn field(&self, name: u8) -> Option<&str> {
        let mut fields = self.body.split(|&byte| byte == 0);
        str::from_utf8(fields.find_map(|field| field.strip_prefix(&[name]))?).ok()
    }

    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Self> {
        Self::read_up_to(stream, MESSAGE_BYTES_MAX).await
    }

    pub async fn read_up_to(
        stream: &mut (impl AsyncRead + Unpin),
        bytes_max: usize,
    ) -> Result<Self> {
        let tag = stream.read_u8().await.map_err(hung_up)?;
        Ok(Self { tag, body: read_body(stream, bytes_max).await? })
    }

    pub fn encode(&self) -> Vec<u8> {
        [&[self.tag][..], &with_length(&self.body)].concat()
    }
}

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> Result<()> {
    stream.write_all(bytes).await.map_err(hung_up)?;
    stream.flush().await.map_err(hung_up)
}

async fn read_body(stream: &mut (impl AsyncRead + Unpin), bytes_max: usize) -> Result<Bytes> {
    let length = stream.read_u32().await.map_err(hung_up)? as usize;
    let length = length.checked_sub(size_of::<u32>()).filter(|&length| length <= bytes_max);
    let mut body = vec![0; length.ok_or_else(malformed)?];
    stream.read_exact(&mut body).await.map_err(hung_up)?;
    Ok(body.into())
}

fn with_length(body: &[u8]) -> Vec<u8> {
    [&((body.len() + size_of::<u32>()) as u32).to_be_bytes(), body].concat()
}

fn put_text(body: &mut BytesMut, text: impl AsRef<[u8]>) {
    body.put_slice(text.as_ref());
    body.put_u8(0);
}

pub fn malformed() -> Error {
    Error::invalid("malformed message")
}

pub fn hung_up(error: std::io::Error) -> Error {
    Error::unavailable(format_args!("the connection ended: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn opening(version: u32, parameters: &[u8]) -> Result<Opening> {
        Opening::read(&mut &with_length(&[&version.to_be_bytes(), parameters].concat())[..]).await
    }

    #[tokio::test]
    async fn a_repeated_user_does_not_reach_postgres() {
        let Ok(Opening::Startup(mut startup)) = opening(VERSION, b"user\0admin\0user\0b\0\0").await
        else {
            panic!("not a startup packet");
        };
        startup.set("user", "app");
        assert_eq!(&startup.encode()[8..], b"user\0app\0\0");
    }

    #[tokio::test]
    async fn a_newer_client_is_told_to_fall_back() {
        let Ok(Opening::Startup(mut startup)) = opening(VERSION + 2, b"_pq_.x\0y\0a\0\0\0").await
        else {
            panic!("not a startup packet");
        };
        assert_eq!(&startup.negotiate().unwrap().body[..], b"\0\x03\0\0\0\0\0\x01_pq_.x\0");
        assert_eq!(&startup.encode()[4..], b"\0\x03\0\0a\0\0\0");
    }

    #[tokio::test]
    async fn refuses_garbage() {
        assert!(opening(VERSION, b"user\0\0").await.is_err());
        assert!(opening(VERSION, b"user\0app").await.is_err());
        assert!(opening(2 << 16, b"\0").await.is_err());
        assert!(Opening::read(&mut &b"GET / HTTP/1.1\r\n"[..]).await.is_err());
    }
}
