//! Passwords and URLs. A password is derived from the branch's salt, so the catalog holds none.

use std::sync::Arc;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use silt_api::FIRST_BRANCH;
use silt_base::{Error, NodeName, Result};
use silt_wire::protocol::control::{Login, Password};
use silt_wire::{ComputeMode, Node, Role};

use crate::cluster::{Nodes, hosts};
use crate::rows::{Branch, Sanitized, Tenant};

const PASSWORD_BYTES: usize = 16;
/// Without it, libpq waits for minutes for a gateway that has lost power, and for ever for one that
/// is frozen. Before version 17, libpq takes no shorter time.
const FAILOVER_SETTING: &str = "connect_timeout=2";
/// That timeout bounds the wait for a wake too. So a URL names its gateways in turn, for this many
/// attempts, each of which joins the same wake. Some drivers report only the last attempt's error,
/// so that one does not go to the first gateway, which fails together with the branch's host.
const ATTEMPTS: usize = 6;
/// Channel binding ties the login to the certificate that the client sees, so only a server that
/// knows the password passes. Unlike `verify-full` it needs no file, so the URL works anywhere.
const TLS_SETTINGS: &str = "sslmode=require&channel_binding=require";
/// With more behind one address, some of a new fork's first logins wait for a look-up.
const BALANCED_GATEWAYS_MAX: usize = 8;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.');

/// Which rights a compute gives the roles that log in to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoginPolicy {
    /// `app` is to be a superuser, and the branch's ordinary password opens other superusers too.
    pub has_superuser: bool,
    /// `app` may not log in while it is a superuser.
    pub is_app_ordinary: bool,
}

impl LoginPolicy {
    pub fn of(tenant: &Tenant, branch: &Branch, mode: ComputeMode) -> Self {
        // On a `main` that nobody took back, a superuser's rights have not been taken away since an
        // operator gave them, and production may depend on them.
        let is_present_main = branch.name == FIRST_BRANCH
            && (branch.parent.is_none() || branch.has_superuser)
            && branch.rewinds == branch.rescues
            && mode == ComputeMode::Writer;
        let has_superuser = branch.grants_superuser();
        let is_app_ordinary =
            !is_present_main && !has_superuser && tenant.policy.sanitized != Sanitized::Never;
        Self { has_superuser, is_app_ordinary }
    }
}

/// Derives passwords, and writes URLs.
pub struct Logins {
    pub node: Node,
    pub nodes: Arc<Nodes>,
    pub gateway_address: Option<String>,
}

impl Logins {
    /// The admin role has a password of its own. Every other role has the branch's.
    ///
    /// Each position has another two, which open nothing else. They go with the timeline, because
    /// after a reset or a restore the same position can hold other data.
    pub fn password(&self, branch: &Branch, role: &str, mode: ComputeMode) -> Result<Password> {
        let kind = if role == Login::ADMIN_ROLE { Login::ADMIN_ROLE } else { Login::OWNER_ROLE };
        let timeline = branch.origin_of(branch.timeline);
        let view = match mode {
            ComputeMode::Writer => String::new(),
            ComputeMode::ReadAt(at) => format!("/{timeline}/{at}"),
        };
        let purpose = format!("password/{kind}/{:032x}{view}", branch.salt);
        let secret = self.node.secrets().derive(purpose.as_bytes())?;
        Ok(Password(hex::encode(&secret[..PASSWORD_BYTES])))
    }

    pub fn url(
        &self,
        tenant: &Tenant,
        branch: &Branch,
        role: &str,
        mode: ComputeMode,
    ) -> Result<String> {
        self.url_beside(None, tenant, branch, role, mode)
    }

    /// A URL that names the gateway on the machine of `host`, if there is one.
    pub fn url_beside(
        &self,
        host: Option<NodeName>,
        tenant: &Tenant,
        branch: &Branch,
        role: &str,
        mode: ComputeMode,
    ) -> Result<String> {
        let login = Login {
            role: role.into(),
            tenant: tenant.facts.name.clone(),
            branch: branch.name.clone(),
            mode,
        };
        let Password(password) = self.password(branch, role, mode)?;
        let (gateways, database) =
            (self.gateways(branch, host)?, utf8_percent_encode(&tenant.database, ESCAPED));
        let tls = self.node.tls().map(|_| TLS_SETTINGS);
        let failover = gateways.contains(',').then_some(FAILOVER_SETTING);
        let settings = Vec::from_iter(tls.into_iter().chain(failover)).join("&");
        let url = format!("postgresql://{login}:{password}@{gateways}/{database}?{settings}");
        Ok(url.trim_end_matches('?').to_owned())
    }

    /// Those that a client of [`Self::url_beside`] may reach first, for a fork. Behind an operator's
    /// address that can be any.
    pub fn first_gateways(&self, fork: &Branch, host: NodeName) -> Vec<NodeName> {
        let roster = self.nodes.roster();
        let gateways = match self.gateway_address {
            Some(_) => roster.of(Role::Gateway).filter(|it| it.takes_work()).collect(),
            None => hosts::gateways(&roster, fork.tenant.0, Some(host)),
        };
        let count = if self.gateway_address.is_some() { BALANCED_GATEWAYS_MAX } else { 1 };
        gateways.into_iter().take(count).map(|it| it.row.name).collect()
    }

    /// A list as libpq takes it. Unless told another host, a fork's first gateway is beside the one
    /// that has its tenant's pages.
    fn gateways(&self, branch: &Branch, host: Option<NodeName>) -> Result<String> {
        let id = if branch.parent.is_some() { branch.tenant.0 } else { branch.id.0 };
        let chosen = || {
            let roster = self.nodes.roster();
            let home = || hosts::home(&roster, branch.tenant).filter(|_| branch.parent.is_some());
            let gateways = hosts::gateways(&roster, id, host.or_else(home)).into_iter();
            host_list(&Vec::from_iter(gateways.filter_map(|it| it.row.public_address.as_deref())))
        };
        let list = Some(self.gateway_address.clone().unwrap_or_else(chosen));
        let list = list.filter(|list| !list.is_empty());
        list.ok_or_else(|| Error::unavailable("no gateway has joined the cluster yet"))
    }
}

/// Every host keeps its port, even the default one. For a host without, some drivers take `PGPORT`.
fn host_list(addresses: &[&str]) -> String {
    let attempts = if addresses.len() > 1 { ATTEMPTS } else { 1 };
    Vec::from_iter(addresses.iter().copied().cycle().take(attempts)).join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_gateway_is_listed_with_its_port() {
        assert_eq!(host_list(&["a:5432"]), "a:5432");
        assert_eq!(host_list(&["a:5432", "b:5432"]), "a:5432,b:5432,a:5432,b:5432,a:5432,b:5432");
    }
}
