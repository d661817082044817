//! Refuses the times that lie in a [`Gap`] of a timeline's history.

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result};

use super::History;
use crate::rows::{Branch, Eras, Gap, Read, Timeline, Transaction};

impl History {
    /// `found` is what `time` means in the lineage.
    pub async fn check_gaps(
        &self,
        transaction: &Transaction,
        timeline: &Timeline,
        time: Timestamp,
        found: Lsn,
    ) -> Result<()> {
        let eras = Eras::of(transaction, timeline.id).await?;
        let Some(gap) = eras.gaps.iter().find(|gap| gap.may_hold(time, found)) else {
            return Ok(());
        };
        if self.has_commit_after(timeline, time, gap.through).await? {
            return Ok(());
        }
        let whereabouts = match self.keeper_of(gap, time, found).await? {
            Some(name) => format!("branch {}/{name} has it", timeline.tenant.name),
            None => "a restore may have left it to a branch that was deleted since".into(),
        };
        Err(Error::not_kept(format_args!(
            "{time} is not in the branch's present history, or Silt 0.1 left no record that it \
             is; {whereabouts}. By then the present history had reached {found}"
        )))
    }

    /// The name of the gap's keeper, if that had gone on from `found` by `time`.
    async fn keeper_of(&self, gap: &Gap, time: Timestamp, found: Lsn) -> Result<Option<String>> {
        let Some(keeper) = &gap.keeper else { return Ok(None) };
        // It is only named in a refusal, which need not wait until its changes are confirmed.
        let key = Branch::at(keeper.timeline.tenant, &keeper.name);
        let branch = Read::all_of(self.rows.get(&key)).await.0?.filter(|it| it.id == keeper.id);
        let Some(branch) = branch else { return Ok(None) };
        let timeline = self.rows.get(&Timeline::at(branch.timeline_ref())).await?;
        let Some(timeline) = timeline else { return Ok(None) };
        match self.position_by(&timeline, time).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotKept | ErrorKind::NotFound) => {
                Ok(None)
            }
            position => Ok((position? > found).then_some(branch.name)),
        }
    }
}
