//! Which branch a client asks for, and as which role.

use silt_base::{Error, Result};
use silt_wire::protocol::control::Login;

/// To Postgres this is a custom setting, so `options` can be passed on as it is.
const BRANCH_SETTING: &str = "silt.branch=";

/// The branch comes from `options`, or else from the user name, or else from the TLS server name.
/// Also returns whether the user name was a plain role's.
pub fn login_of(user: &str, options: &str, server_name: Option<&str>) -> Result<(Login, bool)> {
    let plain = |(tenant, branch): (&str, &str)| {
        (Login { role: user.into(), tenant: tenant.into(), branch: branch.into(), at: None }, true)
    };
    let qualified = user.parse::<Login>();
    if let Some(path) = branch_option(options) {
        let names = path.split_once('/');
        let names = names.ok_or_else(|| Error::invalid("silt.branch is written tenant/branch"))?;
        let agreeing = qualified.ok().filter(|it| (&*it.tenant, &*it.branch) == names);
        return Ok(agreeing.map_or_else(|| plain(names), |login| (login, false)));
    }
    // Both are in one label, since a wildcard certificate covers only one.
    let label = server_name.and_then(|name| name.split('.').next()?.split_once("--"));
    qualified.map(|login| (login, false)).or_else(|error| label.map(plain).ok_or(error))
}

/// Postgres takes `-c name=value`, `-cname=value` and `--name=value`. The last one counts.
fn branch_option(options: &str) -> Option<&str> {
    options.split_whitespace().rev().find_map(|word| {
        let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        setting.strip_prefix(BRANCH_SETTING)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_outrank_the_user_name_which_outranks_the_server_name() {
        let named = |user, options| {
            let (login, _) = login_of(user, options, Some("shop--pr--7.db.example.com")).unwrap();
            [login.role, login.tenant, login.branch]
        };
        assert_eq!(named("jo.doe", ""), ["jo.doe", "shop", "pr--7"]);
        assert_eq!(named("app.a.v1.2", "-c work_mem=1MB"), ["app", "a", "v1.2"]);
        assert_eq!(named("x.y.z", "-c silt.branch=a/b"), ["x.y.z", "a", "b"]);
        assert_eq!(named("app.a.b", "--silt.branch=a/b"), ["app", "a", "b"]);
        assert!(login_of("app", "", Some("db.example.com")).is_err());
    }
}
