//! Replaces a cluster's certificates and signing key while it runs.
//!
//! It takes three steps, and every node is restarted after each. A node that is one step ahead of
//! another still trusts it and is trusted by it. A step that was interrupted can be repeated.

use std::path::Path;
use std::time::UNIX_EPOCH;

use silt_base::{Error, Result};

use super::{ClusterSecrets, Secrets, Trust, seed};
use crate::Role;

/// Holds the new secrets between the first step and the second.
const NEXT_DIRECTORY: &str = "next";

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Rotation {
    /// First: make new secrets, and have nodes trust them beside the old
    Prepare {
        /// A host name or address by which users reach gateways or controllers
        #[arg(long = "host", value_name = "HOST", value_delimiter = ',', required = true)]
        hosts: Vec<String>,
        /// Replace only the certificates, so that tokens stay valid; not after a leak
        #[arg(long)]
        keep_tokens: bool,
    },
    /// Second: have nodes use the new secrets, and still trust the old
    Switch,
    /// Third: stop trusting the old secrets, and all tokens that were not kept
    Retire,
}

impl Rotation {
    /// Rewrites the files in `directory`.
    pub fn apply(&self, directory: &Path) -> Result<()> {
        let (mut all, next_directory) = (load(directory)?, directory.join(NEXT_DIRECTORY));
        match (self, next_directory.exists()) {
            (Self::Prepare { hosts, keep_tokens }, is_repeat) => {
                let old = all.of(Role::Controller);
                if !is_repeat {
                    if trusts_two(&all, directory) {
                        return Err(Error::conflict(
                            "the last rotation is not finished: retire its old secrets",
                        ));
                    }
                    let next = match keep_tokens {
                        true => ClusterSecrets::with_signing_seed(
                            &seed(old.signing_seed.as_ref())?,
                            hosts,
                        ),
                        false => ClusterSecrets::generate(hosts),
                    };
                    next?.store(&next_directory)?;
                }
                let next = load(&next_directory)?.of(Role::Controller).trust();
                // Or an operator would believe that a leaked key is on its way out.
                if next != old.trust() && (next.verifying_key == old.verifying_key) != *keep_tokens
                {
                    return Err(Error::conflict(
                        "a rotation with another choice of --keep-tokens is under way: finish it first",
                    ));
                }
                for secrets in all.roles.values_mut().filter(|it| it.trust() != next) {
                    secrets.also_trusted = Some(next.clone());
                }
                all.write_files(directory)
            }
            (Self::Switch, true) => {
                let next = load(&next_directory)?;
                for (&role, secrets) in &mut all.roles {
                    secrets.switch_to(next.of(role))?;
                }
                all.write_files(directory)?;
                let spent = next_directory.with_extension("old");
                std::fs::rename(next_directory, &spent)?;
                Ok(std::fs::remove_dir_all(spent)?)
            }
            (Self::Switch, false) => Err(Error::conflict("no new secrets have been prepared")),
            (Self::Retire, true) => Err(Error::conflict("switch to the new secrets first")),
            (Self::Retire, false) if !trusts_two(&all, directory) => {
                Err(Error::conflict("no rotation is under way: prepare new secrets first"))
            }
            (Self::Retire, false) => {
                all.roles.values_mut().for_each(|secrets| secrets.also_trusted = None);
                all.write_files(directory)
            }
        }
    }
}

/// Whether any file still trusts a second set of secrets. Users' file of authorities is written
/// after the roles' files, so an interrupted step can leave it behind them.
fn trusts_two(all: &ClusterSecrets, directory: &Path) -> bool {
    let for_users = std::fs::read_to_string(directory.join(ClusterSecrets::AUTHORITY_FILE));
    all.roles.values().any(|secrets| secrets.also_trusted.is_some())
        || for_users.is_ok_and(|pem| pem.matches("BEGIN CERTIFICATE").count() > 1)
}

fn load(directory: &Path) -> Result<ClusterSecrets> {
    let roles = Role::ALL.into_iter().map(|role| Ok((role, Secrets::load(directory, role)?)));
    Ok(ClusterSecrets { roles: roles.collect::<Result<_>>()? })
}

impl Secrets {
    fn trust(&self) -> Trust {
        Trust { authority: self.authority.clone(), verifying_key: self.verifying_key.clone() }
    }

    fn switch_to(&mut self, next: Self) -> Result<()> {
        if self.trust() == next.trust() {
            return Ok(());
        }
        if self.also_trusted != Some(next.trust()) {
            return Err(Error::conflict("preparing was interrupted, and must be repeated"));
        }
        let old = std::mem::replace(self, next);
        self.also_trusted = Some(old.trust());
        let before = old.switched_at.get(&old.verifying_key).copied().unwrap_or_default();
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.switched_at.insert(old.verifying_key, before);
        self.switched_at.entry(self.verifying_key.clone()).or_insert(now.max(before + 1));
        self.first_seed = old.first_seed.or(old.signing_seed);
        self.first_private_key = old.first_private_key.or(Some(old.private_key));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_neighbouring_steps_trust_each_other_and_nothing_derived_changes() {
        let root = tempfile::tempdir().unwrap();
        let directory = &root.path().join("secrets");
        ClusterSecrets::generate(&[]).unwrap().store(directory).unwrap();
        let controller = || Secrets::load(directory, Role::Controller).unwrap();
        let derived = |it: &Secrets| (it.derive(b"a").unwrap(), it.derive_for_role(b"a"));
        let (prepare, first) =
            (Rotation::Prepare { hosts: Vec::new(), keep_tokens: false }, controller());
        for _ in 0..2 {
            let outset = controller();
            assert!(Rotation::Retire.apply(directory).is_err(), "there is nothing to retire");
            for (step, out_of_turn) in [
                (&prepare, &Rotation::Retire),
                (&prepare, &Rotation::Retire),
                (&Rotation::Switch, &prepare),
                (&Rotation::Retire, &Rotation::Switch),
            ] {
                let before = controller();
                step.apply(directory).unwrap();
                assert!(out_of_turn.apply(directory).is_err());
                let after = controller();
                assert!(
                    before.verify(after.token()).is_ok() && after.verify(before.token()).is_ok()
                );
                assert_eq!(derived(&after), derived(&first));
            }
            assert!(controller().verify(outset.token()).is_err());
        }
    }
}
