//! Keeps a sequence from giving the hashes of the values that it gave.

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;

use super::hash::peers;
use super::schema::Column;
use crate::step::Step;

/// One that gives a column its values.
#[derive(Deserialize)]
pub struct Sequence {
    name: String,
    rises: bool,
    /// The last value that it can give.
    end: i64,
    /// The last that it has given.
    last: Option<i64>,
    cycles: bool,
}

impl Sequence {
    /// Moves it beyond the hashes in `column` of `table`. The error completes a sentence about the column.
    pub fn step(&self, table: &str, column: &Column) -> Result<Step, String> {
        let Self { name, rises, .. } = self;
        let end = match &*column.base_type {
            "int2" => self.end.clamp(i16::MIN.into(), i16::MAX.into()),
            "int4" => self.end.clamp(i32::MIN.into(), i32::MAX.into()),
            _ => self.end,
        };
        // The hashes of these lie all the way to the end.
        let last_ones = peers(end);
        if !self.cycles && self.last.is_some_and(|it| last_ones.contains(&it)) {
            return Err(format!(
                "cannot be hashed: that would leave {name}, which ends at {end}, no values to give; keep it"
            ));
        }
        let (furthest, beyond, bound) =
            if *rises { ("max", '>', last_ones.start()) } else { ("min", '<', last_ones.end()) };
        let (quoted, literal) = (&column.quoted, escape_literal(name));
        let sql = format!(
            "SELECT setval({literal}, furthest) FROM {name},
                (SELECT {furthest}({quoted}) AS furthest FROM {table} WHERE {bound} {beyond} {quoted}) hashed
            WHERE furthest {beyond}= last_value"
        );
        Ok(Step { what: name.clone(), sql, ..Step::default() })
    }
}
