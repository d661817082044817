//! Where layers are kept, and the caches through which they are read.

mod cache;
mod chunks;
mod disk_cache;
mod files;
mod home;
mod labels;
mod layer;

pub use cache::{Cache, Item, Part, Reuse, VersionName};
pub use files::Spill;
pub use home::{
    Home, ManifestName, ShardObject, TimelineName, delete_all, delete_shard_objects, layers_of,
    shard_objects,
};
pub use layer::Layer;
