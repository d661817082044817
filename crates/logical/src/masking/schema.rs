//! What masking needs to know of the source's columns and keys.

use std::collections::BTreeMap;

use serde::Deserialize;
use silt_base::Result;

use super::hash::Form;
use super::sequences::Sequence;
use crate::catalog::Relation;
use crate::snapshot::Snapshot;

#[derive(Deserialize)]
pub struct Column {
    table: u32,
    pub name: String,
    pub quoted: String,
    pub type_name: String,
    /// The `typcategory` of the type beneath any domains.
    pub category: char,
    /// That type's name, if it is built in. Every multirange has `anymultirange`.
    pub base_type: String,
    pub length_max: Option<usize>,
    first_label: Option<String>,
    pub is_required: bool,
    /// It is part of a unique index or an exclusion constraint.
    pub is_unique: bool,
    /// It is the only key of an index of all rows with `NULLS NOT DISTINCT`.
    pub has_equal_nulls: bool,
    /// A check or the partitions' bounds list its values.
    pub is_listed: bool,
    /// Those that give it values.
    pub sequences: Vec<Sequence>,
}

impl Column {
    /// `None` if it cannot be hashed.
    pub fn form(&self) -> Option<Form> {
        match (self.category, &*self.base_type) {
            (_, "int2" | "int4" | "int8") => Some(Form::Integer),
            (_, "uuid" | "bytea") => Some(Form::Hexadecimal),
            ('S', _) => Some(Form::Text),
            _ => None,
        }
    }

    /// A value of its type that says nothing.
    pub fn placeholder(&self) -> Option<&str> {
        Some(match (self.category, &*self.base_type) {
            (_, "time" | "timetz") => "00:00+00",
            ('D', _) => "epoch",
            ('S', _) | (_, "bytea" | "tsvector" | "xml" | "varbit") => "",
            ('N' | 'T' | 'B', _) => "0",
            ('A', _) | (_, "json" | "jsonb") => "{}",
            ('I', _) => "0.0.0.0",
            (_, "anymultirange") => "{}",
            ('R', _) => "empty",
            (_, "uuid") => "00000000-0000-0000-0000-000000000000",
            _ => self.first_label.as_deref()?,
        })
    }
}

#[derive(Deserialize)]
pub struct ForeignKey {
    pub table: u32,
    pub referenced: u32,
    pub pairs: Vec<[String; 2]>,
}

/// A table that is no partition.
pub struct Table<'a> {
    pub relation: &'a Relation,
    pub columns: Vec<Column>,
}

pub struct Schema<'a> {
    pub tables: BTreeMap<u32, Table<'a>>,
    /// Those between `tables`.
    pub keys: Vec<ForeignKey>,
}

impl<'a> Schema<'a> {
    pub async fn of(snapshot: &'a Snapshot) -> Result<Self> {
        let (columns, mut keys) = tokio::try_join!(
            snapshot.session.rows::<Column>(include_str!("../sql/columns.sql")),
            snapshot.session.rows::<ForeignKey>(include_str!("../sql/foreign_keys.sql")),
        )?;
        let roots = snapshot.relations.iter().filter(|it| it.is_table() && it.root == it.oid);
        let mut tables = BTreeMap::from_iter(
            roots.map(|relation| (relation.oid, Table { relation, columns: Vec::new() })),
        );
        for column in columns {
            tables.entry(column.table).and_modify(|table| table.columns.push(column));
        }
        keys.retain(|key| tables.contains_key(&key.table) && tables.contains_key(&key.referenced));
        Ok(Self { tables, keys })
    }
}
