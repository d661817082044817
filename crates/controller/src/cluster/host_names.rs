//! Decides which of two living processes is the compute host of a name. It does no I/O.
//!
//! Runs have no order, and a controller that restarts forgets which one was replaced. So the holder
//! keeps the name until it falls silent, with two exceptions:
//!
//! - A run that has not been heard before takes it from a holder that has the same address, is
//!   broken or is stopping. So a restart does not wait.
//! - The run that the catalog names takes it, so that controllers come to agree.

use std::collections::{BTreeMap, VecDeque};

use silt_base::{BootId, Error, NodeName, Result};

use super::known::Known;

const LOSERS_MAX: usize = 16;

#[derive(Default)]
pub struct HostNames(BTreeMap<NodeName, Runs>);

#[derive(Default)]
struct Runs {
    /// Those that were replaced or refused, the latest first, and whether a refusal has been logged.
    losers: VecDeque<(BootId, bool)>,
    /// What the catalog had after this controller's last choice was stored.
    stored: Option<BootId>,
}

impl Runs {
    /// Returns whether a refusal of it had been logged.
    fn note_loser(&mut self, boot: BootId, is_logged: bool) -> bool {
        let was_logged = self.losers.contains(&(boot, true));
        self.losers.retain(|it| it.0 != boot);
        self.losers.push_front((boot, is_logged));
        self.losers.truncate(LOSERS_MAX);
        was_logged
    }
}

impl HostNames {
    /// Fails unless the run `boot`, which is at `address`, has the name of `holder` from now on.
    pub fn claim(&mut self, holder: &Known, boot: BootId, address: &str) -> Result<()> {
        if holder.row.boot == boot {
            return Ok(());
        }
        let (name, held_at) = (holder.row.name, &holder.row.address);
        let runs = self.0.entry(name).or_default();
        let is_successor = runs.losers.iter().all(|it| it.0 != boot)
            && (held_at == address || holder.is_broken() || holder.status.is_leaving);
        if !(holder.is_silent() || is_successor || runs.stored == Some(boot)) {
            if !runs.note_loser(boot, true) {
                tracing::warn!(%name, held_at, refused = address, "two hosts may have one name");
            }
            return Err(Error::conflict(format_args!("another {name} runs, at {held_at}")));
        }
        runs.note_loser(holder.row.boot, false);
        runs.stored = None;
        Ok(())
    }

    /// Takes in the run that the catalog has for each node, or `None` if that is about to be overwritten.
    pub fn learn(&mut self, stored: impl Iterator<Item = (NodeName, Option<BootId>)>) {
        let mut before = std::mem::take(&mut self.0);
        for (name, stored) in stored {
            self.0.insert(name, Runs { stored, ..before.remove(&name).unwrap_or_default() });
        }
    }
}

#[cfg(test)]
mod tests {
    use silt_wire::Role;

    use super::*;
    use crate::cluster::roster::Health;
    use crate::cluster::roster::tests::{name, roster_of};

    /// Run 2 has replaced run 1, and the catalog has not been read since.
    fn replaced() -> (HostNames, Known) {
        let mut holder = roster_of(Role::Compute, &[("a", 0)]).get(name("a")).unwrap().clone();
        let mut names = HostNames::default();
        names.learn([(name("a"), Some(BootId(1)))].into_iter());
        names.claim(&holder, BootId(2), "").unwrap();
        holder.row.boot = BootId(2);
        assert!(names.claim(&holder, BootId(1), "").is_err());
        (names, holder)
    }

    #[test]
    fn a_replaced_host_gets_its_name_back_from_a_silent_successor() {
        let (mut names, holder) = replaced();
        let silent = Known { is_serving: None, health: Health::Down, ..holder };
        names.claim(&silent, BootId(1), "").unwrap();
    }

    #[test]
    fn a_controller_follows_another_that_has_given_the_name_back() {
        let (mut names, holder) = replaced();
        names.learn([(name("a"), Some(BootId(1)))].into_iter());
        names.claim(&holder, BootId(1), "").unwrap();
    }
}
