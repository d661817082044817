//! Turns what `silt branch set` holds into Postgres's configuration, within the operator's limits.
//!
//! Settings that Postgres reads only at its start go on the command line, and so need a spare of
//! their own. The rest go in a file that an ordinary spare reloads when it gets its branch.

mod allowed;

use std::ops::RangeInclusive;

use silt_base::{Context, Error, Result, parse_size};
use silt_preload_protocol::PAGE_BYTES;
use silt_wire::protocol::compute::{BranchSpec, KEEP_AWAKE, SIZE, Settings};

use crate::options::Options;

/// The name under which the command line has a compute's memory, in bytes.
pub const MEMORY: &str = "silt.memory";
/// On the command line its value is a count of pages.
pub const SHARED_BUFFERS: &str = "shared_buffers";
pub const MAX_CONNECTIONS: &str = "max_connections";
const PRELOADED: &str = "shared_preload_libraries";

const MEMORY_MIN: u64 = 512 << 20;
const SHARED_BUFFERS_MIN: u64 = 1 << 20;
/// Three are reserved for superusers.
const CONNECTIONS_MIN: u64 = 10;

/// A branch's settings as this host applies them.
#[derive(Clone, Debug, Default)]
pub struct BranchSettings {
    /// For the command line. Empty for a branch that can use any spare.
    pub at_start: Vec<(&'static str, String)>,
    /// Server settings that are [`allowed`].
    pub reloaded: Vec<(String, String)>,
    /// Those that are allowed only if any role can `SET` them. A trial asks Postgres about each
    /// before the catalog takes it, and never writes one to a file.
    pub of_sessions: Vec<(String, String)>,
    pub keeps_awake: bool,
    /// Whether pg_cron is preloaded, by the branch or by the operator.
    pub has_cron: bool,
    /// Why a setting was left out or lowered. A start goes on without it; a trial fails.
    pub problems: Vec<Error>,
}

impl BranchSettings {
    /// `settings` may be newer than those in `branch`.
    pub fn new(settings: &Settings, branch: &BranchSpec, options: &Options) -> Self {
        let mut sorted = Self::default();
        for (name, value) in settings {
            let added = sorted.add(name, value, options);
            sorted.problems.extend(added.context(name).err());
        }
        sorted.fit_memory(settings, options);
        sorted.complete_for_cron(branch);
        let by_operator = libraries("", options).unwrap_or_default();
        sorted.has_cron |= by_operator.contains("pg_cron");
        sorted
    }

    fn add(&mut self, name: &str, value: &str, options: &Options) -> Result<()> {
        let pair = || (name.to_owned(), value.to_owned());
        if let Some((name, range)) = allowed::AT_START.iter().find(|(it, _)| *it == name) {
            self.at_start.push((name, number_in(range, value)?));
        } else if let Some(name) = allowed::NAMES_AT_START.into_iter().find(|it| *it == name) {
            self.at_start.push((name, value.into()));
        } else if name == MAX_CONNECTIONS {
            let range = CONNECTIONS_MIN..=options.connections_max;
            self.at_start.push((MAX_CONNECTIONS, number_in(&range, value)?));
        } else if name == PRELOADED {
            self.at_start.push((PRELOADED, libraries(value, options)?));
        } else if name == KEEP_AWAKE {
            self.keeps_awake = value == "on";
            if !["on", "off"].contains(&value) {
                return Err(Error::invalid("it is either on or off"));
            }
        } else if allowed::is_reloaded(name) {
            self.reloaded.push(pair());
        } else if allowed::is_for_sessions_only(name) {
            return Err(Error::invalid("it cannot be set for a whole branch"));
        } else if ![SIZE, SHARED_BUFFERS].contains(&name) {
            self.of_sessions.push(pair());
        }
        Ok(())
    }

    /// A size gives a quarter to shared buffers. They may be set to half, and a fork that inherits
    /// more than that gets half.
    fn fit_memory(&mut self, settings: &Settings, options: &Options) {
        let mut bytes = |name, parse: fn(&str) -> Result<u64>, range: RangeInclusive<u64>| {
            let wanted = parse(settings.get(name)?).context(name);
            let wanted = wanted.map_err(|error| self.problems.push(error)).ok()?;
            let (least, most) = (*range.start(), *range.end());
            if !range.contains(&wanted) {
                let (least, most) = (least >> 20, most >> 20);
                let problem = format!("{name}: it must be from {least}MB to {most}MB here");
                self.problems.push(Error::invalid(problem));
            }
            Some(wanted.min(most).max(least))
        };
        let memory = bytes(SIZE, parse_size, MEMORY_MIN..=options.compute_memory_max);
        // A checkpoint writes all shared buffers at once, and the scratch must have room for them.
        let most = (memory.unwrap_or(options.compute_memory) / 2).min(options.scratch_limit / 4);
        let buffers = bytes(SHARED_BUFFERS, parse_buffers, SHARED_BUFFERS_MIN..=most);
        let buffers = buffers.or(memory.map(|memory| (memory / 4).min(most)));
        self.at_start.extend(memory.map(|bytes| (MEMORY, bytes.to_string())));
        let pages = buffers.map(|bytes| bytes / PAGE_BYTES as u64);
        self.at_start.extend(pages.map(|pages| (SHARED_BUFFERS, pages.to_string())));
    }

    /// pg_cron would look in the database `postgres`, and run its jobs over TCP.
    fn complete_for_cron(&mut self, BranchSpec { database, has_superuser, .. }: &BranchSpec) {
        let value = |name| self.at_start.iter().find(|(it, _)| *it == name).map(|(_, it)| it);
        if value(PRELOADED).is_some_and(|list| list.split(',').any(|it| it == "pg_cron")) {
            let is_named = value("cron.database_name").is_some();
            self.at_start.extend((!is_named).then(|| ("cron.database_name", database.into())));
            self.at_start.push(("cron.use_background_workers", "on".into()));
            // Only row-level security keeps a role from writing a job in a superuser's name, and an
            // imported role may have BYPASSRLS.
            self.at_start.push(("cron.enable_superuser_jobs", has_superuser.to_string()));
            self.has_cron = true;
        }
    }

    /// The text of the file that Postgres reloads.
    pub fn file(&self) -> String {
        let line = |(name, value): &(String, String)| {
            format!("{name} = '{}'\n", value.replace('\\', r"\\").replace('\'', "''"))
        };
        self.reloaded.iter().chain(&self.of_sessions).map(line).collect()
    }
}

fn number_in(range: &RangeInclusive<u64>, value: &str) -> Result<String> {
    let (least, most) = (range.start(), range.end());
    let number = value.parse().ok().filter(|number| range.contains(number));
    let refusal =
        || Error::invalid(format_args!("it must be a number from {least} to {most} here"));
    number.map(|number: u64| number.to_string()).ok_or_else(refusal)
}

/// As in Postgres, a bare number counts pages.
fn parse_buffers(value: &str) -> Result<u64> {
    let pages = value.parse::<u64>().map(|pages| pages.saturating_mul(PAGE_BYTES as u64));
    pages.or_else(|_| parse_size(value))
}

/// The operator's own libraries, and then the branch's.
fn libraries(list: &str, options: &Options) -> Result<String> {
    fn names(list: &str) -> impl Iterator<Item = &str> {
        list.split(',').map(str::trim).filter(|name| !name.is_empty())
    }
    let operators = options.postgres_settings.iter().filter_map(|text| text.split_once('='));
    let operators = operators.filter(|(name, _)| name.trim() == PRELOADED);
    let mut all = Vec::from_iter(operators.flat_map(|(_, list)| names(list)));
    for name in names(list) {
        if !options.preload_libraries.iter().any(|allowed| allowed == name) {
            let allowed = options.preload_libraries.join(", ");
            return Err(Error::invalid(format_args!("{name:?} is not one of {allowed}")));
        }
        all.extend((!all.contains(&name)).then_some(name));
    }
    Ok(all.join(","))
}
