//! Which of its roles' own passwords open a branch.

use serde::{Deserialize, Serialize};
use silt_base::TenantId;
use silt_wire::security::PasswordEpoch;

use super::{Branch, BranchId, Key, Row};

/// A branch's password epoch, unless that is the one which goes with its id.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChosenEpoch {
    /// A row that was copied for a new branch has another id, and so does not share the epoch.
    of: BranchId,
    epoch: PasswordEpoch,
    /// It is that of an ancestor.
    is_inherited: bool,
}

impl Branch {
    pub fn password_epoch(&self) -> PasswordEpoch {
        self.chosen_epoch().map_or(PasswordEpoch(self.id.0), |chosen| chosen.epoch)
    }

    /// No role's present password opens it from now on.
    pub fn with_new_epoch(self) -> Self {
        let epoch = PasswordEpoch(rand::random());
        Self { epoch: Some(ChosenEpoch { of: self.id, epoch, is_inherited: false }), ..self }
    }

    /// What its forks are to inherit. Production's passwords open none of them.
    pub fn epoch_for_forks(&self) -> Option<PasswordEpoch> {
        (!self.safeguards.was_protected).then(|| self.password_epoch())
    }

    pub fn inherit_epoch(&mut self, epoch: Option<PasswordEpoch>) {
        self.epoch = epoch.map(|epoch| ChosenEpoch { of: self.id, epoch, is_inherited: true });
    }

    /// For a branch that is given the state of `other`. Roles there may have this branch's epoch,
    /// though they are a protected branch's or `other` has voided their passwords.
    pub fn taking_roles_of(self, other: &Self) -> Self {
        let is_inherited = |branch: &Self| branch.chosen_epoch().is_some_and(|it| it.is_inherited);
        let may_share = is_inherited(&self) || self.password_epoch() == other.password_epoch();
        let is_passed_on = other.epoch_for_forks() == Some(self.password_epoch());
        if may_share && !is_passed_on { self.with_new_epoch() } else { self }
    }

    fn chosen_epoch(&self) -> Option<ChosenEpoch> {
        self.epoch.filter(|chosen| chosen.of == self.id)
    }
}

/// The password that a role had at an import's source. It opens only one branch, in one epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedPassword {
    pub tenant: TenantId,
    /// The SHA-256 of what stands for it in `pg_authid`, in hexadecimal.
    pub placeholder: String,
    pub branch: BranchId,
    pub epoch: PasswordEpoch,
    pub verifier: String,
}

impl ImportedPassword {
    pub fn at(tenant: TenantId, placeholder: &str) -> Key<Self> {
        Key::new(format_args!("{tenant}/{placeholder}"))
    }

    pub fn of(tenant: TenantId) -> Key<Self> {
        Self::at(tenant, "")
    }

    pub fn opens(&self, branch: &Branch) -> bool {
        (self.branch, self.epoch) == (branch.id, branch.password_epoch())
    }
}

impl Row for ImportedPassword {
    const TABLE: &str = "imported-password";

    fn key(&self) -> Key<Self> {
        Self::at(self.tenant, &self.placeholder)
    }
}
