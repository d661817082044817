//! The settings that `pg_control` and the WAL record, as a Postgres is going to have them.
//!
//! A Postgres is started before its branch is known, so its `pg_control` must not depend on how the
//! last writer was configured. It gets the parameters that it will run with, and the made-up WAL
//! logs the change to them. If they are foreseen wrongly, Postgres logs the right ones itself.
//! A read-only Postgres gets the same, so that it can take the same spares.

use silt_base::{Lsn, PostgresVersion};

use super::{Snapshot, settings};
use crate::state::Parameters;
use crate::wal::operation::xlog;
use crate::wal::record::{self, Manager};

/// The settings behind [`Parameters::limits`], with Postgres's defaults.
pub(super) const LIMITS: [(&str, u32); 5] = [
    ("max_connections", 100),
    ("max_worker_processes", 8),
    ("max_wal_senders", 10),
    (settings::PREPARED_TRANSACTIONS, 0),
    (settings::LOCK_TABLES[0], 64),
];
const LOGICAL: u32 = 2;

impl Snapshot {
    pub fn version(&self) -> PostgresVersion {
        self.control.version
    }

    /// Prepares for a Postgres that has the settings which `given` looks up, and those that the
    /// stored state needs.
    pub fn expect_settings<'a>(&mut self, given: impl Fn(&str) -> Option<&'a str>) {
        let implied = self.implied_settings();
        let limit = |(name, default)| {
            let needed = implied.iter().find(|it| it.0 == name).map(|it| &*it.1);
            // Postgres also reads octal and fractions. A standby must not be given more than it has.
            let plain = |text: &str| text.parse().ok().filter(|it: &u32| it.to_string() == text);
            let numbers = needed.into_iter().chain(given(name)).map(|it| plain(it).unwrap_or(0));
            numbers.max().unwrap_or(default)
        };
        let is_logical = given("wal_level") == Some("logical");
        let expected = Parameters {
            limits: LIMITS.map(limit),
            wal_level: if is_logical { LOGICAL } else { Parameters::REPLICA },
            logs_hints: false,
            ..self.control.parameters
        };
        self.stored_parameters.get_or_insert(self.control.parameters);
        self.control.parameters = expected;
    }
}

/// The record by which Postgres logs a change to these.
pub(super) fn change_record(parameters: &Parameters, last_start: Lsn) -> Vec<u8> {
    let numbers = parameters.limits.into_iter().chain([parameters.wal_level]);
    let switches = [parameters.logs_hints, parameters.tracks_commit_times].map(u8::from);
    let padding = [0; 2];
    let main = Vec::from_iter(numbers.flat_map(u32::to_le_bytes).chain(switches).chain(padding));
    record::plain(Manager::Xlog, xlog::PARAMETERS, last_start, &main)
}
