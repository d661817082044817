//! Lets forwarders, and the host itself, ask the acceptors' term ports about a compute.

use std::sync::Arc;

use silt_base::{ComputeId, Lineage};
use silt_wire::term_port::{Grants, Holder, Pass, Scope};

use super::Wal;

/// All that a compute's passes are made of, apart from its present term and members.
pub struct Passes {
    pub grants: Arc<Grants>,
    pub compute: ComputeId,
    pub lineage: Arc<Lineage>,
}

impl Wal {
    /// A pass with a new key, for one session. There is none if the compute does not write, while
    /// its members are handing over, or unless most of them have a term port.
    pub fn pass(&self) -> Option<Pass> {
        self.pass_for(Holder::Session)
    }

    pub(super) fn pass_for(&self, holder: Holder) -> Option<Pass> {
        let Passes { grants, compute, lineage } = &self.passes;
        let (tenant, timeline) = (lineage.tenant, lineage.timeline.id);
        let (subject, _) = self.writer()?.subject().ok()?;
        grants.pass(Scope { compute: *compute, tenant, timeline, subject, holder })
    }
}
