//! Confines a forks-only token to one branch, and to what that has held since the token was made.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Lsn, Result, TimelineId};

use super::{Branch, BranchId, Caller, Timeline};

/// The one branch that a token may fork, as it was when the token was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// Not its name, which another branch can take.
    branch: BranchId,
    rewinds: u32,
    timeline: TimelineId,
    head: Lsn,
}

impl Source {
    pub fn new(branch: &Branch, head: Lsn) -> Self {
        let timeline = branch.origin_of(branch.timeline);
        Self { branch: branch.id, rewinds: branch.rewinds, timeline, head }
    }

    /// For a token whose row Silt 0.2 has deleted: the fork's parent, if that was never rewound.
    pub(super) fn surely_had_by_maker_of(fork: &Branch) -> Option<Self> {
        let &(branch, _) = fork.parent.as_ref()?;
        Some(Self { branch, rewinds: 0, timeline: fork.timeline, head: fork.forked_at })
    }
}

impl Caller {
    /// Fails unless the caller may see what `branch`, which is on `timeline`, held at `position`.
    pub fn require_right_to_read(
        self,
        branch: &Branch,
        timeline: &Timeline,
        position: Lsn,
    ) -> Result<()> {
        match self.oldest_readable(branch, timeline)? {
            oldest if position >= oldest => Ok(()),
            oldest => Err(Error::denied(format_args!(
                "this token cannot see what {} held before {oldest}",
                branch.name
            ))),
        }
    }

    /// Fails if the caller may see nothing of `branch`.
    pub fn oldest_readable(self, branch: &Branch, timeline: &Timeline) -> Result<Lsn> {
        self.require_loaded(branch)?;
        let Some(source) = self.source else { return Ok(Lsn::ZERO) };
        let name = &branch.name;
        let oldest = if self.require_access(branch).is_ok() {
            branch.forked_at
        } else if branch.id != source.branch {
            return Err(Error::denied(format_args!(
                "this token can fork only the branch that it was made for, and not {name}"
            )));
        } else if branch.rewinds != source.rewinds {
            return Err(Error::denied(format_args!(
                "{name} was replaced, rescued, reset or restored after this token was made, so it \
                 may hold data that the token must not see; check that, and make a new token"
            )));
        } else if branch.origin_of(timeline.id) == source.timeline {
            source.head
        } else {
            timeline.start
        };
        Ok(oldest)
    }
}
