//! Masks the values that the schema quotes, as in a comment, a default or a function.
//!
//! A hashed column's value gets the same hash, so the definition still finds its rows. But `month`
//! may be both a row's value and an argument of `date_trunc`. So only what can be no word of the
//! schema's own is replaced, and the rest is named.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use serde::Deserialize;
use silt_base::{Context, Result};

use super::hash::{Form, MaskingKey};
use super::search::{Occurrence, is_edge};
use super::{Masking, Treatment};
use crate::plan::Omission;
use crate::snapshot::Snapshot;

/// Rows and statements refer to these, so they cannot change.
const NAMES: &str = "SELECT string_agg(name, ' | ') AS names FROM (
    SELECT attname FROM pg_attribute UNION SELECT relname FROM pg_class
    UNION SELECT nspname FROM pg_namespace UNION SELECT rolname FROM pg_roles
    UNION SELECT proname FROM pg_proc UNION SELECT typname FROM pg_type
    UNION SELECT conname FROM pg_constraint UNION SELECT polname FROM pg_policy
    UNION SELECT tgname FROM pg_trigger UNION SELECT enumlabel FROM pg_enum) it(name)";
/// How many digits set a value apart, if it has other signs too, and if it has none.
const DIGITS_IN_TEXT: usize = 7;
const DIGITS_ALONE: usize = 9;
const CODE_LENGTH: usize = 12;
const RUN_LENGTH: usize = 9;
const WORDS_OF_SQL: &str = "second minute hour day week month year time by end from if into join \
    not null raise return select table then union when where";

/// A masked value that occurs in the schema.
struct Quote {
    column: String,
    form: Form,
    key: MaskingKey,
    /// Some column has it in only one row.
    is_rare: bool,
    is_in_name: bool,
}

/// By their spelling in small letters, the longest first.
pub struct Quotes(BTreeMap<(Reverse<usize>, String), Quote>);

/// What a text is, as far as that decides which values may change in it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Comment,
    /// Hashes would be out of order.
    Bounds,
    Code,
}

impl Masking {
    pub(crate) async fn quotes(&self, snapshot: &Snapshot, schema: &str) -> Result<Quotes> {
        #[derive(Deserialize)]
        struct Names {
            names: String,
        }
        let names = snapshot.session.row::<Names>(NAMES).await?.names.to_ascii_lowercase();
        let escaped = schema.lines().filter(|it| it.contains("''") || it.contains(r"\\"));
        let unescaped =
            escaped.map(|it| it.replace("''", "'").replace("''", "'").replace(r"\\", r"\"));
        let text = unescaped.fold(schema.to_owned(), |text, line| text + "\n" + &line);
        let found = self.search(snapshot, &text, |it| it.treatment != Treatment::Keep).await;
        let mut found = found.context("searching the schema for masked values")?;
        found.retain(|it| it.value.parse::<f64>().is_err() || has_telling_digits(&it.value));
        for decision in self.tables.values().flat_map(|it| it.values()) {
            if let Treatment::Value(given) = &decision.treatment {
                found.retain(|it| !it.value.eq_ignore_ascii_case(given));
            }
        }
        if !found.is_empty() {
            // What a rule keeps is no secret, and definitions must go on finding it.
            let values = Vec::from_iter(found.iter().map(|it| &*it.value)).join("\n");
            let kept = self.search(snapshot, &values, |it| it.treatment == Treatment::Keep).await?;
            let kept = BTreeSet::from_iter(kept.into_iter().map(|it| it.value));
            found.retain(|it| !kept.contains(&it.value));
        }
        let is_hashed = |it: &Occurrence| matches!(it.column.treatment, Treatment::Hash(_));
        found.sort_by_key(|it| (!is_hashed(it), &it.table.name, &it.column.quoted));
        let mut quotes = BTreeMap::new();
        for it @ Occurrence { value, table, column, rows } in &found {
            let once = value.replace('\'', "''");
            for spelling in
                [value.clone(), once.replace('\'', "''"), once.replace('\\', r"\\"), once]
            {
                let quote = quotes.entry((Reverse(spelling.len()), spelling)).or_insert(Quote {
                    column: format!("{}.{}", table.root_name, column.quoted),
                    form: column.form.unwrap_or(Form::Text),
                    // Nobody may be able to reverse what is hidden.
                    key: if is_hashed(it) { &self.key } else { &self.forgotten_key }.clone(),
                    is_rare: false,
                    is_in_name: names.contains(value),
                });
                quote.is_rare |= *rows == 1;
            }
        }
        Ok(Quotes(quotes))
    }
}

impl Quotes {
    /// Masks the definition of `what`, and returns what it has changed or had to leave.
    pub fn mask(&self, what: &str, text: &mut String) -> BTreeSet<Omission> {
        let (place, first) = match text.find(" IS '").or_else(|| text.find(" IS E'")) {
            Some(at) if text.starts_with("COMMENT ON ") => (Place::Comment, at + " IS '".len()),
            _ if what.starts_with("table attach ") && text.contains(" FOR VALUES FROM (") => {
                (Place::Bounds, 0)
            }
            _ => (Place::Code, 0),
        };
        let (small, mut notes) = (text.to_ascii_lowercase(), BTreeSet::new());
        // By where each begins: its end, and its replacement.
        let mut changes = BTreeMap::<usize, (usize, String)>::new();
        for ((_, spelling), quote) in &self.0 {
            for (start, _) in small.match_indices(spelling) {
                let end = start + spelling.len();
                let is_done = changes.range(..end).next_back().is_some_and(|it| it.1.0 > start);
                if is_done || start < first || !is_edge(text, start) || !is_edge(text, end) {
                    continue;
                }
                let (before, value, after) = (&text[..start], &text[start..end], &text[end..]);
                let note = |subject, why| {
                    Omission::new(&format!("{subject} of {} in {what}", quote.column), why)
                };
                if let Some(hash) = quote.replacement(value, after, place) {
                    changes.insert(start, (end, hash));
                    // The match may be a coincidence, so only the user may let code change.
                    let is_essential = place != Place::Comment;
                    notes.insert(Omission {
                        is_essential,
                        ..note("a value", "its hash takes its place")
                    });
                } else if place == Place::Comment
                    || quote.stands_out(value)
                    || before.ends_with('\'') && after.starts_with('\'')
                {
                    notes.insert(note("the masking of a value", "the schema may need it as it is"));
                }
            }
        }
        for (start, (end, hash)) in changes.into_iter().rev() {
            text.replace_range(start..end, &hash);
        }
        notes
    }
}

impl Quote {
    fn replacement(&self, value: &str, after: &str, place: Place) -> Option<String> {
        let may_change = match place {
            Place::Comment => self.is_rare || self.stands_out(value),
            Place::Bounds => false,
            // The hash of an address or a date is none.
            Place::Code => {
                self.stands_out(value)
                    && !(self.is_in_name || value.parse::<IpAddr>().is_ok() || is_date(value))
            }
        };
        let form = if after.starts_with("'::uuid") { Form::Hexadecimal } else { self.form };
        let mut hash = may_change.then(Vec::new)?;
        self.key.hash(form, value.replace('\\', r"\\").as_bytes(), &mut hash)?;
        Some(String::from_utf8(hash).ok()?.replace(r"\\", r"\"))
    }

    /// Whether it is like a mail address, a long number, or one row's full name or code.
    fn stands_out(&self, value: &str) -> bool {
        let is_mail = value.split_once('@').is_some_and(|(_, domain)| domain.contains('.'));
        let is_code = value.len() >= CODE_LENGTH
            && !value.contains([' ', '{'])
            && value.contains(char::is_numeric)
            && value.contains(char::is_alphabetic);
        is_mail
            || !has_run(value)
                && (has_telling_digits(value) || self.is_rare && (is_full_name(value) || is_code))
    }
}

/// Not `30 Days`, nor SQL that is written like `Order By`.
fn is_full_name(value: &str) -> bool {
    let is_name = |word: &&str| {
        let is_it = |it: &str| word.trim_end_matches('s').eq_ignore_ascii_case(it);
        word.starts_with(char::is_alphabetic) && !WORDS_OF_SQL.split(' ').any(is_it)
    };
    let is_capital = |it: char| it.is_alphanumeric() && !it.is_lowercase();
    value.contains(|it: char| it.is_alphabetic() && !it.is_uppercase())
        && value.split(' ').all(|word| word.starts_with(is_capital))
        && value.split(' ').filter(is_name).count() > 1
}

/// `0123456789` is both a placeholder for a phone number and an argument of `translate`.
fn has_run(value: &str) -> bool {
    value.as_bytes().windows(RUN_LENGTH).any(|run| {
        [1, u8::MAX].iter().any(|step| run.windows(2).all(|it| it[0].wrapping_add(*step) == it[1]))
    })
}

/// Round numbers, the limits of types and the nil UUID tell of nobody.
fn has_telling_digits(value: &str) -> bool {
    let digits = Vec::from_iter(value.bytes().filter(u8::is_ascii_digit));
    BTreeSet::from_iter(&digits).len() > 2
        && match value.trim_start_matches('-').parse::<u64>() {
            Err(_) => digits.len() >= DIGITS_IN_TEXT,
            Ok(it) => {
                let is_limit = it.is_power_of_two() || it.wrapping_add(1).is_power_of_two();
                digits.len() >= DIGITS_ALONE && it % 10_000 != 0 && !is_limit
            }
        }
}

fn is_date(value: &str) -> bool {
    matches!(value.as_bytes(), [b'1' | b'2', _, _, _, b'-', _, _, b'-', ..])
}
