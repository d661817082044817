//! `CREATE DATABASE ... STRATEGY FILE_COPY`, a little at a time.

use silt_base::{Key, KeyRange, Result, Value};

use super::{Before, Output};
use crate::key::{self, Database};
use crate::{Store, store};

/// Two megabytes of pages.
const KEYS_PER_STEP: usize = 256;

pub struct DatabaseCopy {
    to: Database,
    /// The source's keys that are still to be copied. The lowest range is last.
    left: Vec<KeyRange>,
}

impl DatabaseCopy {
    pub fn new(from: Database, to: Database) -> Self {
        let kinds = key::RELATION_KINDS.into_iter().chain([key::DATABASE]);
        let left = Vec::from_iter(kinds.rev().map(|kind| from.range(kind)));
        debug_assert!(left.is_sorted_by(|one, next| one.start() > next.end()));
        Self { to, left }
    }

    /// Copies the next keys in ascending order, and returns whether any may be left.
    pub async fn advance(
        &mut self,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<bool> {
        self.left.retain(|range| output.holds_kind(range.start().kind));
        let Some(range) = self.left.last().cloned() else { return Ok(false) };
        let batch = before.store.scan(range.clone(), before.at, KEYS_PER_STEP).await?;
        self.left.pop();
        self.left.extend(store::remainder(&range, &batch, KEYS_PER_STEP));
        for (key, value) in batch {
            output.write(Key { space: self.to.space(), ..key }, Value::Image(value));
        }
        Ok(!self.left.is_empty())
    }
}
