//! Decides which of two living processes is the compute host of a name. It does no I/O.
//!
//! Runs have no order, so one that has not been heard before takes the name. The run that it replaced,
//! which may only have been frozen, gets it back once the holder falls silent. It also does once the
//! catalog names it again, so controllers that heard the two in different orders come to agree.

use std::collections::{BTreeMap, VecDeque};

use silt_base::{BootId, Error, NodeName, Result};

use super::known::Known;

const REPLACED_RUNS_MAX: usize = 16;

#[derive(Default)]
pub struct HostNames(BTreeMap<NodeName, Runs>);

#[derive(Default)]
struct Runs {
    /// The latest first, and whether each has been refused since.
    replaced: VecDeque<(BootId, bool)>,
    stored: Option<BootId>,
}

impl HostNames {
    /// Fails unless the run `boot` has the name of `holder` from now on.
    pub fn claim(&mut self, holder: &Known, boot: BootId) -> Result<()> {
        if holder.row.boot == boot {
            return Ok(());
        }
        let (name, address) = (holder.row.name, &holder.row.address);
        let runs = self.0.entry(name).or_default();
        if let Some((_, was_refused)) = runs.replaced.iter_mut().find(|it| it.0 == boot)
            && holder.is_heard()
        {
            if !std::mem::replace(was_refused, true) {
                tracing::warn!(%name, successor = address, "a replaced host still runs: stop it");
            }
            return Err(Error::conflict(format_args!("{name} has been replaced, at {address}")));
        }
        runs.replaced.retain(|it| it.0 != boot);
        runs.replaced.push_front((holder.row.boot, false));
        runs.replaced.truncate(REPLACED_RUNS_MAX);
        Ok(())
    }

    /// Takes in the run that the catalog has for each node.
    pub fn learn(&mut self, stored: impl Iterator<Item = (NodeName, BootId)>) {
        let mut before = std::mem::take(&mut self.0);
        for (name, boot) in stored {
            let mut runs = before.remove(&name).unwrap_or_default();
            if runs.stored.replace(boot).is_some_and(|last| last != boot) {
                runs.replaced.retain(|it| it.0 != boot);
            }
            self.0.insert(name, runs);
        }
    }
}

#[cfg(test)]
mod tests {
    use silt_wire::Role;

    use super::*;
    use crate::cluster::roster::tests::{name, roster_of};

    /// Run 2 has replaced run 1.
    fn replaced() -> (HostNames, Known) {
        let mut holder = roster_of(Role::Compute, &[("a", 0)]).get(name("a")).unwrap().clone();
        let mut names = HostNames::default();
        names.claim(&holder, BootId(2)).unwrap();
        holder.row.boot = BootId(2);
        names.learn([(name("a"), BootId(2))].into_iter());
        assert!(names.claim(&holder, BootId(1)).is_err());
        (names, holder)
    }

    #[test]
    fn a_replaced_host_gets_its_name_back_from_a_silent_successor() {
        let (mut names, holder) = replaced();
        names.claim(&Known { is_serving: None, ..holder }, BootId(1)).unwrap();
    }

    #[test]
    fn a_controller_follows_another_that_has_given_the_name_back() {
        let (mut names, holder) = replaced();
        names.learn([(name("a"), BootId(1))].into_iter());
        names.claim(&holder, BootId(1)).unwrap();
    }
}
