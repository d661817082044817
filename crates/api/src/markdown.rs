//! A [`Report`] as Markdown for a review comment.
//!
//! A tenant's text appears only in code spans and code blocks that it cannot close, with control
//! characters escaped. So it makes no link, image or mention, and is safe in a terminal too.

use std::fmt::{self, Display, Formatter};

use crate::{Report, ReportedTable};

/// With these, the whole stays below the 65,536 characters that GitHub allows a comment.
const DIFF_BYTES_MAX: usize = 24_000;
const TABLE_BYTES_MAX: usize = 10_000;
const STATEMENT_LETTERS_MAX: usize = 300;

impl Report {
    pub fn to_markdown(&self) -> String {
        Markdown(self).to_string()
    }
}

impl Display for ReportedTable {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let parts = [Some(&self.database), self.schema.as_ref(), Some(&self.name)];
        out.write_str(&printable(
            &Vec::from_iter(parts.into_iter().flatten().map(String::as_str)).join("."),
        ))
    }
}

struct Markdown<'a>(&'a Report);

impl Display for Markdown<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Report { tenant, branch, forked_at, lsn, wal_bytes, .. } = self.0;
        writeln!(out, "## What was done to {}\n", code(&format!("{tenant}/{branch}")))?;
        writeln!(out, "It wrote {wal_bytes} bytes of WAL, from {forked_at} to {lsn}.")?;
        self.0.notes.iter().try_for_each(|note| writeln!(out, "\n> **Note:** {note}"))?;
        self.schema(out)?;
        self.rows(out)?;
        self.locks(out)?;
        self.statements(out)
    }
}

impl Markdown<'_> {
    fn schema(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n### Schema\n")?;
        if self.0.schema_diff.is_empty() {
            return writeln!(out, "The schema is the same.");
        }
        let lines = self.0.schema_diff.lines().map(|line| printable(&line.replace('\t', "    ")));
        let (text, left_out) = as_many_as_fit(lines, DIFF_BYTES_MAX);
        let fence = fence_for(&text, 3);
        writeln!(out, "{fence}diff\n{text}{fence}")?;
        rest(out, left_out, "lines")
    }

    fn rows(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n### Rows\n")?;
        let mut tables = Vec::from_iter(&self.0.tables);
        tables.sort_by_key(|it| it.rewrites == 0);
        let rows = tables.into_iter().map(|it| {
            let events = [("rewritten", it.rewrites), ("truncated", it.truncations)];
            let events = events.into_iter().filter_map(|(what, count)| match count {
                0 => None,
                1 => Some(what.to_owned()),
                _ => Some(format!("{what} {count} times")),
            });
            let events = Vec::from_iter(events.chain(it.table.dropped.then(|| "dropped".into())));
            let (name, events) = (code(&it.table.to_string()), events.join(", "));
            format!("| {name} | {} | {} | {} | {events} |", it.inserted, it.updated, it.deleted)
        });
        let head =
            "| Table | Inserted | Updated | Deleted | The table was |\n|---|--:|--:|--:|---|";
        table(out, head, rows, "No committed transaction changed a row.")
    }

    fn locks(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n### Exclusive locks\n")?;
        let rows = self.0.locks.iter().map(|it| {
            let time = |milliseconds| match it.untimed {
                0 => duration(milliseconds),
                untimed if untimed == it.count => "unknown".into(),
                _ => format!("at least {}", duration(milliseconds)),
            };
            let (longest, total) = (time(it.longest_milliseconds), time(it.total_milliseconds));
            format!("| {} | {longest} | {total} | {} |", code(&it.table.to_string()), it.count)
        });
        let head = "| Table | Longest | In all | Transactions |\n|---|--:|--:|--:|";
        table(out, head, rows, "No existing table was locked in `ACCESS EXCLUSIVE` mode.")
    }

    fn statements(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n### Slowest statements (a sample)\n")?;
        let rows = self.0.slowest_statements.iter().map(|it| {
            let text = Vec::from_iter(it.text.split_whitespace()).join(" ");
            let text = match text.char_indices().nth(STATEMENT_LETTERS_MAX) {
                Some((end, _)) => format!("{} ...", &text[..end]),
                None => text,
            };
            let [total, longest] = [it.total_milliseconds, it.longest_milliseconds].map(duration);
            format!("| {total} | {longest} | {} | {} |", it.calls, code(&text))
        });
        let head = "| In all | Longest | Calls | Statement |\n|--:|--:|--:|---|";
        table(out, head, rows, "Postgres remembers none.")
    }
}

fn table(
    out: &mut Formatter<'_>,
    head: &str,
    rows: impl Iterator<Item = String>,
    if_empty: &str,
) -> fmt::Result {
    match as_many_as_fit(rows, TABLE_BYTES_MAX) {
        (text, 0) if text.is_empty() => writeln!(out, "{if_empty}"),
        (text, left_out) => {
            write!(out, "{head}\n{text}").and_then(|()| rest(out, left_out, "rows"))
        }
    }
}

/// The first lines, and how many are left out.
fn as_many_as_fit(lines: impl Iterator<Item = String>, bytes_max: usize) -> (String, usize) {
    let (mut text, mut left_out) = (String::new(), 0);
    for line in lines {
        if left_out == 0 && text.len() + line.len() < bytes_max {
            text.extend([&line, "\n"]);
        } else {
            left_out += 1;
        }
    }
    (text, left_out)
}

fn rest(out: &mut Formatter<'_>, left_out: usize, things: &str) -> fmt::Result {
    match left_out {
        0 => Ok(()),
        _ => writeln!(out, "\nThe report's JSON form has {left_out} more {things}."),
    }
}

fn duration(milliseconds: f64) -> String {
    match milliseconds < 1000.0 {
        true => format!("{milliseconds:.1} ms"),
        false => format!("{:.2} s", milliseconds / 1000.0),
    }
}

/// Escapes control characters, and those that reorder or break lines.
fn printable(text: &str) -> String {
    let is_unsafe = |letter: char| {
        letter.is_control() || matches!(letter, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    let spell = |it: char| if is_unsafe(it) { it.escape_default().to_string() } else { it.into() };
    text.chars().map(spell).collect()
}

/// More backticks than `text` has in a row.
fn fence_for(text: &str, least: usize) -> String {
    let longest = text.split(|it| it != '`').map(str::len).max().unwrap_or(0);
    "`".repeat(least.max(longest + 1))
}

/// A code span that may stand in a table's cell.
fn code(text: &str) -> String {
    // Renderers disagree on whether a backslash can escape the one that escapes a bar.
    let text = printable(text).replace(r"\|", r"\ |").replace('|', r"\|");
    let (fence, gap) = (fence_for(&text, 1), if text.contains('`') { " " } else { "" });
    format!("{fence}{gap}{text}{gap}{fence}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenants_text_cannot_leave_its_code_span_or_its_cell() {
        assert_eq!(code("orders"), "`orders`");
        assert_eq!(code("`a`` | @b\n\u{1b}[2J\u{202e}"), r"``` `a`` \| @b\n\u{1b}[2J\u{202e} ```");
        assert_eq!(code(r"a\|b"), r"`a\ \|b`");
        assert_eq!(fence_for("+ ````\n", 3), "`````");
    }
}
