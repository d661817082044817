//! Finds the branch that a client asks for: in `options`, else its user name, else the TLS server name.

use silt_base::{Error, Result};
use silt_wire::protocol::control::Login;

pub fn login(user: &str, options: &str, server_name: Option<&str>) -> Result<Login> {
    if let Some(named) = login_in_options(user, options) {
        return named;
    }
    let to = |(tenant, branch)| Login::from_names(user, tenant, branch);
    // Both are in one label, because a wildcard certificate covers no more.
    let named = server_name.and_then(|name| name.split('.').next()?.split_once("--"));
    user.parse().or_else(|error| named.and_then(to).ok_or(error))
}

/// `None` unless `options` set `silt.branch`.
pub fn login_in_options(role: &str, options: &str) -> Option<Result<Login>> {
    let path = options.split_ascii_whitespace().rev().find_map(Login::branch_in_option)?;
    let login = path.split_once('/').and_then(|(it, branch)| Login::from_names(role, it, branch));
    Some(login.ok_or_else(|| {
        Error::invalid(
            "silt.branch must be tenant/branch, and may end as a read-only URL's user does",
        )
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_outrank_the_user_name_which_outranks_the_server_name() {
        let find = |user, options, host| {
            login(user, options, host).ok().map(|it| [it.role, it.tenant, it.branch].join(" "))
        };
        let host = Some("shop--pr--1.db.example");
        assert_eq!(find("web", "-c work_mem=1GB", host).unwrap(), "web shop pr--1");
        assert_eq!(find("web.a.b", "", host).unwrap(), "web a b");
        for options in ["-c silt.branch=x/y", "-csilt.branch=x/y -e", "--silt.branch=x/y"] {
            assert_eq!(find("web.a.b", options, host).unwrap(), "web.a.b x y");
        }
        assert_eq!(find("web", "-c silt.branch=x", host), None);
        assert_eq!(find("web", "", Some("db.a--b.example")), None);
    }
}
