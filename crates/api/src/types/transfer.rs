//! Moving a whole database into a cluster.

use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use silt_base::{Error, ImageId, Key, Lsn, PostgresVersion, Result};
use utoipa::ToSchema;

/// An import that has had no request for this long is given up, and its pieces are deleted.
pub const IMPORT_KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

/// What an import is to become, so that a mistake shows before the upload.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportTenant {
    #[schema(pattern = "^[a-z0-9_-]{1,63}$")]
    pub name: String,
    #[schema(minimum = 1, maximum = 64)]
    pub shards: Option<u8>,
}

/// An image that is arriving in pieces. Each is a range of keys, and they are numbered from zero.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingImport {
    #[schema(value_type = String)]
    pub id: ImageId,
    /// Those that are stored, ascending.
    pub pieces: Vec<u32>,
}

/// Makes a tenant whose branch `main` holds an import's image.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishImport {
    #[schema(pattern = "^[a-z0-9_-]{1,63}$")]
    pub name: String,
    /// The database that the tenant's URLs name.
    pub database: String,
    /// How many parts its pages are striped over: 1 unless given.
    #[schema(minimum = 1, maximum = 64)]
    pub shards: Option<u8>,
    /// Seven days unless given.
    pub history_seconds: Option<u64>,
    /// How many pieces the image has.
    pub pieces: u32,
    /// The LSN at which the tenant's WAL begins.
    #[schema(value_type = String)]
    pub position: Lsn,
    #[schema(value_type = u8)]
    pub postgres: PostgresVersion,
}

/// The two ways in which an import stores a body of [`ImageFrame`]s.
#[derive(Clone, Copy)]
pub enum ImportPart {
    /// The piece of the image that has this number.
    Piece(u32),
    /// A batch of pages that is stashed under this number, for pieces to refer to.
    Stashed(u32),
}

/// The body of a piece is a sequence of these, each after its length in four bytes.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageFrame {
    /// In the order of the keys.
    Entry(Key, Bytes),
    /// Without this, the body was cut short.
    End,
    /// Stands for the entries from the first key to the last in the stashed batch of this number.
    Stashed(u32, Key, Key),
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

    /// A whole body of `frames`.
    pub fn body_of(frames: impl IntoIterator<Item = Self>) -> Vec<u8> {
        let mut body = Vec::new();
        frames.into_iter().chain([Self::End]).for_each(|frame| frame.encode(&mut body));
        body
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
