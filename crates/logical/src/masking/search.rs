//! Has the source say which values of some columns occur in a text, without sending any of them.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use silt_base::Result;

use super::{Decision, Masking};
use crate::catalog::{Kind, Relation};
use crate::snapshot::Snapshot;

/// Shorter values occur in any text.
const LETTERS_MIN: usize = 4;
/// A second, longer test of a value's beginning spares most prose the search itself.
const LONG_START: usize = 10;
const BYTES_MAX: usize = 1000;
const BETWEEN_PARTS: &str = r#"[]["{},()] ?|: "#;
const TABLES_PER_QUERY: usize = 100;

pub struct Occurrence<'a> {
    /// With ASCII's letters made small.
    pub value: String,
    pub table: &'a Relation,
    pub column: &'a Decision,
    pub rows: u64,
}

/// Whether no word of ASCII's letters and digits goes on across `at`. An escape such as `\n` is no word.
pub fn is_edge(text: &str, at: usize) -> bool {
    let is_of_word = |at: usize| text.as_bytes().get(at).is_some_and(u8::is_ascii_alphanumeric);
    let ends_escape = matches!(
        text.as_bytes().get(..at),
        Some([.., b'\\', b'b' | b'f' | b'n' | b'r' | b't'] | [.., b'\\', b'u', b'0', b'0', _, _])
    );
    ends_escape || !(is_of_word(at) && is_of_word(at.wrapping_sub(1)))
}

impl Masking {
    /// Ignores the case of ASCII's letters, and reads each table that has a wanted column once.
    pub(super) async fn search<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        text: &str,
        is_wanted: fn(&Decision) -> bool,
    ) -> Result<Vec<Occurrence<'a>>> {
        let tables = snapshot.relations.iter().filter(|it| it.kind == Kind::Table);
        let tables = Vec::from_iter(tables.filter_map(|table| {
            let columns = self.tables.get(&table.root)?.values();
            let columns = Vec::from_iter(
                columns.filter(|it| (it.form.is_some() || it.has_kept_parts) && is_wanted(it)),
            );
            (!columns.is_empty()).then_some((table, columns))
        }));
        let haystack = &Haystack::new(text, snapshot.database.encoding == "SQL_ASCII");
        let sessions = self.sessions.get();
        let shares = tables.chunks(tables.len().div_ceil(sessions).clamp(1, TABLES_PER_QUERY));
        let searches = Vec::from_iter(shares.map(|share| haystack.search(snapshot, share)));
        stream::iter(searches).buffered(sessions).try_concat().await
    }
}

struct Haystack {
    text: String,
    /// Where each of what the source counts as a character begins, and then the end.
    offsets: Vec<usize>,
    /// A quick condition, which every `value` meets that stands between two edges of the text.
    sieve: String,
}

impl Haystack {
    fn new(text: &str, counts_bytes: bool) -> Self {
        let text = text.to_ascii_lowercase();
        let letters = Vec::from_iter((0..=text.len()).filter(|at| text.is_char_boundary(*at)));
        let test = |side: &str, length: usize| {
            let edge = if side == "left" { 0 } else { length };
            let parts = letters.windows(length + 1).filter(|it| is_edge(&text, it[edge]));
            let parts = BTreeSet::from_iter(parts.map(|it| &text[it[0]..it[length]]));
            let quote = |it: &str| format!("\"{}\"", it.replace('\\', r"\\").replace('"', "\\\""));
            let array = format!("{{{}}}", Vec::from_iter(parts.into_iter().map(quote)).join(","));
            format!("lower({side}(value, {length})) = ANY ({}::text[])", escape_literal(&array))
        };
        let mut sieve = format!(
            "{} AND {} AND (length(value) < {LONG_START} OR {})",
            test("left", LETTERS_MIN),
            test("right", LETTERS_MIN),
            test("left", LONG_START)
        );
        if counts_bytes && !text.is_ascii() {
            sieve += " OR value ~ '[^[:ascii:]]'";
        }
        let offsets = if counts_bytes { (0..=text.len()).collect() } else { letters };
        Self { text, offsets, sieve }
    }

    async fn search<'a>(
        &self,
        snapshot: &Snapshot,
        tables: &[(&'a Relation, Vec<&'a Decision>)],
    ) -> Result<Vec<Occurrence<'a>>> {
        #[derive(Deserialize)]
        struct Found {
            place: usize,
            start: usize,
            length: usize,
            count: u64,
        }
        let (mut places, mut scans) = (Vec::new(), Vec::new());
        for (table, columns) in tables {
            let values = columns.iter().map(|column| {
                places.push((*table, *column));
                let mut value = format!("row.{}::text COLLATE \"C\"", column.quoted);
                if column.has_kept_parts {
                    value = format!("regexp_split_to_table({value}, '{BETWEEN_PARTS}')");
                }
                format!("SELECT {}, {value}", places.len() - 1)
            });
            let values = Vec::from_iter(values).join(" UNION ALL ");
            let selection = Vec::from_iter(columns.iter().map(|it| &*it.quoted)).join(", ");
            let rows = table.select(&selection, "true");
            scans.push(format!("SELECT it.* FROM ({rows}) row, LATERAL ({values}) it"));
        }
        let query = format!(
            "SELECT * FROM (
                SELECT place, strpos({}, lower(value)) - 1 AS start, min(length(value)) AS length, count(*)
                FROM ({} OFFSET 0) it(place, value)
                WHERE CASE WHEN octet_length(value) <= {BYTES_MAX} THEN {} END
                GROUP BY place, lower(value) OFFSET 0) it
            WHERE start >= 0",
            escape_literal(&self.text),
            scans.join(" UNION ALL "),
            self.sieve
        );
        let mut reader = snapshot.another_session().await?;
        reader.begin().await?;
        let names = Vec::from_iter(tables.iter().map(|(table, _)| &*table.name));
        reader.run(&snapshot.begin_reading(&names.join(", ONLY "))).await?;
        let found: Vec<Found> = reader.rows(&query).await?;
        reader.end().await?;
        let occurrence = |Found { place, start, length, count }| {
            let (table, column) = *places.get(place)?;
            let bytes = *self.offsets.get(start)?..*self.offsets.get(start.checked_add(length)?)?;
            Some(Occurrence { value: self.text.get(bytes)?.into(), table, column, rows: count })
        };
        Ok(found.into_iter().filter(|it| it.length >= LETTERS_MIN).filter_map(occurrence).collect())
    }
}
