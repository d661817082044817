//! Moving a whole database into a cluster: an import is begun, gets its parts, and is finished.

use bytes::{BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use silt_base::{Error, ImageId, Key, Lsn, MajorVersion, PartId, Result};
use utoipa::ToSchema;

/// Begins an import, or resumes the unfinished one of this name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginImport {
    /// The tenant that it will make.
    #[schema(pattern = "^[a-z0-9_-]{1,63}$")]
    pub name: String,
    /// If given, the cluster must be able to run this major version of Postgres.
    #[schema(value_type = Option<u16>)]
    pub postgres: Option<MajorVersion>,
}

/// An unfinished import. It is discarded after a day without a request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Import {
    #[schema(value_type = String)]
    pub id: ImageId,
    /// The parts that have arrived, and need not be sent again.
    #[schema(value_type = Vec<String>)]
    pub parts: Vec<PartId>,
}

/// Makes a tenant whose branch `main` holds the keys of an import's parts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportTenant {
    #[schema(pattern = "^[a-z0-9_-]{1,63}$")]
    pub name: String,
    /// The database that the tenant's URLs name.
    pub database: String,
    /// The major version of the Postgres that the image was made from.
    #[schema(value_type = u16)]
    pub postgres: MajorVersion,
    /// How many shards its pages are striped over: 1 unless given.
    #[schema(minimum = 1, maximum = 64)]
    pub shards: Option<u8>,
    /// Seven days unless given.
    pub history_seconds: Option<u64>,
    /// Where the tenant's WAL begins.
    #[schema(value_type = String)]
    pub lsn: Lsn,
    /// Lists of parts, each in the order of its keys. A later list's value replaces an earlier one's.
    #[schema(value_type = Vec<Vec<String>>, max_items = 2)]
    pub runs: Vec<Vec<PartId>>,
}

/// A part of an import is a sequence of these, each after its length in four bytes.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageFrame {
    /// In the order of the keys.
    Entry(Key, Bytes),
    /// Without this, the body was cut short.
    End,
}

impl ImageFrame {
    const LENGTH_BYTES: usize = size_of::<u32>();
    const BYTES_MAX: usize = 64 << 20;

    /// A whole part.
    pub fn encode_part(values: Vec<(Key, Bytes)>) -> Bytes {
        let mut body = Vec::with_capacity(values.iter().map(|(_, value)| value.len() + 32).sum());
        let entries = values.into_iter().map(|(key, value)| Self::Entry(key, value));
        entries.chain([Self::End]).for_each(|frame| frame.encode(&mut body));
        body.into()
    }

    /// The keys and values of a whole part.
    pub fn decode_part(mut body: BytesMut) -> Result<Vec<(Key, Bytes)>> {
        let mut values = Vec::new();
        loop {
            match Self::decode(&mut body)? {
                Some(Self::Entry(key, value)) => values.push((key, value)),
                Some(Self::End) => return Ok(values),
                None => return Err(Error::unavailable("the part stopped before its end")),
            }
        }
    }

    fn encode(&self, body: &mut Vec<u8>) {
        let start = body.len();
        body.put_u32_le(0);
        postcard::to_io(self, &mut *body).expect("a vector has room");
        let length = body.len() - start - Self::LENGTH_BYTES;
        (&mut body[start..]).put_u32_le(length as u32);
    }

    /// Takes the first frame off `body`, if it is all there.
    pub fn decode(body: &mut BytesMut) -> Result<Option<Self>> {
        let malformed = || Error::invalid("the body is not a part made by `silt tenant import`");
        let Some(length) = body.first_chunk() else { return Ok(None) };
        let end = Self::LENGTH_BYTES + u32::from_le_bytes(*length) as usize;
        if end > Self::BYTES_MAX {
            return Err(malformed());
        } else if body.len() < end {
            return Ok(None);
        }
        postcard::from_bytes(&body.split_to(end)[Self::LENGTH_BYTES..])
            .map(Some)
            .map_err(|_| malformed())
    }
}
