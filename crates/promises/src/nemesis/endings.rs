//! Notices the nodes and computes that end by themselves, which a client's retry would hide.
//!
//! Logs are followed as they grow, since the times in them are those of a clock that may be wrong.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use silt_base::Result;

use super::cluster::Cluster;
use super::node::Node;
use crate::record::{ENDINGS_FILE, Ended, Ending, Recorder, now};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// How a compute host says it. `make planted-bugs` fails if it no longer does.
const DISCARDED: &str = ": discarded compute=";
const NOT_STARTED: [&str; 2] = [": cannot start compute=", ": cannot prepare a spare compute"];

/// Runs `work`, and records every ending until it is done.
pub async fn watch<T>(cluster: &Cluster, out: &Path, work: impl Future<Output = T>) -> Result<T> {
    let recorder = Recorder::create(&out.join(ENDINGS_FILE))?;
    let mut watches = cluster.nodes.iter().map(Watch::of).collect::<Result<Vec<_>>>()?;
    let mut work = std::pin::pin!(work);
    loop {
        let outcome = tokio::time::timeout(POLL_PAUSE, &mut work).await;
        watches.iter_mut().try_for_each(|watch| watch.poll(&recorder))?;
        if let Ok(outcome) = outcome {
            return Ok(outcome);
        }
    }
}

struct Watch<'a> {
    node: &'a Node,
    log: BufReader<File>,
    unfinished_line: Vec<u8>,
    last_line: String,
}

impl<'a> Watch<'a> {
    fn of(node: &'a Node) -> Result<Self> {
        let log = BufReader::new(File::open(&node.log)?);
        Ok(Self { node, log, unfinished_line: Vec::new(), last_line: String::new() })
    }

    fn poll(&mut self, recorder: &Recorder) -> Result<()> {
        let exits = self.node.take_exits();
        let record = |what, last_words| {
            let node = self.node.name.clone();
            recorder.append(&Ending { time: now(), node, what, last_words });
        };
        while self.log.read_until(b'\n', &mut self.unfinished_line)? > 0
            && let Some(line) = self.unfinished_line.strip_suffix(b"\n")
        {
            self.last_line = String::from_utf8_lossy(line).into_owned();
            self.unfinished_line.clear();
            if self.last_line.contains(DISCARDED) {
                record(Ended::Compute, self.last_line.clone());
            } else if NOT_STARTED.iter().any(|words| self.last_line.contains(words)) {
                record(Ended::Start, self.last_line.clone());
            }
        }
        for status in exits {
            record(Ended::Node { code: status.code() }, format!("{status}: {}", self.last_line));
        }
        Ok(())
    }
}
