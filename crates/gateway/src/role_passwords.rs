//! The passwords that roles have in Postgres, as far as a gateway needs to know them.
//!
//! SCRAM names one salt before the client proves anything. So it is that of the role's own password,
//! and the branch's password is checked under the same.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use silt_base::{ClusterVersion, Error, Result};
use silt_login::scram::Proof;
use silt_wire::Node;
use silt_wire::protocol::control::Login;
use silt_wire::security::{PasswordStamp, RoleLookup, Salting};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout_at};

const LOGINS_REMEMBERED_MAX: usize = 50_000;
/// They outlast their clients, so the limit on strangers does not bound them.
const LOOKUPS_MAX: usize = 2048;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a login waits for a look-up. That counts from the first of those that have had no
/// answer, so a client that retries every two seconds still gets to use the branch's password.
const WAIT: Duration = Duration::from_secs(5);
const WAIT_IF_REMEMBERED: Duration = Duration::from_millis(1500);
const WAIT_MIN: Duration = Duration::from_millis(300);
/// After this, a look-up that had no answer says nothing about the next.
const SILENCE_REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// Longer than most look-ups take, so that their time does not tell a stranger what exists.
const STRANGER_DELAY: Duration = Duration::from_millis(25);

/// What is known of one role's password.
pub struct RolePassword {
    /// `None` if no controller has said anything of it.
    lookup: Option<RoleLookup>,
    /// Why a client that fails may still have the right password.
    pub doubt: Option<Error>,
}

impl RolePassword {
    pub const NONE: Self = Self { lookup: None, doubt: None };

    pub fn salting(&self) -> Option<&Salting> {
        self.lookup.as_ref().map(|lookup| &lookup.salting)
    }

    pub fn is_set(&self) -> bool {
        self.lookup.as_ref().is_some_and(|lookup| lookup.password.is_some())
    }

    /// SCRAM's last message, if the client knows this password.
    pub fn check(&self, proof: &Proof) -> Option<(String, PasswordStamp)> {
        let (verifier, stamp) = self.lookup.as_ref()?.password.as_ref()?;
        Some((proof.check(verifier)?, *stamp))
    }
}

pub struct RolePasswords {
    node: Node,
    /// What each role had at its last good login. It may be stale: the compute's host checks.
    remembered: Cache<Login, RoleLookup>,
    /// Addresses from which a login has succeeded.
    regulars: Cache<(Login, IpAddr), ()>,
    unanswered_since: Cache<Login, Instant>,
    lookups: Arc<Semaphore>,
}

impl RolePasswords {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            remembered: Cache::new(LOGINS_REMEMBERED_MAX),
            regulars: Cache::new(LOGINS_REMEMBERED_MAX),
            unanswered_since: Cache::new(LOOKUPS_MAX),
            lookups: Arc::new(Semaphore::new(LOOKUPS_MAX)),
        }
    }

    /// [`Self::look_up`], for a client at `peer` that has proven nothing.
    pub async fn look_up_for(&self, login: &Login, peer: IpAddr) -> RolePassword {
        let (began, found) = (Instant::now(), self.look_up(login).await);
        if found.lookup.is_some() && !self.regulars.contains_key(&(login.clone(), peer)) {
            sleep_until(began + STRANGER_DELAY).await;
        }
        found
    }

    /// Goes by memory if no controller answers in time.
    pub async fn look_up(&self, login: &Login) -> RolePassword {
        let version = self.node.controllers().cluster_version();
        if !login.takes_role_passwords() || version.is_some_and(|it| it < ClusterVersion::PRIMARIES)
        {
            return RolePassword::NONE;
        }
        let (now, last) = (Instant::now(), self.remembered.get(login));
        let since = self.unanswered_since.get(login);
        let since = since.filter(|since| now - *since < SILENCE_REMEMBERED_FOR).unwrap_or(now);
        self.unanswered_since.insert(login.clone(), since);
        let deadline = match last {
            Some(_) if self.node.controllers().are_all_unfit() => now,
            Some(_) => (since + WAIT_IF_REMEMBERED).max(now + WAIT_MIN),
            None => (since + WAIT).max(now + WAIT_MIN),
        };
        let late = |_| Error::unavailable("no answer came in time");
        match timeout_at(deadline, self.ask_controller(login)).await.map_err(late).flatten() {
            Ok(lookup) => {
                self.unanswered_since.remove(login);
                // A password that has been replaced must not come back with the next outage.
                self.remembered.replace(login.clone(), lookup.clone(), true).ok();
                RolePassword { lookup: Some(lookup), doubt: None }
            }
            Err(cause) => {
                tracing::debug!(%cause, "cannot look up a role's password");
                let doubt =
                    Error::unavailable("roles' own passwords cannot be checked now: retry later");
                RolePassword { lookup: last, doubt: Some(doubt) }
            }
        }
    }

    /// In a task of its own, so that a slow first read still serves the client's next attempt.
    async fn ask_controller(&self, login: &Login) -> Result<RoleLookup> {
        let place = self.lookups.clone().try_acquire_owned().map_err(Error::busy)?;
        let (node, login) = (self.node.clone(), login.clone());
        let ask = tokio::spawn(async move {
            let _place = place;
            node.control().with_timeout(LOOKUP_TIMEOUT).role_password(login).await
        });
        ask.await.map_err(Error::internal)?
    }

    /// For a client that has proven the role's password or the branch's.
    pub fn note_success(&self, login: &Login, peer: IpAddr, found: &RolePassword) {
        if let (Some(lookup), None) = (&found.lookup, &found.doubt) {
            self.remembered.insert(login.clone(), lookup.clone());
            self.regulars.insert((login.clone(), peer), ());
        }
    }
}
