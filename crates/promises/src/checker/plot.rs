//! Draws the latency of commits over time, above a row of bars for each kind of fault.

use std::collections::{BTreeMap, BTreeSet};

use super::writers::acknowledged;
use crate::record::*;

const MARGIN: u64 = 130;
const COLUMNS: u64 = 1200;
/// The scale is logarithmic, from 100 µs up.
const DECADES: [&str; 6] = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"];
const LEAST_MICROS: f64 = 100.0;
const DECADE_HEIGHT: f64 = 50.0;
const CHART_HEIGHT: f64 = DECADE_HEIGHT * DECADES.len() as f64;
const ROW_HEIGHT: f64 = 16.0;

pub fn draw(events: &[Event], faults: &[Fault]) -> String {
    let start = events.first().map_or(0, |event| event.span.start);
    let length = events.last().map_or(0, |event| event.span.end - start).max(1);
    let x = |time: Time| MARGIN + time.saturating_sub(start) * COLUMNS / length;
    let kinds: BTreeSet<_> = faults.iter().map(|fault| fault.kind).collect();
    let title = format!(
        "Commits over {} s: the median in blue, the slowest in red, and a gap where there was none",
        length / 1_000_000
    );
    let mut shapes = vec![format!("<text x='{MARGIN}' y='14'>{title}</text>")];
    shapes.extend(latencies(events, x));
    for (row, kind) in kinds.iter().enumerate() {
        let y = CHART_HEIGHT + ROW_HEIGHT * (row + 1) as f64;
        shapes.push(format!("<text x='4' y='{}'>{kind:?}</text>", y + 10.0));
        for Fault { span, nodes, .. } in faults.iter().filter(|fault| fault.kind == *kind) {
            let (left, width) = (x(span.start), (x(span.end) - x(span.start)).max(1));
            shapes.push(format!(
                "<rect x='{left}' y='{y}' width='{width}' height='12'><title>{}</title></rect>",
                nodes.join(" ")
            ));
        }
    }
    let (width, height) = (MARGIN + COLUMNS, CHART_HEIGHT + ROW_HEIGHT * (kinds.len() + 2) as f64);
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{height}' fill='#555' \
         style='font: 12px sans-serif; background: white'>\n{}\n</svg>\n",
        shapes.join("\n")
    )
}

fn latencies(events: &[Event], x: impl Fn(Time) -> u64) -> Vec<String> {
    let y = |micros: Time| {
        (CHART_HEIGHT - DECADE_HEIGHT * (micros as f64 / LEAST_MICROS).max(1.0).log10()).round()
    };
    let mut shapes = Vec::new();
    for (decade, label) in DECADES.iter().enumerate() {
        let y = CHART_HEIGHT - DECADE_HEIGHT * decade as f64;
        shapes.push(format!("<path d='M{MARGIN} {y}h{COLUMNS}' stroke='#ddd'/>"));
        shapes.push(format!("<text x='4' y='{y}'>{label}</text>"));
    }
    let mut columns: BTreeMap<u64, Vec<Time>> = BTreeMap::new();
    for span in acknowledged(events).map(|it| it.span) {
        columns.entry(x(span.start)).or_default().push(span.end - span.start);
    }
    let (mut medians, mut slowest) = (String::new(), String::new());
    for (column, mut waits) in columns {
        waits.sort_unstable();
        medians += &format!("M{column} {}h1", y(waits[waits.len() / 2]));
        slowest += &format!("M{column} {}h1", y(waits[waits.len() - 1]));
    }
    for (path, colour) in [(slowest, "#c33"), (medians, "#26b")] {
        shapes.push(format!("<path d='{path}' stroke='{colour}' stroke-width='3'/>"));
    }
    shapes
}
