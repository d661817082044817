//! Silt's own roles, and the rule that makes a source's superusers ordinary.
//!
//! Imports, copies over SQL and `silt tenant sanitize` all run the scripts here, so that a role gets the
//! same answers after each. `journal/demoting-in-place.md` has the reasons.

use silt_base::ClusterVersion;

/// Owns [`super::APP_DATABASE`], and may create databases and roles.
pub const APP_ROLE: &str = "app";
/// The superuser of a new tenant.
pub const ADMIN_ROLE: &str = "admin";
/// The superuser of an imported tenant, whose source may have an `admin` of its own.
pub const IMPORTED_ADMIN_ROLE: &str = "silt_admin";

/// A query with a row if the source's own `app` must keep exactly the rights that it has.
pub const APP_IS_USED: &str = include_str!("sql/roles/app_is_used.sql");
/// The part of the rule that a superuser runs, once for a cluster.
pub const DEMOTE: &str = include_str!("sql/roles/demote.sql");
/// The part of the rule that follows in each database.
pub const GRANTS: &str = include_str!("sql/roles/grants.sql");
/// Names the bootstrap superuser, after that has given its name up.
pub const NAME_SUPERUSER: &str = include_str!("sql/roles/name_superuser.sql");
/// Why a role `admin` cannot come along while the superuser must have that name.
pub const ADMIN_IS_TAKEN: &str =
    "that is the superuser's name until an operator runs `silt upgrade finish`";

/// What to call the superuser of an import. The hosts of 0.3 log in as `admin`.
pub fn superuser_at(version: ClusterVersion) -> &'static str {
    if version >= ClusterVersion::FAITHFUL_COPIES { IMPORTED_ADMIN_ROLE } else { ADMIN_ROLE }
}
