//! Tells whether a read has met a change that an old copy of the catalog could still undo unnoticed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use silt_base::Result;

use super::{AuditEntry, Branch, DeletedBranch, DeletedTenant, Key, Row, Rows, Tenant, Token};

/// With the audit log, the tables that hold what clients create, change and delete.
const TABLES: [&str; 5] =
    [Tenant::TABLE, Branch::TABLE, DeletedTenant::TABLE, DeletedBranch::TABLE, Token::TABLE];
/// Follows the key of a row of which only settings have changed. No name has a space.
const SETTINGS: &str = " settings";
const DELETIONS_AT_ONCE: usize = 250;

tokio::task_local! {
    static READS: RefCell<BTreeSet<Read>>;
    static DECISION: Cell<Option<Decision>>;
}

/// Commits with each change to its subject, and goes only once a later edition is confirmed.
/// So what was read is confirmed if no such row is found afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unconfirmed {
    /// The key of a row, perhaps with [`SETTINGS`], or the prefix of an audit log.
    subject: String,
    /// Tells it from a later change to the same subject.
    id: u128,
}

impl Unconfirmed {
    pub(super) fn of(key: &str) -> Option<Self> {
        subject_of(key).map(|subject| Self { subject: subject.into(), id: rand::random() })
    }

    pub(super) fn of_settings(key: &str) -> Option<Self> {
        Self::of(&format!("{key}{SETTINGS}"))
    }

    pub(super) fn replaces(&self, earlier: &Self) -> bool {
        self.subject == earlier.subject
    }

    /// Where a change to `row` is noted, unless it is one of settings.
    pub fn at<R>(row: &Key<R>) -> Key<Self> {
        Key::new(&row.0)
    }
}

impl Row for Unconfirmed {
    const TABLE: &str = "unconfirmed";

    fn key(&self) -> Key<Self> {
        Key::new(&self.subject)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Read {
    Row(String),
    Prefix(String),
}

impl Read {
    pub(super) fn note(kind: fn(String) -> Self, key: &str) {
        if let Some(subject) = subject_of(key) {
            DECISION.try_with(Cell::take).ok();
            READS.try_with(|reads| reads.borrow_mut().insert(kind(subject.into()))).ok();
        }
    }

    /// Runs `work`, and also returns what it read within its own task.
    pub async fn all_of<T>(work: impl Future<Output = T>) -> (T, BTreeSet<Self>) {
        READS.scope(RefCell::default(), async { (work.await, READS.with(RefCell::take)) }).await
    }
}

/// The commit that decided a request, as a count of [`Rows::commits`]. The request shows nothing that
/// it read afterwards, so a raise that covers this commit covers its answer.
#[derive(Clone, Copy)]
pub struct Decision(pub u64);

impl Decision {
    pub fn note(self) {
        DECISION.try_with(|decision| decision.set(Some(self))).ok();
    }

    /// Runs `work`, and also returns the decision that was noted after its last [`Read`], if any.
    pub async fn of<T>(work: impl Future<Output = T>) -> (T, Option<Self>) {
        DECISION.scope(Cell::default(), async { (work.await, DECISION.with(Cell::get)) }).await
    }
}

impl Rows {
    pub async fn has_unconfirmed(
        &self,
        reads: &BTreeSet<Read>,
        counts_settings: bool,
    ) -> Result<bool> {
        let get = |subject: String| async { self.get(&Key::<Unconfirmed>::new(subject)).await };
        let changes = try_join_all(reads.iter().map(|read| async move {
            match read {
                Read::Row(key) if counts_settings => {
                    let both = tokio::try_join!(get(key.clone()), get(format!("{key}{SETTINGS}")));
                    both.map(|(row, settings)| row.or(settings))
                }
                Read::Row(key) => get(key.clone()).await,
                Read::Prefix(prefix) => self.first(&Key::new(prefix)).await,
            }
        }));
        Ok(changes.await?.iter().any(Option::is_some))
    }

    /// `changes` must have been read before the commit of an edition that is now confirmed.
    ///
    /// Each has its own transaction, since a busy tenant's next change would spoil a common one.
    pub async fn forget_confirmed(&self, changes: &[Unconfirmed]) -> Result<()> {
        let rows = &self.speculative();
        let forget = |change: &Unconfirmed| {
            let change = change.clone();
            async move {
                let change = &change;
                let forget = rows.transact(|transaction| async move {
                    if transaction.get(&change.key()).await?.as_ref() == Some(change) {
                        transaction.delete(change.key());
                    }
                    Ok(())
                });
                forget.await
            }
        };
        for changes in changes.chunks(DELETIONS_AT_ONCE) {
            try_join_all(changes.iter().map(forget)).await?;
        }
        Ok(())
    }
}

fn subject_of(key: &str) -> Option<&str> {
    match key.split_once('/')?.0 {
        AuditEntry::TABLE => Some(&key[..=key.rfind('/')?]),
        table => TABLES.contains(&table).then_some(key),
    }
}
