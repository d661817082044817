//! Imports and exports that are under way.

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{ImageId, TenantId};

use super::{Key, Pin, Row};

/// A lease on what a long request needs. It is renewed as bytes move, so a controller that dies
/// leaves nothing behind for long.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub id: u128,
    pub holds: Held,
    /// `None` once it has been given up, and can no longer be renewed or completed.
    pub renewed_at: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Held {
    /// The objects of an import that no tenant has yet.
    Image(ImageId),
    /// The position that an export reads.
    Position(TenantId, Pin),
}

impl Transfer {
    pub fn at(id: u128) -> Key<Self> {
        Key::new(format_args!("{id:032x}"))
    }
}

impl Row for Transfer {
    const TABLE: &str = "transfer";

    fn key(&self) -> Key<Self> {
        Self::at(self.id)
    }
}
