//! Checks what the log keeps in object storage.

use bytes::Bytes;
use object_store::path::Path;
use silt_base::{Result, TimelineId};

/// The folders under a timeline's prefix, each with the check of one of its objects.
pub const FOLDERS: [(&str, Check); 2] =
    [(crate::archive::FOLDER, crate::archive::check), (crate::dates::FOLDER, crate::dates::check)];

pub type Check = fn(TimelineId, &Path, Bytes) -> Result<()>;
