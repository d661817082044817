//! The end of each compute's server log, kept in memory until a while after the compute has gone.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use silt_base::{ComputeId, TenantId};
use silt_wire::protocol::compute::{ComputeSpec, LogLine, LogOwner, LogWindow};

/// For one compute.
const LOG_BYTES_MAX: usize = 512 << 10;
/// For all that have ended. The oldest go first.
const ENDED_BYTES_MAX: usize = 128 << 20;
const ENDED_KEPT_FOR: Duration = Duration::from_secs(15 * 60);
/// What a line takes beside its text. Every log has a line, so this bounds their number too.
const LINE_OVERHEAD_BYTES: usize = 64;

/// One compute's log. Its tenant decides what is in it.
#[derive(Default)]
pub struct ServerLog(Mutex<Lines>);

/// Invariant: times rise strictly, so that a reader can go on after the last one that it saw.
#[derive(Default)]
struct Lines {
    lines: VecDeque<LogLine>,
    bytes: usize,
}

impl ServerLog {
    pub fn push(&self, text: String) {
        let Lines { lines, bytes } = &mut *self.0.lock();
        let micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let now = SystemTime::UNIX_EPOCH + Duration::from_micros(micros);
        let time = lines.back().map_or(now, |last| now.max(last.time + Duration::from_micros(1)));
        *bytes += text.len() + LINE_OVERHEAD_BYTES;
        lines.push_back(LogLine { time, text });
        while *bytes > LOG_BYTES_MAX
            && let Some(oldest) = lines.pop_front()
        {
            *bytes -= oldest.text.len() + LINE_OVERHEAD_BYTES;
        }
    }

    /// Adds a line of the host's own.
    pub fn note(&self, text: impl std::fmt::Display) {
        self.push(format!("SILT:  {text}"));
    }

    pub fn read(&self, LogWindow { after, limit }: LogWindow) -> Vec<LogLine> {
        let lines = &self.0.lock().lines;
        let first = match after {
            Some(after) => lines.partition_point(|line| line.time <= after),
            None => lines.len().saturating_sub(limit),
        };
        lines.range(first..).take(limit).cloned().collect()
    }
}

/// The logs of one host.
#[derive(Default)]
pub struct ServerLogs(Mutex<Logs>);

#[derive(Default)]
struct Logs {
    running: HashMap<ComputeId, Labelled>,
    /// Oldest first, each with its size when it ended.
    ended: VecDeque<(Instant, usize, Labelled)>,
    ended_bytes: usize,
}

struct Labelled {
    tenant: TenantId,
    label: String,
    owner: LogOwner,
    log: Arc<ServerLog>,
}

impl ServerLogs {
    pub fn open(&self, spec: &ComputeSpec) -> Arc<ServerLog> {
        let log = Arc::<ServerLog>::default();
        let (tenant, label, owner) =
            (spec.lineage.tenant, spec.label.clone(), spec.branch.log_owner);
        self.0.lock().running.insert(spec.id, Labelled { tenant, label, owner, log: log.clone() });
        log
    }

    pub fn close(&self, compute: ComputeId) {
        let mut logs = self.0.lock();
        if let Some(ended) = logs.running.remove(&compute) {
            let bytes = ended.log.0.lock().bytes;
            logs.ended_bytes += bytes;
            logs.ended.push_back((Instant::now(), bytes, ended));
        }
        logs.expire();
    }

    /// Each branch's lines, of the branches that have had this label.
    pub fn read(
        &self,
        tenant: TenantId,
        label: &str,
        window: LogWindow,
    ) -> Vec<(LogOwner, Vec<LogLine>)> {
        let mut logs = self.0.lock();
        logs.expire();
        let all = logs.ended.iter().map(|(_, _, it)| it).chain(logs.running.values());
        let mut found: Vec<(LogOwner, Vec<LogLine>)> = Vec::new();
        for it in all.filter(|it| it.tenant == tenant && it.label == label) {
            match found.iter_mut().find(|(owner, _)| *owner == it.owner) {
                Some((_, lines)) => {
                    lines.extend(it.log.read(window));
                    window.trim(lines, |line| line.time);
                }
                None => found.push((it.owner, it.log.read(window))),
            }
            // A name that is used again and again must not make a reply of any length.
            const BRANCHES_MAX: usize = 4;
            found.drain(..found.len().saturating_sub(BRANCHES_MAX));
        }
        found
    }
}

impl Logs {
    fn expire(&mut self) {
        while let Some((ended_at, bytes, _)) = self.ended.front()
            && (self.ended_bytes > ENDED_BYTES_MAX || ended_at.elapsed() > ENDED_KEPT_FOR)
        {
            self.ended_bytes -= bytes;
            self.ended.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_keeps_its_end_and_a_reader_misses_no_line_that_is_kept() {
        let log = ServerLog::default();
        (0..100_000).for_each(|number| log.push(number.to_string()));
        assert!(log.0.lock().bytes <= LOG_BYTES_MAX);
        let (mut after, mut seen) = (Some(SystemTime::UNIX_EPOCH), Vec::new());
        while let lines @ [.., last] = &log.read(LogWindow { after, limit: 100 })[..] {
            seen.extend(lines.iter().map(|line| line.text.parse::<u32>().unwrap()));
            after = Some(last.time);
        }
        assert!(seen.len() > 1000 && seen.iter().copied().eq(seen[0]..100_000));
    }
}
