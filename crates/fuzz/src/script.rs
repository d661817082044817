//! The steps of a round, and their text: one step to a line, which `--replay` reads back.

use std::fmt::{self, Display};
use std::str::FromStr;

use silt_base::{Error, PostgresVersion, Result};

/// Joins the statements of [`Step::Together`] on their line.
const AND: &str = " ;& ";

/// A connection, written `branch/database/number`. It is opened by its first statement.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId {
    pub branch: String,
    pub database: String,
    pub number: usize,
}

/// SQL for one session. `COPY … FROM STDIN -- query` is fed the rows of that query.
#[derive(Clone, Debug, PartialEq)]
pub struct Statement {
    pub session: SessionId,
    pub sql: String,
}

/// How a mark is named to Silt.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Point {
    /// By nothing: the mark must be the branch's last step.
    Head,
    /// By the time at which it was taken.
    Time,
    /// By an LSN this many thousandths of the way through its range.
    Lsn(u64),
}

/// What is done to both Silt and the reference.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Both must give the same rows, or the same error.
    Sql(Statement),
    /// Statements that commute: Silt runs them at once, and the reference one by one.
    Together(Vec<Statement>),
    /// Like `Together`, while a storage node is killed.
    KillNodeDuring { node: String, statements: Vec<Statement> },
    /// Closes the sessions of one database.
    Disconnect { branch: String, database: String },
    /// Compares everything in a branch, and checks its tables and indexes. `salt` varies how.
    Check { branch: String, salt: u64 },
    /// Remembers the LSN, the time and the reference's files. It must follow a commit that wrote.
    Mark { mark: String, branch: String },
    /// Extends a mark's range of LSNs to the present. Nothing visible may have changed since.
    Extend { mark: String },
    /// Frees a mark.
    Unmark { mark: String },
    /// Makes a branch from a mark.
    Fork { branch: String, mark: String, point: Point },
    /// Checks a mark through a read-only URL.
    View { mark: String, point: Point, salt: u64 },
    /// Takes the mark's branch back to it.
    Restore { mark: String, point: Point },
    /// Resets a branch to its parent's head, which the mark must be.
    Reset { branch: String, mark: String },
    /// Deletes a branch, whose marks must not be used afterwards.
    Delete { branch: String },
    /// Stops a branch's compute cleanly.
    Stop { branch: String },
    /// Like `Stop`, and checks a fork of the stopped branch before that wakes.
    StopAndFork { branch: String },
    /// Kills a branch's compute. It must follow a commit that wrote.
    Kill { branch: String },
    /// Like `Kill`, while Silt alone runs a statement that changes nothing visible.
    Interrupt { after_ms: u64, statement: Statement },
    /// Kills and starts the compute host. It must follow a commit that wrote on every branch.
    KillHost,
    /// Has page servers upload a branch, so that acceptors can trim its WAL.
    Upload { branch: String },
    /// Drops the tenant from the caches of all nodes.
    Evict,
    /// Drops the history of a branch and its ancestors. No mark may be used afterwards.
    CollectGarbage { branch: String },
    /// Waits for as long as the profile's computes need to drop the pages that they have written.
    AwaitEviction,
    /// A `silt` command that must succeed and change no answer, such as `node stop acceptor-1`.
    Silt(String),
}

/// The first line of a script: what kind of cluster and tenant it runs on.
#[derive(Clone, Debug, PartialEq)]
pub struct Header {
    pub profile: String,
    pub shards: u8,
    pub postgres: PostgresVersion,
}

/// Reads a script. Empty lines and those that start with `#` are skipped.
pub fn parse(text: &str) -> Result<(Header, Vec<Step>)> {
    let mut lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let (profile, shards, postgres) = match lines
        .next()
        .unwrap_or_default()
        .split(' ')
        .collect::<Vec<_>>()[..]
    {
        ["profile", profile, "shards", shards] => (profile, shards, PostgresVersion::unstated()),
        ["profile", profile, "shards", shards, "postgres", version] => {
            (profile, shards, version.parse()?)
        }
        _ => return Err(Error::invalid("a script starts with a line like: profile tiny shards 1")),
    };
    let header = Header { profile: profile.to_owned(), shards: number(shards)?, postgres };
    Ok((header, lines.map(str::parse).collect::<Result<_>>()?))
}

fn number<T: FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| Error::invalid(format_args!("{text:?} is not a number")))
}

fn join(statements: &[Statement]) -> String {
    statements.iter().map(Statement::to_string).collect::<Vec<_>>().join(AND)
}

fn split(text: &str) -> Result<Vec<Statement>> {
    text.split(AND).map(str::parse).collect()
}

impl Display for Header {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "profile {} shards {} postgres {}", self.profile, self.shards, self.postgres)
    }
}

impl Display for Statement {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let SessionId { branch, database, number } = &self.session;
        write!(out, "{branch}/{database}/{number} {}", self.sql)
    }
}

impl FromStr for Statement {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (session, sql) = text.split_once(' ').unwrap_or_default();
        let [branch, database, digits] = session.split('/').collect::<Vec<_>>()[..] else {
            return Err(Error::invalid(format_args!("{text:?} is not like main/d0/1 SELECT 1")));
        };
        let (branch, database) = (branch.to_owned(), database.to_owned());
        let session = SessionId { branch, database, number: number(digits)? };
        Ok(Self { session, sql: sql.to_owned() })
    }
}

impl Display for Point {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Head => write!(out, "head"),
            Self::Time => write!(out, "time"),
            Self::Lsn(thousandths) => write!(out, "lsn+{thousandths}"),
        }
    }
}

impl FromStr for Point {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "head" => Ok(Self::Head),
            "time" => Ok(Self::Time),
            _ => number(text.trim_start_matches("lsn+")).map(Self::Lsn),
        }
    }
}

impl Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Sql(statement) => write!(out, "sql {statement}"),
            Self::Together(statements) => write!(out, "together {}", join(statements)),
            Self::KillNodeDuring { node, statements } => {
                write!(out, "kill-node {node} {}", join(statements))
            }
            Self::Disconnect { branch, database } => write!(out, "disconnect {branch} {database}"),
            Self::Check { branch, salt } => write!(out, "check {branch} {salt}"),
            Self::Mark { mark, branch } => write!(out, "mark {mark} {branch}"),
            Self::Extend { mark } => write!(out, "extend {mark}"),
            Self::Unmark { mark } => write!(out, "unmark {mark}"),
            Self::Fork { branch, mark, point } => write!(out, "fork {branch} {mark} {point}"),
            Self::View { mark, point, salt } => write!(out, "view {mark} {point} {salt}"),
            Self::Restore { mark, point } => write!(out, "restore {mark} {point}"),
            Self::Reset { branch, mark } => write!(out, "reset {branch} {mark}"),
            Self::Delete { branch } => write!(out, "delete {branch}"),
            Self::StopAndFork { branch } => write!(out, "stop-and-fork {branch}"),
            Self::Stop { branch } => write!(out, "stop {branch}"),
            Self::Kill { branch } => write!(out, "kill {branch}"),
            Self::Interrupt { after_ms, statement } => {
                write!(out, "interrupt {after_ms} {statement}")
            }
            Self::KillHost => write!(out, "kill-host"),
            Self::Upload { branch } => write!(out, "upload {branch}"),
            Self::Evict => write!(out, "evict"),
            Self::CollectGarbage { branch } => write!(out, "collect-garbage {branch}"),
            Self::AwaitEviction => write!(out, "await-eviction"),
            Self::Silt(command) => write!(out, "silt {command}"),
        }
    }
}

impl FromStr for Step {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self> {
        let rest = |words: usize| line.splitn(words + 1, ' ').last().unwrap_or_default();
        Ok(match line.split(' ').collect::<Vec<_>>()[..] {
            ["sql", ..] => Self::Sql(rest(1).parse()?),
            ["together", ..] => Self::Together(split(rest(1))?),
            ["kill-node", node, ..] => {
                Self::KillNodeDuring { node: node.into(), statements: split(rest(2))? }
            }
            ["disconnect", branch, database] => {
                Self::Disconnect { branch: branch.into(), database: database.into() }
            }
            ["check", branch, salt] => Self::Check { branch: branch.into(), salt: number(salt)? },
            ["mark", mark, branch] => Self::Mark { mark: mark.into(), branch: branch.into() },
            ["extend", mark] => Self::Extend { mark: mark.into() },
            ["unmark", mark] => Self::Unmark { mark: mark.into() },
            ["fork", branch, mark, point] => {
                Self::Fork { branch: branch.into(), mark: mark.into(), point: point.parse()? }
            }
            ["view", mark, point, salt] => {
                Self::View { mark: mark.into(), point: point.parse()?, salt: number(salt)? }
            }
            ["restore", mark, point] => Self::Restore { mark: mark.into(), point: point.parse()? },
            ["reset", branch, mark] => Self::Reset { branch: branch.into(), mark: mark.into() },
            ["delete", branch] => Self::Delete { branch: branch.into() },
            ["stop-and-fork", branch] => Self::StopAndFork { branch: branch.into() },
            ["stop", branch] => Self::Stop { branch: branch.into() },
            ["kill", branch] => Self::Kill { branch: branch.into() },
            ["interrupt", after_ms, ..] => {
                Self::Interrupt { after_ms: number(after_ms)?, statement: rest(2).parse()? }
            }
            ["kill-host"] => Self::KillHost,
            ["upload", branch] => Self::Upload { branch: branch.into() },
            ["evict"] => Self::Evict,
            ["collect-garbage", branch] => Self::CollectGarbage { branch: branch.into() },
            ["await-eviction"] => Self::AwaitEviction,
            ["silt", ..] => Self::Silt(rest(1).to_owned()),
            _ => return Err(Error::invalid(format_args!("{line:?} is not a step"))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_step_reads_back_as_it_was_written() {
        let text = "profile tiny shards 2 postgres 17
sql main/d0/1 select 1;  select '&'
together main/d0/4 select 1; select 2 ;& b1/d2/5 vacuum t0
kill-node pageserver-1 main/d0/4 select 1 ;& b1/d2/5 vacuum t0
disconnect main d0
check main 7
mark m1 main
extend m1
fork b1 m1 lsn+250
view m1 time 3
restore m1 lsn+0
reset b1 m1
fork b2 m1 head
unmark m1
delete b1
stop main
kill main
interrupt 20 main/d0/1 vacuum t0
kill-host
upload main
evict
collect-garbage main
await-eviction
silt node stop acceptor-1 --kill";
        let (header, steps) = parse(text).unwrap();
        let lines = std::iter::once(header.to_string()).chain(steps.iter().map(Step::to_string));
        assert_eq!(lines.collect::<Vec<_>>().join("\n"), text);
        assert!(matches!(&steps[1], Step::Together(statements) if statements.len() == 2));
        assert!(parse("profile tiny shards 1\nfork b1").is_err());
    }
}
