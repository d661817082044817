//! What a benchmark found, as tables for people and as JSON for scripts.

use std::fmt;

use serde_json::{Map, Value, json};

use super::Samples;

const PROBLEMS_SHOWN_MAX: usize = 20;

/// The result of one benchmark.
#[derive(Debug, Default)]
pub struct Report {
    benchmark: &'static str,
    tables: Vec<Table>,
    figures: Vec<Figure>,
    problems: Vec<String>,
    details: Map<String, Value>,
}

/// Distributions that share a unit, one to a row.
#[derive(Debug)]
struct Table {
    name: &'static str,
    rows: Vec<(String, Samples)>,
}

#[derive(Debug)]
struct Figure {
    name: String,
    value: f64,
    goal: Option<Goal>,
}

#[derive(Clone, Copy, Debug)]
enum Goal {
    AtMost(f64),
    AtLeast(f64),
}

impl Figure {
    fn is_met(&self) -> Option<bool> {
        self.goal.map(|goal| match goal {
            Goal::AtMost(limit) => self.value <= limit,
            Goal::AtLeast(limit) => self.value >= limit,
        })
    }
}

impl Report {
    pub fn new(benchmark: &'static str) -> Self {
        Self { benchmark, ..Self::default() }
    }

    /// Adds a row of percentiles to the table called `table`. Names end in their unit, as in
    /// `wait_ms`. A row without samples is left out.
    pub fn distribution(&mut self, table: &'static str, row: impl Into<String>, samples: Samples) {
        if samples.count() == 0 {
            return;
        }
        let row = (row.into(), samples);
        match self.tables.iter_mut().find(|existing| existing.name == table) {
            Some(existing) => existing.rows.push(row),
            None => self.tables.push(Table { name: table, rows: vec![row] }),
        }
    }

    pub fn figure(&mut self, name: impl Into<String>, value: f64) {
        self.figures.push(Figure { name: name.into(), value, goal: None });
    }

    /// Adds a figure that should not exceed `at_most`. A miss is reported, and is no failure.
    pub fn goal(&mut self, name: impl Into<String>, value: f64, at_most: f64) {
        self.figures.push(Figure { name: name.into(), value, goal: Some(Goal::AtMost(at_most)) });
    }

    /// The same for a figure that should reach `at_least`.
    pub fn goal_at_least(&mut self, name: impl Into<String>, value: f64, at_least: f64) {
        self.figures.push(Figure { name: name.into(), value, goal: Some(Goal::AtLeast(at_least)) });
    }

    /// Adds one figure for each round, in order, and returns their median.
    pub fn rounds(&mut self, name: &str, values: &[f64]) -> f64 {
        for (round, value) in (1..).zip(values) {
            self.figure(format!("{name}_round_{round}"), *value);
        }
        values.iter().copied().collect::<Samples>().median()
    }

    /// Adds something that only the JSON has.
    pub fn detail(&mut self, name: &str, value: Value) {
        self.details.insert(name.to_owned(), value);
    }

    /// Records a wrong answer, a failed operation or a load that was not kept up, which fails the
    /// benchmark.
    pub fn problem(&mut self, description: impl fmt::Display) {
        self.problems.push(description.to_string());
    }

    /// One row of a table, for a benchmark that runs another. Empty if there is no such row.
    pub fn samples(&self, table: &str, row: &str) -> Samples {
        let mut rows = self.tables.iter().filter(|it| it.name == table).flat_map(|it| &it.rows);
        rows.find(|(name, _)| name == row).map(|(_, samples)| samples.clone()).unwrap_or_default()
    }

    pub fn problems(&self) -> &[String] {
        &self.problems
    }

    pub fn to_json(&self) -> Value {
        let tables = self.tables.iter().map(|table| {
            let rows = table.rows.iter().map(|(name, samples)| (name.clone(), summary(samples)));
            (table.name.to_owned(), Value::Object(rows.collect()))
        });
        let figures = self.figures.iter().map(|figure| (figure.name.clone(), number(figure.value)));
        let goals = self.figures.iter().filter_map(|figure| {
            let goal = match figure.goal? {
                Goal::AtMost(limit) => json!({ "at_most": limit, "met": figure.is_met()? }),
                Goal::AtLeast(limit) => json!({ "at_least": limit, "met": figure.is_met()? }),
            };
            Some((figure.name.clone(), goal))
        });
        json!({
            "benchmark": self.benchmark,
            "distributions": tables.collect::<Map<_, _>>(),
            "figures": figures.collect::<Map<_, _>>(),
            "goals": goals.collect::<Map<_, _>>(),
            "problems": self.problems,
            "details": self.details,
        })
    }
}

const COLUMNS: [(&str, f64); 4] = [("p50", 50.0), ("p90", 90.0), ("p99", 99.0), ("max", 100.0)];

fn summary(samples: &Samples) -> Value {
    let mut fields = Map::from_iter([("count".to_owned(), json!(samples.count()))]);
    for (name, percent) in COLUMNS {
        fields.insert(name.to_owned(), number(samples.percentile(percent)));
    }
    Value::Object(fields)
}

/// JSON has no infinity, and `null` would hide a failure.
fn number(value: f64) -> Value {
    if value.is_infinite() { json!("infinite") } else { json!(value) }
}

fn rounded(value: f64) -> String {
    let decimals = match value.abs() {
        size if size >= 100.0 || size.fract() == 0.0 => 0,
        size if size >= 10.0 => 1,
        size if size >= 0.1 => 2,
        _ => 3,
    };
    format!("{value:.decimals$}")
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:<40}{:>9}", self.name, "count")?;
        COLUMNS.iter().try_for_each(|(name, _)| write!(out, "{name:>10}"))?;
        for (name, samples) in &self.rows {
            write!(out, "\n  {name:<38}{:>9}", samples.count())?;
            for (_, percent) in COLUMNS {
                write!(out, "{:>10}", rounded(samples.percentile(percent)))?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:<46}{:>13}", self.name, rounded(self.value))?;
        let (sign, limit) = match self.goal {
            Some(Goal::AtMost(limit)) => ('≤', limit),
            Some(Goal::AtLeast(limit)) => ('≥', limit),
            None => return Ok(()),
        };
        let verdict = if self.is_met() == Some(true) { "met" } else { "MISSED" };
        write!(out, "   goal {sign} {}: {verdict}", rounded(limit))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tables.iter().try_for_each(|table| writeln!(out, "{table}\n"))?;
        self.figures.iter().try_for_each(|figure| writeln!(out, "{figure}"))?;
        if self.problems.is_empty() {
            return write!(out, "\nEvery answer was right.");
        }
        write!(out, "\n{} problems:", self.problems.len())?;
        let mut shown = self.problems.iter().take(PROBLEMS_SHOWN_MAX);
        shown.try_for_each(|problem| write!(out, "\n  {problem}"))
    }
}
