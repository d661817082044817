//! A first rules file, guessed from the schema alone.

use std::collections::{HashMap, HashSet};

use silt_base::Result;

use super::hash::Form;
use super::schema::{Column, Schema};
use crate::printable;
use crate::snapshot::Snapshot;

const HEADING: &str = r#"# Masking rules for `silt tenant import --masking`. These are guesses: check every "keep".
#   "keep"              the original
#   "hash"              another value of the same shape; equal values stay equal, and others distinct
#   "hide"              NULL, or a placeholder if the column needs a value
#   { value = "text" }  this in every row
# A column that is not listed is hidden, and a table that is not listed arrives empty.
"#;
/// A number or a date whose name has one of these words is not kept.
const PERSONAL: &str = "age birth birthdate birthday born card cvv dob ethnicity gender iban income \
    lat latitude lng lon longitude mobile passport phone pin postcode religion salary sex ssn zip";

/// Rules for every column of the source. Only what is unlikely to be personal is kept.
pub async fn draft(snapshot: &Snapshot) -> Result<String> {
    let schema = Schema::of(snapshot).await?;
    let (mut rules, mut hashable) = (HashMap::new(), HashSet::new());
    for (oid, table) in &schema.tables {
        rules.extend(table.columns.iter().map(|column| ((*oid, &*column.name), guess(column))));
        hashable
            .extend(table.columns.iter().filter_map(|it| it.form().and(Some((*oid, &*it.name)))));
    }
    let ends = schema.keys.iter().flat_map(|key| {
        key.pairs.iter().map(|[own, other]| [(key.table, &**own), (key.referenced, &**other)])
    });
    let ends = Vec::from_iter(ends.filter(|both| both.iter().all(|it| rules.contains_key(it))));
    // The ends of a foreign key must agree. This ends, since it only ever
    // turns "keep" into "hide", and either into "hash".
    while let Some(both) = ends.iter().find(|[own, other]| rules[own] != rules[other]) {
        let is_hashed = both.iter().any(|it| rules[it] == "hash")
            || both.iter().all(|it| hashable.contains(it));
        let rule = if is_hashed { "hash" } else { "hide" };
        rules.extend(both.map(|end| (end, rule)));
    }

    let mut tables = Vec::from_iter(schema.tables.values());
    tables.sort_by_key(|table| &table.relation.path);
    let mut text = HEADING.to_owned();
    for table in tables {
        let [schema, name] = table.relation.path.each_ref().map(|it| key(it));
        text += &format!("\n[{schema}.{name}]\n");
        for column in &table.columns {
            let rule = rules[&(table.relation.oid, &*column.name)];
            let (name, type_name) = (key(&column.name), printable(&column.type_name));
            text += &format!("{name} = \"{rule}\"  # {type_name}\n");
        }
    }
    Ok(text)
}

fn guess(column: &Column) -> &'static str {
    let is_plain = matches!(column.category, 'N' | 'B' | 'D' | 'T' | 'E')
        || column.base_type == "uuid"
        || column.is_listed;
    match column.form() {
        _ if is_plain && !is_personal(&column.name) => "keep",
        Some(Form::Text | Form::Integer) if !column.is_listed => "hash",
        Some(_) if column.is_unique => "hash",
        _ => "hide",
    }
}

/// Words end at underscores and digits, and where a capital follows a small letter.
fn is_personal(name: &str) -> bool {
    let words = name.as_bytes().chunk_by(|one, next| {
        one.is_ascii_alphabetic() && next.is_ascii_lowercase()
            || one.is_ascii_uppercase() && next.is_ascii_uppercase()
    });
    let is_known =
        |word: &[u8]| PERSONAL.split(' ').any(|it| word.eq_ignore_ascii_case(it.as_bytes()));
    words.into_iter().any(is_known)
}

/// `name` as TOML spells a key.
fn key(name: &str) -> String {
    let line = toml::Table::from_iter([(name.to_owned(), 0.into())]).to_string();
    line.trim_end_matches(" = 0\n").to_owned()
}
