//! Turns records into data.

use std::collections::VecDeque;

use rustls::crypto::cipher::{InboundOpaqueMessage, MessageDecrypter};
use rustls::{AlertDescription, ContentType, Error, ProtocolVersion};

use crate::keys::Direction;
use crate::{KEY_UPDATE, KEY_UPDATE_WITH_REQUEST, Keys, PLAINTEXT_BYTES_MAX};

const HEADER_BYTES: usize = 5;
const CIPHERTEXT_BYTES_MAX: usize = PLAINTEXT_BYTES_MAX + 256;

/// Why no more data will come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closed {
    /// The client has sent `close_notify`, or an error alert.
    ByClient,
    /// It has broken the protocol, or a record was changed on the way. It is owed this alert.
    Invalid(AlertDescription),
}

pub struct Reader {
    direction: Direction,
    decrypter: Box<dyn MessageDecrypter>,
    /// The beginning of the next record.
    partial_record: Vec<u8>,
    /// The beginning of a key update, which may span records.
    partial_update: Vec<u8>,
    is_update_requested: bool,
    closed: Option<Closed>,
}

impl Reader {
    pub fn new(keys: &Keys) -> Self {
        Self {
            direction: keys.receiving.clone(),
            decrypter: decrypter(&keys.receiving),
            partial_record: Vec::new(),
            partial_update: Vec::new(),
            is_update_requested: false,
            closed: None,
        }
    }

    /// Takes the socket's next bytes, and appends the data of the records that they complete.
    pub fn feed(&mut self, bytes: &[u8], data: &mut VecDeque<u8>) {
        if self.closed.is_none() {
            self.closed = self.open_records(bytes, data).err();
        }
    }

    pub fn closed(&self) -> Option<Closed> {
        self.closed
    }

    /// Whether the client has asked for a key update since the last call.
    pub fn take_update_request(&mut self) -> bool {
        std::mem::take(&mut self.is_update_requested)
    }

    fn open_records(&mut self, bytes: &[u8], data: &mut VecDeque<u8>) -> Result<(), Closed> {
        let (mut buffer, mut used) = (std::mem::take(&mut self.partial_record), 0);
        buffer.extend_from_slice(bytes);
        while let Some((header, rest)) = buffer[used..].split_first_chunk_mut::<HEADER_BYTES>() {
            let [kind, _, _, length @ ..] = *header;
            let length = usize::from(u16::from_be_bytes(length));
            if ContentType::from(kind) != ContentType::ApplicationData {
                return Err(Closed::Invalid(AlertDescription::UnexpectedMessage));
            } else if length > CIPHERTEXT_BYTES_MAX {
                return Err(Closed::Invalid(AlertDescription::RecordOverflow));
            }
            let Some(ciphertext) = rest.get_mut(..length) else { break };
            self.open(ciphertext, data)?;
            used += HEADER_BYTES + length;
        }
        buffer.drain(..used);
        self.partial_record = buffer;
        Ok(())
    }

    fn open(&mut self, ciphertext: &mut [u8], data: &mut VecDeque<u8>) -> Result<(), Closed> {
        let (kind, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
        let record = InboundOpaqueMessage::new(kind, version, ciphertext);
        let record = self.decrypter.decrypt(record, self.direction.sequence).map_err(|error| {
            Closed::Invalid(match error {
                Error::DecryptError => AlertDescription::BadRecordMac,
                Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
                _ => AlertDescription::UnexpectedMessage,
            })
        })?;
        self.direction.sequence += 1;
        match (record.typ, record.payload) {
            (ContentType::ApplicationData, content) if self.partial_update.is_empty() => {
                data.extend(content);
            }
            (ContentType::Handshake, part @ [_, ..]) => self.follow_update(part)?,
            (ContentType::Alert, [_, _]) => return Err(Closed::ByClient),
            _ => return Err(Closed::Invalid(AlertDescription::UnexpectedMessage)),
        }
        Ok(())
    }

    /// A client has no other handshake message left to send, and this one must end its record.
    fn follow_update(&mut self, part: &[u8]) -> Result<(), Closed> {
        self.partial_update.extend(part);
        let mut forms = [KEY_UPDATE, KEY_UPDATE_WITH_REQUEST].into_iter();
        let form = forms.find(|form| form.starts_with(&self.partial_update));
        let form = form.ok_or(Closed::Invalid(AlertDescription::UnexpectedMessage))?;
        if self.partial_update == form {
            self.partial_update.clear();
            self.is_update_requested |= form == KEY_UPDATE_WITH_REQUEST;
            self.direction.update();
            self.decrypter = decrypter(&self.direction);
        }
        Ok(())
    }
}

fn decrypter(direction: &Direction) -> Box<dyn MessageDecrypter> {
    let (key, iv) = direction.key_and_iv();
    direction.suite().aead_alg.decrypter(key, iv)
}
