//! Moving a whole database into a cluster.

use bytes::{BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use silt_base::{Error, Key, Lsn, Result};
use utoipa::IntoParams;

/// Makes a tenant whose branch `main` holds the image in the request's body.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ImportTenant {
    #[param(pattern = "^[a-z0-9_-]{1,63}$")]
    pub name: String,
    /// The database that the tenant's URLs name.
    pub database: String,
    /// How many parts its pages are striped over: 1 unless given.
    #[param(minimum = 1, maximum = 64)]
    pub shards: Option<u8>,
    /// Seven days unless given.
    pub history_seconds: Option<u64>,
}

/// The body of an import is a sequence of these, each after its length in four bytes.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageFrame {
    /// In the order of the keys.
    Entry(Key, Bytes),
    /// Without this, the body was cut short.
    End { position: Lsn },
}

impl ImageFrame {
    const LENGTH_BYTES: usize = size_of::<u32>();
    const BYTES_MAX: usize = 64 << 20;

    pub fn encode(&self, body: &mut Vec<u8>) {
        let start = body.len();
        body.put_u32_le(0);
        postcard::to_io(self, &mut *body).expect("a vector has room");
        let length = body.len() - start - Self::LENGTH_BYTES;
        (&mut body[start..]).put_u32_le(length as u32);
    }

    /// Takes the first frame off `body`, if it is all there.
    pub fn decode(body: &mut BytesMut) -> Result<Option<Self>> {
        let malformed = || Error::invalid("the body is not an image made by `silt tenant import`");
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
