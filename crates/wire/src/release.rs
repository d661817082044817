//! Which release this program is, and which versions it supports.
//!
//! An upgrade cannot be tested with one release, so a test's program can pose as the next: it supports
//! one more protocol version and one more cluster version, and brings the formats of those.

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use silt_base::ClusterVersion;

use crate::transport::{Version, Versions};

static NEXT: OnceLock<NextRelease> = OnceLock::new();
static IS_CLUSTER_AT_NEXT: AtomicBool = AtomicBool::new(false);

/// Converts between today's form of a call or a row, and that of the made-up release.
pub struct NextRelease {
    pub pack: fn(&[u8]) -> Vec<u8>,
    /// `None` for what is not in the new form.
    pub unpack: fn(&[u8]) -> Option<Vec<u8>>,
}

/// Must come first in `main`. It has no effect without debug assertions.
pub fn become_next(release: NextRelease) {
    assert!(NEXT.set(release).is_ok(), "a program is one release");
}

/// The made-up release, if this program is that.
pub fn next() -> Option<&'static NextRelease> {
    if cfg!(debug_assertions) { NEXT.get() } else { None }
}

/// [`next`], if a connection has agreed on its protocol version.
pub(crate) fn next_on(connection: Version) -> Option<&'static NextRelease> {
    next().filter(|_| connection > Versions::SUPPORTED.newest)
}

/// [`next`], once the cluster is at its version.
pub fn next_in_storage() -> Option<&'static NextRelease> {
    let is_early = || silt_base::planted::is_on("new-format-before-the-version");
    next().filter(|_| IS_CLUSTER_AT_NEXT.load(Ordering::Relaxed) || is_early())
}

/// For [`next_in_storage`].
pub fn note_cluster_version(version: ClusterVersion) {
    IS_CLUSTER_AT_NEXT.fetch_or(version > *ClusterVersion::SUPPORTED.end(), Ordering::Relaxed);
}

pub fn name() -> String {
    [env!("CARGO_PKG_VERSION"), next().map_or("", |_| "+next")].concat()
}

pub fn cluster_versions() -> RangeInclusive<ClusterVersion> {
    let (oldest, newest) = ClusterVersion::SUPPORTED.into_inner();
    oldest..=ClusterVersion(newest.0 + u32::from(next().is_some()))
}

pub(crate) fn protocol_versions() -> Versions {
    let Versions { oldest, newest } = Versions::SUPPORTED;
    Versions { oldest, newest: Version(newest.0 + u32::from(next().is_some())) }
}
