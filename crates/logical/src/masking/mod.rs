//! Masks rows on their way from the source, so that Silt is never sent an original.

mod alphabet;
mod draft;
mod exposure;
mod hash;
mod quotes;
mod rules;
mod schema;
mod search;
mod sequences;

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::ops::Range;

use postgres_protocol::escape::escape_literal;
use silt_base::{Error, Result};

pub use self::draft::draft;
use self::hash::Form;
pub use self::hash::{MaskingKey, RowMask};
pub use self::rules::Rules;
use self::rules::{Named, Rule};
use self::schema::{Column, ForeignKey, Schema, Table};
use crate::plan::Omission;
use crate::snapshot::Snapshot;
use crate::step::Step;

/// What a rule comes to for one column.
#[derive(PartialEq, Eq)]
enum Treatment {
    Keep,
    Hash(Form),
    Null,
    Value(String),
}

struct Decision {
    quoted: String,
    treatment: Treatment,
    /// `None` if the schema is not searched for its values.
    form: Option<Form>,
    /// It is a kept array, record or JSON, whose parts are searched.
    has_kept_parts: bool,
    /// Where the file names the column, or else its table.
    place: Range<usize>,
}

/// Rules that have been checked against a snapshot's schema.
pub struct Masking {
    key: MaskingKey,
    forgotten_key: MaskingKey,
    /// How many may search the source side by side.
    sessions: NonZeroUsize,
    /// By table and column. Any other table arrives empty.
    tables: HashMap<u32, HashMap<String, Decision>>,
    /// The tables and columns that have no rule.
    pub(crate) unclassified: Vec<Omission>,
    /// Move sequences beyond the hashes of the values that they gave.
    pub(crate) sequence_steps: Vec<Step>,
}

impl Masking {
    pub async fn new(
        rules: &Rules,
        key: MaskingKey,
        snapshot: &Snapshot,
        sessions: NonZeroUsize,
    ) -> Result<Self> {
        let schema = Schema::of(snapshot).await?;
        let (tables, unclassified, sequence_steps) = Default::default();
        let forgotten_key = MaskingKey::random();
        let mut masking =
            Self { key, forgotten_key, sessions, tables, unclassified, sequence_steps };
        let by_path =
            HashMap::<_, _>::from_iter(schema.tables.values().map(|it| (&it.relation.path, it)));
        for (namespace, tables) in &rules.schemas {
            if tables.is_empty() {
                let why = "name a schema and a table, as in [public.users]";
                return Err(rules.mistake(namespace.span(), why));
            }
            for (name, columns) in tables {
                let path = [namespace, name].map(|it| it.get_ref().clone());
                let Some(table) = by_path.get(&path) else {
                    let why = match snapshot
                        .relations
                        .iter()
                        .find(|it| it.path == path && it.is_table())
                    {
                        Some(it) => format!("a partition follows the rules of {}", it.root_name),
                        None => format!("the source has no table {}", path.join(".")),
                    };
                    return Err(rules.mistake(name.span(), why));
                };
                masking.add_table(rules, table, columns, name.span())?;
                masking.check_values(rules, table, snapshot).await?;
            }
        }
        for (_, table) in schema.tables.iter().filter(|it| !masking.tables.contains_key(it.0)) {
            let what = format!("the rows of {}", table.relation.name);
            masking.unclassified.push(Omission::new(&what, "the table has no masking rules"));
        }
        schema.keys.iter().try_for_each(|key| masking.check_key(rules, &schema, key))?;
        Ok(masking)
    }

    fn add_table(
        &mut self,
        rules: &Rules,
        table: &Table,
        written: &Named<Rule>,
        heading: Range<usize>,
    ) -> Result<()> {
        let name = &table.relation.name;
        let exists = |name: &str| table.columns.iter().any(|column| column.name == name);
        if let Some(unknown) = written.keys().find(|it| !exists(it.get_ref())) {
            let why = format!("{name} has no column {}, or generates it", unknown.get_ref());
            return Err(rules.mistake(unknown.span(), why));
        }
        let decisions = self.tables.entry(table.relation.oid).or_default();
        for column @ Column { quoted, .. } in &table.columns {
            let (place, rule) = match written.get_key_value(&*column.name) {
                Some((name, rule)) => (name.span(), rule),
                None => {
                    let what = format!("the values of {name}.{quoted}");
                    self.unclassified.push(Omission::new(&what, "the column has no masking rule"));
                    (heading.clone(), &Rule::Hide)
                }
            };
            let mistake = |why| rules.mistake(place.clone(), format_args!("{name}.{quoted} {why}"));
            let treatment = treat(column, rule).map_err(mistake)?;
            if treatment == Treatment::Hash(Form::Integer) {
                for sequence in &column.sequences {
                    self.sequence_steps.push(sequence.step(name, column).map_err(mistake)?);
                }
            }
            let form = match &*column.base_type {
                "bytea" => None,
                "numeric" => Some(Form::Text),
                _ => column.form(),
            };
            let has_kept_parts = treatment == Treatment::Keep
                && (matches!(column.category, 'A' | 'C') || column.base_type.starts_with("json"));
            let decision =
                Decision { quoted: quoted.clone(), treatment, form, has_kept_parts, place };
            decisions.insert(column.name.clone(), decision);
        }
        Ok(())
    }

    /// Has the source say whether each fixed value is one of its column's type.
    async fn check_values(
        &self,
        rules: &Rules,
        table: &Table<'_>,
        snapshot: &Snapshot,
    ) -> Result<()> {
        for column in &table.columns {
            let Decision { treatment, place, quoted, .. } =
                &self.tables[&table.relation.oid][&column.name];
            if let Treatment::Value(value) = treatment {
                let cast = format!("SELECT {}::{}", escape_literal(value), column.type_name);
                let mistake = |why| format!("{}.{quoted}: {why}", table.relation.name);
                let checked = snapshot.session.run(&cast).await;
                checked.map_err(|why| rules.mistake(place.clone(), mistake(why)))?;
            }
        }
        Ok(())
    }

    fn check_key(&self, rules: &Rules, schema: &Schema, key: &ForeignKey) -> Result<()> {
        let Some(own) = self.tables.get(&key.table) else { return Ok(()) };
        let pairs = || key.pairs.iter().filter_map(|[name, other]| Some((own.get(name)?, other)));
        // Postgres does not check a key that has a NULL.
        if pairs().any(|(own, _)| own.treatment == Treatment::Null) {
            return Ok(());
        }
        let [table, referenced] =
            [key.table, key.referenced].map(|it| &schema.tables[&it].relation.name);
        for (Decision { quoted, treatment, place, .. }, other) in pairs() {
            let why = match self.tables.get(&key.referenced).map(|columns| columns.get(other)) {
                None => "whose table has no rules and would arrive empty",
                Some(Some(other)) if other.treatment != *treatment => "so both need the same rule",
                Some(_) => continue,
            };
            let why = format!("{table}.{quoted} refers to {referenced}.{other}, {why}");
            return Err(rules.mistake(place.clone(), why));
        }
        Ok(())
    }

    /// What to ask the source for in place of `columns`, and what then to do to its rows. What is
    /// hidden is never read, and the key is never sent. `None` if the table arrives empty.
    pub(crate) fn select(
        &self,
        table: u32,
        columns: &[String],
    ) -> Result<Option<(Vec<String>, Option<RowMask>)>> {
        let Some(decisions) = self.tables.get(&table) else { return Ok(None) };
        let select = |quoted: &String| {
            let decision = decisions.values().find(|it| it.quoted == *quoted);
            let unknown = || Error::invalid("a partition has a column that its table lacks");
            Ok(match &decision.ok_or_else(unknown)?.treatment {
                Treatment::Keep => (quoted.clone(), None),
                Treatment::Hash(form) => (quoted.clone(), Some(*form)),
                Treatment::Null => ("NULL".into(), None),
                Treatment::Value(value) => (escape_literal(value), None),
            })
        };
        let (selection, forms): (_, Vec<_>) = columns.iter().map(select).collect::<Result<_>>()?;
        let is_hashed = forms.iter().any(Option::is_some);
        Ok(Some((selection, is_hashed.then(|| RowMask { key: self.key.clone(), forms }))))
    }
}

/// The error completes a sentence about the column.
fn treat(column: &Column, rule: &Rule) -> Result<Treatment, String> {
    let type_name = &column.type_name;
    let hash = column.form().map(Treatment::Hash);
    match rule {
        Rule::Keep => Ok(Treatment::Keep),
        Rule::Hash => {
            hash.ok_or(format!("is {type_name}; only text, integers, uuid and bytea can be hashed"))
        }
        Rule::Hide if column.has_equal_nulls && hash.is_some() => treat(column, &Rule::Hash),
        Rule::Hide if !column.is_required => Ok(Treatment::Null),
        Rule::Hide if column.is_unique => hash.ok_or(format!(
            "cannot be hidden: it is a unique {type_name}, and never NULL; keep it, or leave the \
             table out"
        )),
        Rule::Hide => (column.placeholder().map(|it| Treatment::Value(it.into())))
            .ok_or(format!("cannot be hidden: it is {type_name}, and never NULL; give it a value")),
        Rule::Value(_) if column.is_unique => {
            Err("is unique, so its rows cannot share a value".into())
        }
        Rule::Value(value) if column.length_max.is_some_and(|max| value.chars().count() > max) => {
            Err(format!("is {type_name}, which that value is too long for"))
        }
        Rule::Value(value) => Ok(Treatment::Value(value.clone())),
    }
}
