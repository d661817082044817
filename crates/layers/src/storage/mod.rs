//! Where layers are kept, and the caches through which they are read.

mod cache;
mod chunks;
mod disk_cache;
mod files;
mod home;
mod labels;
mod layer;
mod legacy;
mod parts;
mod slots;
mod spill;

pub use cache::{Cache, Item, Part, Reuse, VersionName};
pub use chunks::{Chunks, Loan, Pin, Span, requests_for};
pub use home::{Home, ManifestName, TimelineName, layers_of, overflow_of, owner_epoch_of};
pub use layer::Layer;
pub use silt_objects::delete_all;
pub use spill::Spill;
