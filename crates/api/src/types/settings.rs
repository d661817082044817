//! A branch's settings.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Changes some of a branch's settings, all or none. They last, and new forks inherit them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateSettings {
    /// Postgres's settings by name, and two of Silt's that forks do not inherit: `size`, such as
    /// `16GiB` of memory, and `keep_awake`, `on` or `off`. Null removes a setting.
    #[serde(default)]
    pub settings: BTreeMap<String, Option<String>>,
    /// Leaves a setting that needs a restart until the next start. Otherwise the sessions end.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_restart: bool,
}

/// A branch's settings after a change.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UpdatedSettings {
    pub settings: BTreeMap<String, String>,
    /// A running compute was stopped, so that the next one has them.
    pub restarted: bool,
    /// A running compute lacks some of them until it is stopped.
    pub restart_pending: bool,
}
