//! Where runs waited, as their computes tell it.

use serde_json::json;
use silt_base::timing::Timing;
use silt_forwarder::Waits;

use super::Options;
use super::plan::Coldness;
use super::summary::{ALLOWANCE, Judged};
use crate::harness::{Report, Samples, milliseconds, progress};

const DEPENDENT_READS_GOAL: f64 = 75.0;
/// Of the runs in the headline, and of first runs of tenants that are only in object storage.
const DESCRIBED: [usize; 2] = [20, 5];

pub fn report(report: &mut Report, options: &Options, judged: &[Judged]) {
    let of = |is_wanted: &dyn Fn(&Judged) -> bool, measure: &dyn Fn(&Judged, Timing) -> f64| {
        let wanted = judged.iter().filter(|run| is_wanted(run));
        Samples::from_iter(wanted.filter_map(|run| Some(measure(run, run.timing()?))))
    };
    let of_all = |measure: &dyn Fn(Timing) -> f64| of(&|_| true, &|_, timing| measure(timing));
    report.distribution("waited_ms", "start", of_all(&|timing| milliseconds(timing.start())));
    for (kind, (name, _)) in Timing::default().waits().into_iter().enumerate() {
        let waited = |timing: Timing| timing.waits()[kind].1;
        report.distribution("waited_ms", name, of_all(&|it| milliseconds(waited(it).time())));
        report.distribution("waited_times", name, of_all(&|it| waited(it).count as f64));
    }

    report_forwarders(report, judged);

    let misses = |_: &Judged, timing: Timing| timing.misses.count as f64;
    let object_requests = |_: &Judged, Timing { opening, misses, .. }| {
        (opening.object_requests + misses.object_requests) as f64
    };
    for (name, is_wanted) in Judged::classes(options) {
        report.distribution("dependent_reads", name, of(&is_wanted, &misses));
        report.distribution("object_reads_waited", name, of(&is_wanted, &object_requests));
    }

    let largest = options.shape().largest();
    let is_active =
        |run: &Judged| matches!(run.planned.coldness, Coldness::Busy | Coldness::LaterRun);
    let rounds = |run: &Judged, timing: Timing| {
        timing.quorum_rounds.count as f64 / run.planned.script.requests() as f64
    };
    for (name, samples, goal) in [
        (
            "largest_tenant_dependent_reads_p99",
            of(&|run| run.planned.tenant == largest, &misses),
            DEPENDENT_READS_GOAL,
        ),
        ("active_tenant_object_reads_waited_p99", of(&is_active, &object_requests), 0.0),
        ("quorum_rounds_per_request_p99", of(&|run| run.is_new_fork(), &rounds), 1.0),
    ] {
        if samples.count() > 0 {
            report.goal(name, samples.p99(), goal);
        }
    }
}

fn report_forwarders(report: &mut Report, judged: &[Judged]) {
    let all = judged.iter().filter_map(|run| run.finished.as_ref()?.forwarder.as_ref());
    let all = Vec::from_iter(all);
    if all.is_empty() {
        return;
    }
    let (rounds, fallbacks): (Vec<_>, Vec<_>) =
        all.iter().map(|it| (it.term_ports, it.fallbacks)).unzip();
    for (name, waits) in [("forwarder's rounds", rounds), ("fallbacks", fallbacks)] {
        let of = |measure: fn(&Waits) -> f64| waits.iter().map(measure).collect();
        report.distribution("waited_ms", name, of(|it| it.micros as f64 / 1e3));
        report.distribution("waited_times", name, of(|it| it.count as f64));
    }
    let slow = Vec::from_iter(all.iter().filter_map(|it| it.slow_because.as_ref()));
    if let Some(why) = slow.last() {
        progress(format_args!(
            "in {} runs, statements took a second round trip: {why}",
            slow.len()
        ));
    }
}

/// The goal is about these few, and percentiles do not say what they have in common.
pub fn describe_slowest(report: &mut Report, judged: &[Judged]) {
    let mut slowest = Vec::from_iter(judged);
    slowest.sort_by(|one, other| other.excess_ms().total_cmp(&one.excess_ms()));
    let (headline, cold): (Vec<_>, Vec<_>) = slowest.into_iter().partition(|it| it.is_headline());
    let chosen = headline.into_iter().take(DESCRIBED[0]).chain(cold.into_iter().take(DESCRIBED[1]));
    report.detail("slowest_runs", chosen.filter_map(describe).collect());
}

/// Prints it for people, and returns it for scripts.
fn describe(run: &Judged) -> Option<serde_json::Value> {
    let (finished, planned) = (run.finished.as_ref()?, run.planned);
    let outcome = &finished.outcome;
    let [fork, connect, migrate, tests] =
        [finished.fork_time, finished.connect_time, outcome.migration_time, outcome.tests_time]
            .map(milliseconds);
    let (excess, stock, due) = (run.excess_ms(), run.stock_ms(), planned.due.as_secs_f64());
    let class = [planned.coldness.name(), planned.kind.name(), planned.class.name(), run.size()];
    progress(format_args!(
        "run {} at {due:.1} s, of tenant {} ({}): excess {excess:.0} ms = fork {fork:.0} + \
         connect {connect:.0} + migrate {migrate:.0} + tests {tests:.0} - {ALLOWANCE} × {stock:.0}",
        planned.number,
        planned.tenant,
        class.join(", "),
    ));
    let host = finished.compute.as_ref().map(|compute| compute.host);
    if let Some((host, timing)) = host.zip(run.timing()) {
        progress(format_args!("    on {host}: {timing}"));
    }
    Some(json!({
        "run": planned.number, "due_seconds": due, "tenant": planned.tenant, "class": class,
        "excess_ms": excess, "stock_ms": stock, "fork_ms": fork, "connect_ms": connect,
        "migrate_ms": migrate, "tests_ms": tests, "host": host, "timing": run.timing(),
        "forwarder": finished.forwarder,
    }))
}
