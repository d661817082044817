//! Bounds the connections and requests in progress.
//!
//! Tenants' tokens, operators and gateways each have pools of their own, so none of them can use up
//! another's. Within a pool, tenants share fairly.

use silt_base::{Error, FairShare, Place, Result, TenantId, TokenId};
use silt_wire::http::Connection;
use silt_wire::protocol::control::Login;

use crate::metrics::METRICS;
use crate::rows::Caller;

const TENANT_CONNECTIONS_MAX: usize = 4096;
const OPERATOR_CONNECTIONS_MAX: usize = 8192;

pub struct Admission {
    tenant_connections: FairShare<TenantId>,
    operator_connections: FairShare<TokenId>,
    /// These four go by the tenant's name or id.
    tenant_requests: FairShare<String>,
    operator_requests: FairShare<String>,
    wakes: FairShare<String>,
    operator_wakes: FairShare<String>,
}

/// A request's place. Dropping it makes room.
pub type Admitted = Place<String>;

impl Admission {
    pub fn new(requests_max: usize) -> Self {
        Self {
            tenant_connections: FairShare::with_reserve(TENANT_CONNECTIONS_MAX),
            operator_connections: FairShare::new(OPERATOR_CONNECTIONS_MAX),
            tenant_requests: FairShare::with_reserve(requests_max),
            operator_requests: FairShare::new(requests_max),
            wakes: FairShare::with_reserve(requests_max),
            operator_wakes: FairShare::new(requests_max),
        }
    }

    /// Counts a connection against the first caller that uses it.
    pub fn admit_connection(&self, connection: &Connection, caller: Caller) -> Result<()> {
        let is_admitted = match caller.tenant {
            Some(tenant) => {
                connection.admit(|| self.tenant_connections.take_for_part(tenant, [caller.token.0]))
            }
            None => connection.admit(|| self.operator_connections.take(caller.token)),
        };
        is_admitted.then_some(()).ok_or_else(|| refusal("this token or its tenant", "connections"))
    }

    /// `about` is the tenant in the request's path, or empty. Only an operator's counts against it.
    pub fn admit_request(&self, caller: Caller, about: &str) -> Result<Admitted> {
        let place = match caller.tenant {
            Some(own) => self.tenant_requests.take_for_part(own.to_string(), [caller.token.0]),
            None => self.operator_requests.take(about.to_owned()),
        };
        place.ok_or_else(|| refusal("this token or its tenant", "requests in progress"))
    }

    /// For a gateway's client that has proven its password.
    pub fn admit_wake(&self, login: &Login) -> Result<Admitted> {
        let place = match login.role == Login::ADMIN_ROLE {
            true => self.operator_wakes.take(login.tenant.clone()),
            false => login.take_place(&self.wakes),
        };
        place.ok_or_else(|| refusal("this tenant", "logins in progress"))
    }
}

fn refusal(who: &str, what: &str) -> Error {
    METRICS.requests_refused.inc();
    Error::busy(format_args!("{who} has too many {what}; retry later"))
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_tenant_s_logins_leave_room_for_the_operator_s() {
        let admission = Admission::new(16);
        let wake = |login: &str| admission.admit_wake(&login.parse().unwrap());
        let _held = Vec::from_iter(from_fn(|| wake("app.shop.fork").ok()));
        wake("admin.shop.fork").unwrap();
    }

    #[test]
    fn many_tenants_together_lock_no_other_out() {
        let admission = Admission::new(4096);
        let new_tenant = || Caller {
            key_date: silt_api::Timestamp(0),
            token: TokenId::generate(),
            tenant: Some(TenantId::generate()),
            is_forks_only: false,
            source: None,
            address: Ipv4Addr::LOCALHOST.into(),
        };
        let mut held = Vec::new();
        for _ in 0..300 {
            let greedy = new_tenant();
            held.extend(from_fn(|| admission.admit_request(greedy, "").ok()));
        }
        admission.admit_request(new_tenant(), "").unwrap();
    }
}
