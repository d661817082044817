//! The rows that a branch needs to be read, as they were when its timeline got its first writer.
//!
//! They follow the first members in that object, so that an old catalog can adopt the branch.

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result, checksum};

use super::{Branch, DeletedBranch, Eras, Pin, Row, Rows, Tenant, Timeline};

const FORMAT: u8 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchRecord {
    pub tenant: Tenant,
    pub branch: Branch,
    pub timeline: Timeline,
    pub eras: Option<Eras>,
    pub pin: Option<Pin>,
    /// It has no record of its own if it is a tenant's first timeline, and was never written.
    pub parent: Option<Timeline>,
    /// The branch that got this one's state once it was loaded. That may never have a writer.
    pub loaded_for: Option<Box<BranchRecord>>,
}

impl BranchRecord {
    /// `None` if the timeline has lost its name. Without `name`, all the tenant's branches are read.
    pub async fn read(
        rows: &Rows,
        timeline: &Timeline,
        name: Option<&str>,
    ) -> Result<Option<Self>> {
        let is_its = |branch: &Branch| is_name_of(timeline, branch);
        let branch = async {
            match name {
                Some(name) => rows.get(&Branch::at(timeline.tenant.id, name)).await,
                None => {
                    let all = rows.scan(Branch::of(timeline.tenant.id));
                    // A rescue may give its heir to a branch that is being deleted.
                    let deleted = rows.scan(DeletedBranch::starting(timeline.tenant.id, ""));
                    let all = all.chain(deleted.map_ok(|it| it.branch));
                    all.try_filter(|it| std::future::ready(is_its(it))).try_next().await
                }
            }
        };
        let (pin, parent) =
            (timeline.pin().map(|it| it.key()), timeline.parent_ref().map(Timeline::at));
        let eras = Eras::at(timeline.id);
        let (tenant, branch, eras, pin, parent) = tokio::join!(
            rows.tenant_until_purged(&timeline.tenant),
            branch,
            rows.get(&eras),
            OptionFuture::from(pin.as_ref().map(|key| rows.get(key))),
            OptionFuture::from(parent.as_ref().map(|key| rows.get(key))),
        );
        let (Some(tenant), Some(branch)) = (tenant?, branch?.filter(is_its)) else {
            return Ok(None);
        };
        let (pin, parent) = (pin.transpose()?.flatten(), parent.transpose()?.flatten());
        Ok(Some(Self {
            tenant,
            branch,
            timeline: timeline.clone(),
            eras: eras?,
            pin,
            parent,
            loaded_for: None,
        }))
    }

    /// With the branch's present row. `None` if the timeline has lost its name since.
    pub async fn if_still_named(self, rows: &Rows) -> Result<Option<Self>> {
        let now = rows.get(&self.branch.key()).await?;
        Ok(now.filter(|it| is_name_of(&self.timeline, it)).map(|branch| Self { branch, ..self }))
    }

    /// A format byte, CBOR as in the catalog, and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![FORMAT];
        ciborium::into_writer(self, &mut bytes).expect("rows are plain data");
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes.split_last_chunk().filter(|(body, sum)| checksum(body).to_le_bytes() == **sum) {
            Some(([FORMAT, body @ ..], _)) => ciborium::from_reader(body).map_err(Error::damaged),
            _ => Err(Error::damaged("the branch's record is damaged, or of an unknown format")),
        }
    }
}

fn is_name_of(timeline: &Timeline, branch: &Branch) -> bool {
    branch.timeline == timeline.id && !branch.is_reserved()
}
