//! Reads when separate machines strike themselves. Their clocks must agree with this one's.
//!
//! Each line is one fault: its start in seconds since 1970, its length in seconds, its machines
//! with commas between them, and its name.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use silt_api::Node;
use silt_base::{Context, Error, Result};
use tokio::time::sleep_until;

use super::fault::Fault;
use crate::harness::progress;

/// Runs arrive for this long before the first fault, and probes go on as long after the last.
const CALM: Duration = Duration::from_secs(15);
/// Runs arrive for this long after the last fault of one machine.
const RECOVERY: Duration = Duration::from_secs(3);

/// Invariant: it has a fault, and they are in order.
pub struct Timetable(Vec<Fault>);

impl Timetable {
    pub fn read(path: &Path, nodes: &[Node]) -> Result<Self> {
        let text = std::fs::read_to_string(path).context(path.display())?;
        let now = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().map_err(Error::internal)?);
        let parse = |line| parse(line, now, nodes).context(format_args!("the line {line:?}"));
        let faults: Vec<Fault> = text.lines().map(parse).collect::<Result<_>>()?;
        if faults.is_empty() || !faults.is_sorted_by(|one, next| one.ended <= next.began) {
            return Err(Error::invalid("a timetable has some faults, one after another"));
        }
        Ok(Self(faults))
    }

    /// Faults of several machines come last, and meet no runs.
    pub fn length_of_runs(&self) -> Duration {
        let last = self.0.iter().rfind(|fault| fault.is_of_one_machine());
        CALM + last.map_or(Duration::ZERO, |last| last.ended + RECOVERY - self.0[0].began)
    }

    pub async fn until_runs_begin(&self) -> Result<()> {
        let begin = self.0[0].began - CALM;
        let Some(spare) = begin.checked_duration_since(Instant::now()) else {
            let late = begin.elapsed().as_secs() + 1;
            return Err(Error::invalid(format_args!("the timetable begins {late} s too early")));
        };
        progress(format_args!("waiting {} s for the timetable", spare.as_secs()));
        sleep_until(begin.into()).await;
        Ok(())
    }

    /// Returns once all faults are over.
    pub async fn follow(self) -> Vec<Fault> {
        for fault in &self.0 {
            sleep_until(fault.began.into()).await;
            progress(format_args!("{}: {}", fault.machines.join(","), fault.name));
        }
        sleep_until((self.0[self.0.len() - 1].ended + CALM).into()).await;
        self.0
    }
}

fn parse(line: &str, (now, since_1970): (Instant, Duration), nodes: &[Node]) -> Result<Fault> {
    let Ok([start, length, machines, name]) =
        <[_; 4]>::try_from(Vec::from_iter(line.splitn(4, ' ')))
    else {
        return Err(Error::invalid("it needs a start, a length, machines and a name"));
    };
    let seconds = |text: &str| text.parse().map(Duration::from_secs).map_err(Error::invalid);
    let wait = seconds(start)?.checked_sub(since_1970 + CALM);
    let began = now + CALM + wait.ok_or_else(|| Error::invalid("it is too late for that"))?;
    let machines = Vec::from_iter(machines.split(',').map(str::to_owned));
    let is_there = |node: &&Node| {
        node.address.rsplit_once(':').is_some_and(|(host, _)| machines.iter().any(|it| it == host))
    };
    let nodes = Vec::from_iter(nodes.iter().filter(is_there).map(|node| (node.name, node.role)));
    if nodes.is_empty() {
        return Err(Error::invalid("no node is on that machine"));
    }
    Ok(Fault { name: name.to_owned(), began, ended: began + seconds(length)?, nodes, machines })
}
