//! The passwords that roles have in Postgres, as far as a gateway needs to know them.
//!
//! SCRAM names one salt before the client proves anything. So it is that of the role's own password,
//! and the branch's password is checked under the same.

use std::net::IpAddr;
use std::time::Duration;

use quick_cache::sync::Cache;
use silt_base::ErrorKind;
use silt_wire::Node;
use silt_wire::protocol::control::Login;
use silt_wire::security::{Salting, Verifier};
use tokio::time::{Instant, sleep_until, timeout};

const LOGINS_REMEMBERED_MAX: usize = 50_000;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a login that is remembered waits for a controller.
const PATIENCE: Duration = Duration::from_secs(2);
/// Longer than most lookups take, so that their time does not tell a stranger what exists.
const STRANGER_DELAY: Duration = Duration::from_millis(25);
/// As in Postgres.
const SALT_BYTES: usize = 16;

/// What is known of one role's password.
pub struct OwnPassword {
    /// `None` if the role has no password that opens the branch, or there is no such branch.
    pub verifier: Option<Verifier>,
    /// Unless a controller has just said so, a client that fails may have a newer password.
    pub is_confirmed: bool,
}

impl OwnPassword {
    pub const NONE: Self = Self { verifier: None, is_confirmed: true };
}

pub struct OwnPasswords {
    node: Node,
    /// What each role had at its last good login. It may be stale: the compute's host checks.
    remembered: Cache<Login, Option<Verifier>>,
    /// Addresses from which a login has succeeded.
    regulars: Cache<(Login, IpAddr), ()>,
}

impl OwnPasswords {
    pub fn new(node: Node) -> Self {
        let (remembered, regulars) =
            (Cache::new(LOGINS_REMEMBERED_MAX), Cache::new(LOGINS_REMEMBERED_MAX));
        Self { node, remembered, regulars }
    }

    /// Goes by memory if no controller answers.
    pub async fn look_up(&self, login: &Login, peer: IpAddr) -> OwnPassword {
        let (began, last) = (Instant::now(), self.remembered.get(login));
        let patience = match last {
            None => LOOKUP_TIMEOUT,
            Some(_) if self.node.controllers().are_all_unfit() => Duration::ZERO,
            Some(_) => PATIENCE,
        };
        let found = match timeout(patience, self.node.control().own_password(login.clone())).await {
            Ok(Ok(verifier)) => OwnPassword { verifier, is_confirmed: true },
            Ok(Err(error)) if error.kind() == ErrorKind::NotFound => OwnPassword::NONE,
            Ok(Err(_)) | Err(_) => OwnPassword { verifier: last.flatten(), is_confirmed: false },
        };
        if !self.regulars.contains_key(&(login.clone(), peer)) {
            sleep_until(began + STRANGER_DELAY).await;
        }
        found
    }

    /// Without a password of its own, a login gets a salt that looks like one: the same on every
    /// gateway, and unlike any other login's.
    pub fn salting(&self, login: &Login, own: Option<&Verifier>) -> Salting {
        own.map(|own| own.salting.clone()).unwrap_or_else(|| {
            let Login { role, tenant, branch, .. } = login;
            let purpose = format!("salt/{tenant:?}/{branch:?}/{role:?}");
            Salting::new(&self.node.secrets().derive_for_role(purpose.as_bytes())[..SALT_BYTES])
        })
    }

    pub fn note_success(&self, login: &Login, peer: IpAddr, own: Option<Verifier>) {
        self.remembered.insert(login.clone(), own);
        self.regulars.insert((login.clone(), peer), ());
    }
}
