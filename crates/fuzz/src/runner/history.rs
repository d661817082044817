//! Marks in a branch's history, and the forks, restores and read-only URLs that go back to them.

use std::time::SystemTime;

use silt_base::{Error, Lsn, Result};

use super::pair::Pair;
use super::reference::Reference;
use super::sequences::After;
use super::sizes::Sizes;
use super::{Runner, checks, named, sequences, unlogged};
use crate::schema::{CONTROL_DATABASE, TENANT};
use crate::script::Point;

/// A state of a branch. Every LSN in `first..=last` must show it, and so must `time`.
pub struct Mark {
    branch: String,
    first: Lsn,
    last: Lsn,
    time: SystemTime,
    snapshot: Reference,
    /// As of `first`.
    sizes: Sizes,
    /// Whether every fork of it must have the unlogged rows.
    is_unchanged: bool,
}

impl Mark {
    /// The option that names this mark on the command line.
    fn at(&self, point: Point) -> String {
        match point {
            Point::Head => String::new(),
            Point::Time => format!("--at {}", humantime::format_rfc3339_micros(self.time)),
            Point::Lsn(thousandths) => {
                format!("--at {}", self.first + self.last.since(self.first) * thousandths / 1000)
            }
        }
    }

    /// Gives a URL that shows this mark its reference, and checks what a start can get wrong.
    async fn pair_with(&self, point: Point, url: String, is_read_only: bool) -> Result<Pair> {
        let mut reference = self.snapshot.copy()?;
        if is_read_only {
            reference.start()?;
        } else if unlogged::has_rows(&url).await? {
            reference.start_with_unlogged_rows()?;
        } else if self.is_unchanged {
            return Err(Error::damaged("it lacks unlogged rows that no statement has changed"));
        } else {
            reference.start()?;
        }
        let pair = Pair { url, reference, is_read_only };
        sequences::align(&pair, After::Crash).await?;
        if self.first == self.last || !matches!(point, Point::Lsn(1..)) {
            self.sizes.check(&pair).await?;
        }
        Ok(pair)
    }
}

impl Runner<'_> {
    pub(super) async fn mark(&mut self, name: String, branch: String) -> Result<()> {
        unlogged::fill_sentinel(named(&self.branches, &branch)?).await?;
        let (time, is_unchanged) = (SystemTime::now(), self.unchanged.contains(&branch));
        let first = lsn(&self.silt(&format!("lsn {TENANT}/{branch}")).await?)?;
        let pair = named(&self.branches, &branch)?;
        let (snapshot, sizes) = (pair.reference.snapshot().await?, Sizes::read(pair).await?);
        self.marks
            .insert(name, Mark { branch, first, last: first, time, snapshot, sizes, is_unchanged });
        Ok(())
    }

    pub(super) async fn extend(&mut self, name: &str) -> Result<()> {
        let pair = named(&self.branches, &named(&self.marks, name)?.branch)?;
        let silt = pair.connect_to_silt(CONTROL_DATABASE).await?;
        let last = lsn(&silt.value("select pg_current_wal_insert_lsn()").await?)?;
        // Only a saved LSN can be forked, and this commit saves all before it.
        silt.rows("select pg_logical_emit_message(true, 'fuzz', '')").await?;
        let mark = self.marks.get_mut(name).expect("it was found above");
        mark.last = last;
        mark.is_unchanged &= self.unchanged.contains(&mark.branch);
        Ok(())
    }

    pub(super) async fn fork(&mut self, branch: String, name: &str, point: Point) -> Result<()> {
        let mark = named(&self.marks, name)?;
        let (parent, at) = (&mark.branch, mark.at(point));
        self.silt(&format!("branch create {TENANT}/{branch} --from {parent} {at}")).await?;
        self.follow_mark(branch, name, point).await
    }

    pub(super) async fn restore(&mut self, name: &str, point: Point) -> Result<()> {
        let mark = named(&self.marks, name)?;
        let (branch, at) = (mark.branch.clone(), mark.at(point));
        self.silt(&format!("branch restore {TENANT}/{branch} {at} --keep-as kept")).await?;
        self.silt(&format!("branch delete {TENANT}/kept --purge")).await?;
        self.follow_mark(branch, name, point).await
    }

    pub(super) async fn reset(&mut self, branch: String, name: &str) -> Result<()> {
        self.silt(&format!("branch reset {TENANT}/{branch}")).await?;
        self.follow_mark(branch, name, Point::Head).await
    }

    pub(super) async fn view(&mut self, name: &str, point: Point, salt: u64) -> Result<()> {
        let mark = named(&self.marks, name)?;
        let url = self.silt(&format!("url {TENANT}/{} {}", mark.branch, mark.at(point))).await?;
        let pair = mark.pair_with(point, url, true).await?;
        checks::check(&pair, salt, &mut self.tally).await
    }

    /// Checks a fork of a branch that has been stopped cleanly, like its reference.
    pub(super) async fn fork_stopped(&mut self, branch: &str) -> Result<()> {
        self.silt(&format!("branch create {TENANT}/asleep --from {branch}")).await?;
        let url = self.silt(&format!("url {TENANT}/asleep")).await?;
        let mut reference = named(&self.branches, branch)?.reference.copy()?;
        reference.start()?;
        let pair = Pair { url, reference, is_read_only: false };
        sequences::align(&pair, After::CleanStop).await?;
        checks::check(&pair, self.steps, &mut self.tally).await?;
        self.silt(&format!("branch delete {TENANT}/asleep --purge")).await.map(drop)
    }

    /// Gives a branch that Silt has just put at a mark its reference.
    async fn follow_mark(&mut self, branch: String, name: &str, point: Point) -> Result<()> {
        self.forget_sessions(&branch);
        let url = self.silt(&format!("url {TENANT}/{branch}")).await?;
        let mark = named(&self.marks, name)?;
        let pair = mark.pair_with(point, url, false).await?;
        if point == Point::Head {
            // The fork may have stopped its parent, which the script takes to be running.
            named(&self.branches, &mark.branch)?.connect_to_silt(CONTROL_DATABASE).await?;
        }
        if unlogged::has_rows(&pair.url).await? {
            self.tally.add("forks of a running branch with its unlogged rows");
            self.unchanged.insert(branch.clone());
        } else {
            self.unchanged.remove(&branch);
        }
        self.branches.insert(branch, pair);
        Ok(())
    }
}

fn lsn(text: &str) -> Result<Lsn> {
    text.parse().map_err(|_| Error::internal(format_args!("{text:?} is not an LSN")))
}
