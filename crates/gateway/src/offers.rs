//! The look-ups that controllers send unasked for new forks, so that a run's first logins wait for none.
//!
//! An offer may have been on its way for any time, so it proves no more than a login that is remembered.
//! It names one compute, which a new password, a reset or a deletion stops and fences.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;
use silt_base::Result;
use silt_login::scram::SaltedPassword;
use silt_wire::protocol::control::{Login, Lookup};
use silt_wire::protocol::gateway::Service;
use silt_wire::{Principal, Role};
use tokio::sync::OnceCell;

/// A run makes several logins at once, and later ones are no longer on its way to the first answer.
const OFFERED_FOR: Duration = Duration::from_secs(1);
const OFFERS_MAX: usize = 4096;

pub struct Offer {
    pub lookup: Lookup,
    /// The first login derives it, while its client does the same.
    pub salted: OnceCell<SaltedPassword>,
    arrived_at: Instant,
}

pub struct Offers(Cache<Login, Arc<Offer>>);

impl Default for Offers {
    fn default() -> Self {
        Self(Cache::new(OFFERS_MAX))
    }
}

impl Offers {
    pub fn find(&self, login: &Login) -> Option<Arc<Offer>> {
        self.0.get(login).filter(|offer| offer.arrived_at.elapsed() < OFFERED_FOR)
    }

    /// For a login of which a controller has said something later.
    pub fn withdraw(&self, login: &Login) {
        self.0.remove(login);
    }
}

impl Service for Offers {
    async fn offer_login(&self, caller: &Principal, login: Login, lookup: Lookup) -> Result<()> {
        caller.require(&[Role::Controller])?;
        let offer = Offer { lookup, salted: OnceCell::new(), arrived_at: Instant::now() };
        self.0.insert(login, Arc::new(offer));
        Ok(())
    }
}
