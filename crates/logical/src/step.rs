//! One piece of a plan, and when it runs.

use serde::Deserialize;

use crate::archive::Entry;

/// The beginnings of the kinds that link a database to others. They may hold passwords, so they are
/// not even tried: a statement that fails is logged.
const LINKS: [&str; 5] = ["FOREIGN ", "SERVER", "USER MAPPING", "PUBLICATION", "SUBSCRIPTION"];
/// The kinds without which tables and views still hold, accept and show the same rows, unless one
/// of those then fails itself.
const DISPENSABLE: [&str; 11] = [
    "ACL",
    "COMMENT",
    "DEFAULT ACL",
    "EVENT TRIGGER",
    "EXTENSION",
    "FUNCTION",
    "PROCEDURAL LANGUAGE",
    "PROCEDURE",
    "SECURITY LABEL",
    "STATISTICS",
    "TRANSFORM",
];

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    #[default]
    BeforeRows,
    /// Once the table with this OID has its rows.
    Index(u32),
    /// Unlike an index, a constraint keeps others out of the table while it is made.
    Constraint(u32),
    /// Partitioned indexes, which foreign keys may need.
    AfterIndexes,
    ForeignKeys,
    /// Triggers and policies, which must not see the load.
    AfterKeys,
    /// An owner may have given up rights that the load needs.
    Privileges,
    /// Until now every role could use every schema.
    SchemaPrivileges,
    /// They would apply to any session that the load opened later.
    Settings,
    /// What stands in for the rights of superusers. From here on, the roles have their final
    /// attributes and memberships.
    Grants,
    /// Materialized views are computed anew, with their owners' privileges.
    Views,
}

/// Statements that succeed or fail together.
#[derive(Default, Deserialize)]
pub struct Step {
    pub what: String,
    pub sql: String,
    pub phase: Phase,
    /// Without it, a table or a view is missing or behaves differently.
    #[serde(default)]
    pub is_essential: bool,
    /// It builds a [`crate::definitions::LateIndex`].
    #[serde(skip)]
    pub is_late_index: bool,
    #[serde(skip)]
    pub entry: Option<Entry>,
}

impl Step {
    pub fn new(phase: Phase, what: String, sql: String) -> Self {
        Self { what, sql, phase, ..Self::default() }
    }

    pub fn of_entry(phase: Phase, entry: Entry, sql: String) -> Self {
        let what = entry.description();
        let is_needed = !DISPENSABLE.contains(&&*entry.kind);
        let step = Self { entry: Some(entry), ..Self::new(phase, what, sql) };
        Self { is_essential: is_needed && !step.is_link(), ..step }
    }

    pub fn is_link(&self) -> bool {
        self.entry.as_ref().is_some_and(|it| LINKS.iter().any(|link| it.kind.starts_with(link)))
    }

    pub fn entry_of_kind(&self, kind: &str) -> Option<&Entry> {
        self.entry.as_ref().filter(|entry| entry.kind == kind)
    }
}
