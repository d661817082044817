//! The newest events of the audit log. Older ones are in object storage.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use silt_api::{AuditEvent, Timestamp};
use silt_base::TenantId;

use super::{Caller, Key, RequestId, Row, Tenant, TenantFacts, Transaction};

/// Stands for a tenant's name in events that concern none. No tenant's name has a capital.
pub const CLUSTER_LOG: &str = "Cluster";

/// A log goes by its tenant's name, so that an operator can still read that of a purged tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditEntry {
    pub log: String,
    /// A tenant's token is not shown the events of an earlier tenant of the same name.
    pub tenant: Option<TenantId>,
    /// This makes its fields a stored format too.
    pub event: AuditEvent,
}

impl AuditEntry {
    /// The action for a later branch that an old catalog could not adopt.
    pub const BRANCH_LOST: &str = "branch.lose";

    /// An entry in the cluster's own log. With no `caller`, Silt acted because something fell due.
    pub fn new(caller: Option<Caller>, action: &str, target: impl Display) -> Self {
        let time = Timestamp::now();
        let event = AuditEvent {
            id: format!("{}{:08x}", Self::id_prefix(time), rand::random::<u32>()),
            time,
            actor: caller.map_or("silt", Caller::kind).into(),
            token: caller.map(|caller| caller.token.to_string()),
            address: caller.map(|caller| caller.address.to_string()),
            action: action.into(),
            target: target.to_string(),
            detail: String::new(),
        };
        Self { log: CLUSTER_LOG.into(), tenant: None, event }
    }

    /// Moves it to a tenant's log.
    pub fn of(self, tenant: &TenantFacts) -> Self {
        Self { log: tenant.name.clone(), tenant: Some(tenant.id), ..self }
    }

    pub fn with_detail(mut self, detail: impl Display) -> Self {
        self.event.detail = detail.to_string();
        self
    }

    /// It reads nothing, so it adds neither a round trip nor a conflict to `transaction`.
    pub fn record(self, transaction: &Transaction) {
        transaction.put(&self);
    }

    /// Sorts before the ids of all events from `time` on.
    pub fn id_prefix(time: Timestamp) -> String {
        format!("{:016x}", time.0)
    }

    pub fn at(log: &str, id: &str) -> Key<Self> {
        Key::new(format_args!("{log}/{id}"))
    }
}

impl Tenant {
    /// The entry that says that `request` did `action` to this tenant.
    pub fn audit(&self, request: RequestId, action: &str) -> AuditEntry {
        AuditEntry::new(Some(request.caller), action, &self.facts.name).of(&self.facts)
    }
}

impl Row for AuditEntry {
    const TABLE: &str = "audit";

    fn key(&self) -> Key<Self> {
        Self::at(&self.log, &self.event.id)
    }
}
