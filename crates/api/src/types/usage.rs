//! What a tenant has used, by the hour.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Timestamp;

/// Which hours to return. None is more than 62 days old.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct UsageQuery {
    /// Begins with the hour that has this time: a day before `to` unless given.
    pub from: Option<Timestamp>,
    /// Ends before the hour that has this time. Unless given, the present hour is the last.
    pub to: Option<Timestamp>,
}

/// A tenant's usage.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The oldest first, with no gaps. Hours before anything was recorded are left out.
    pub hours: Vec<HourOfUsage>,
}

/// What a tenant used in one hour.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct HourOfUsage {
    pub start: Timestamp,
    /// How long its computes ran, in microseconds, added up whatever their sizes.
    pub compute_micros: u64,
    /// The WAL that they saved.
    pub wal_bytes: u64,
    /// The branches that were made by forking.
    pub forks: u64,
    /// What it kept in object storage when that was last measured, in this hour or before.
    pub stored_bytes: Option<u64>,
}
