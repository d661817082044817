//! What requests and replies hold.

mod audit;
mod branch;
mod compute;
mod deleted;
mod failure;
mod list;
mod name;
mod node;
mod rescue;
mod server_log;
mod storage;
mod tenant;
mod time;
mod token;
mod transfer;
mod upgrade;

pub use audit::*;
pub use branch::*;
pub use compute::*;
pub use deleted::*;
pub use failure::*;
pub use list::*;
pub use name::*;
pub use node::*;
pub use rescue::*;
pub use server_log::*;
pub use storage::*;
pub use tenant::*;
pub use time::*;
pub use token::*;
pub use transfer::*;
pub use upgrade::*;

/// Gives a type that parses from text and prints as text the same form in every serde format.
macro_rules! serde_as_text {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
use serde_as_text;

/// The reply to a request that has nothing to tell but its success.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
pub struct Done {}
