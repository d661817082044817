//! Imports and exports that are under way.

use std::fmt;

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Error, ImageId, Result, TenantId};

use super::{Holder, Key, Pin, Row, Transaction};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TransferId(u128);

impl TransferId {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// An import goes by the id of the image that it writes.
    pub fn of_import(image: ImageId) -> Self {
        Self(image.0)
    }

    pub fn as_holder(self) -> Holder {
        Holder(self.0)
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// A lease on what an import or an export needs. It is renewed as bytes move, so one that is
/// abandoned leaves nothing behind for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub id: TransferId,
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
    pub fn at(id: TransferId) -> Key<Self> {
        Key::new(id)
    }

    /// Fails if the lease has been given up, and makes `transaction` depend on that.
    pub async fn check_live(transaction: &Transaction, id: TransferId) -> Result<Self> {
        match transaction.get(&Self::at(id)).await? {
            Some(live @ Self { renewed_at: Some(_), .. }) => Ok(live),
            _ => Err(Error::superseded("the transfer has ended, or stood still for too long")),
        }
    }
}

impl Row for Transfer {
    const TABLE: &str = "transfer";

    fn key(&self) -> Key<Self> {
        Self::at(self.id)
    }
}
