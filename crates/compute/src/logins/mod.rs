//! Whether a role may log in. The host has the last word on that, whatever a gateway has checked.

mod loopback;

use silt_base::{Error, Result};
use silt_wire::protocol::control::Login;
use silt_wire::security::Verifier;

pub use self::loopback::serve_loopback;
use crate::compute::Compute;
use crate::session::over;

/// Returns the role's own password. Fails with `Denied` if no password but an operator's opens it.
///
/// The session itself cannot show a superuser, because a client's options or a database's settings
/// can make a superuser's session start under another role.
pub async fn check_role(compute: &Compute, role: &str) -> Result<Option<Verifier>> {
    let ask = compute.roles.find(role, || compute.sessions.connect_host());
    let refusal = match compute.termination().guard(ask).await.map_err(over)?? {
        None => "cannot log in: it does not exist",
        Some(row)
            if role == Login::ADMIN_ROLE || row.is_superuser && !compute.branch.has_superuser =>
        {
            "is a superuser: use `silt url --admin`"
        }
        Some(row) if !row.can_log_in => "is not permitted to log in",
        Some(row) if row.has_expired => "cannot log in: its VALID UNTIL has passed",
        Some(row) => return Ok(row.password),
    };
    Err(Error::denied(format_args!("role {role:?} {refusal}")))
}

/// The role's own password, if it may log in with that.
pub async fn own_password(compute: &Compute, role: &str) -> Result<Option<Verifier>> {
    match check_role(compute, role).await {
        Err(error) if error.kind() == silt_base::ErrorKind::Denied => Ok(None),
        checked => checked,
    }
}
