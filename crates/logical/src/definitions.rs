//! Turns `pg_dump`'s entries into steps that `app` can run.

use std::collections::{HashMap, HashSet};

use postgres_protocol::escape::escape_identifier;
use serde::Deserialize;
use silt_postgres::image::APP_ROLE;

use crate::archive::{Entry, Section};
use crate::step::{Phase, Step};

/// Entries about the session and the database, which are made in other ways.
const PREAMBLE: [&str; 5] =
    ["ENCODING", "STDSTRINGS", "SEARCHPATH", "DATABASE", "DATABASE PROPERTIES"];
/// The kinds that `ALTER ... OWNER TO` names just as `DROP` does.
const OWNED: [&str; 17] = [
    "AGGREGATE",
    "COLLATION",
    "CONVERSION",
    "DOMAIN",
    "FUNCTION",
    "MATERIALIZED VIEW",
    "OPERATOR",
    "OPERATOR CLASS",
    "OPERATOR FAMILY",
    "PROCEDURE",
    "SEQUENCE",
    "STATISTICS",
    "TABLE",
    "TEXT SEARCH CONFIGURATION",
    "TEXT SEARCH DICTIONARY",
    "TYPE",
    "VIEW",
];

#[derive(Deserialize)]
pub struct Key {
    oid: u32,
    build: String,
    adopt: String,
}

/// Has the index of each key built beside its table's other indexes.
pub fn split_keys(steps: &mut Vec<Step>, keys: Vec<Key>) {
    let mut keys = HashMap::<_, _>::from_iter(keys.into_iter().map(|key| (key.oid, key)));
    let builds = Vec::from_iter(steps.iter_mut().filter_map(|step| {
        let Phase::Constraint(table) = step.phase else { return None };
        let Key { build, adopt, .. } = keys.remove(&step.entry.as_ref()?.oid)?;
        step.sql = adopt;
        Some(Step::new(Phase::Index(table), step.what.clone(), build))
    }));
    steps.extend(builds);
}

/// An exclusion constraint of a partitioned table.
#[derive(Deserialize)]
pub struct Exclusion {
    oid: u32,
    /// The OIDs of the partitions' constraints.
    parts: HashSet<u32>,
    /// The schema and name of their indexes.
    indexes: HashSet<[String; 2]>,
    /// Gives them those names, their storage parameters and `CLUSTER ON`.
    finish: String,
}

/// Has each made for all partitions at once, since Postgres 17 cannot attach their indexes.
pub fn merge_exclusions(entries: &mut Vec<Entry>, exclusions: Vec<Exclusion>) {
    for Exclusion { oid, parts, indexes, finish } in exclusions {
        let is_top = |it: &&mut Entry| it.kind == "CONSTRAINT" && it.oid == oid;
        let Some(top) = entries.iter_mut().find(is_top) else { continue };
        top.create = top.create.replacen("ALTER TABLE ONLY ", "ALTER TABLE ", 1) + &finish;
        entries.retain(|it| match &*it.kind {
            "CONSTRAINT" => !parts.contains(&it.oid),
            "INDEX ATTACH" => !indexes.contains(&[it.schema.clone(), it.name.clone()]),
            _ => true,
        });
    }
}

/// An index whose functions may look up rows and names as they run, so it waits for every table.
/// From 17 on, Postgres builds it with a search path of its own, which only a function's overrides.
#[derive(Deserialize)]
pub struct LateIndex {
    /// Its own, or that of its exclusion constraint.
    oid: u32,
    /// Gives those functions the session's search path.
    pin: String,
    unpin: String,
}

pub fn schema_steps(mut entries: Vec<Entry>, late: &[LateIndex]) -> Vec<Step> {
    let late = HashMap::<_, _>::from_iter(late.iter().map(|it| (it.oid, it)));
    let preamble = entries.extract_if(.., |it| PREAMBLE.contains(&&*it.kind));
    let preamble = HashSet::<_>::from_iter(preamble.map(|it| it.id));
    entries.retain(|it| !it.create.is_empty() && !it.needs.iter().any(|id| preamble.contains(id)));
    let tables = entries.iter().filter(|it| it.kind == "TABLE").map(|it| (it.id, it.oid));
    let tables = HashMap::<_, _>::from_iter(tables);

    let (mut steps, mut phases, mut opened) = (Vec::new(), HashMap::new(), HashSet::new());
    for entry in entries {
        let table = entry.needs.iter().find_map(|id| tables.get(id).copied());
        let phase = match (&*entry.kind, entry.section, table) {
            ("ACL", ..) if entry.schema.is_empty() => Phase::SchemaPrivileges,
            ("ACL" | "DEFAULT ACL", ..) => Phase::Privileges,
            (_, Section::PreData, _) => Phase::BeforeRows,
            ("INDEX" | "CONSTRAINT", ..) if late.contains_key(&entry.oid) => Phase::AfterIndexes,
            // It reaches the table's children, which may still be loading.
            ("CONSTRAINT", ..) if entry.create.contains(" NOT VALID;") => Phase::AfterIndexes,
            ("CONSTRAINT", _, Some(table)) => Phase::Constraint(table),
            ("INDEX", _, Some(table)) => Phase::Index(table),
            ("CONSTRAINT" | "INDEX" | "INDEX ATTACH", ..) => Phase::AfterIndexes,
            ("FK CONSTRAINT", ..) => Phase::ForeignKeys,
            _ => Phase::AfterKeys,
        };
        // Tables are loaded in any order, so what needs a late step waits for all of them.
        let phase = match entry.needs.iter().filter_map(|id| phases.get(id)).max() {
            None | Some(Phase::BeforeRows) => phase,
            Some(needed) => phase.max(*needed).max(Phase::AfterIndexes),
        };
        phases.insert(entry.id, phase);

        let handover = handover(&entry);
        let is_schema = entry.kind == "SCHEMA";
        let schema = if is_schema { &entry.name } else { &entry.schema };
        let is_first = (is_schema || handover.is_some()) && opened.insert(schema.clone());
        let (open, close) = is_first.then(|| open_schema(schema)).unzip();
        let create = match &*entry.kind {
            "ACL" => grants(&entry),
            "INDEX" | "CONSTRAINT" => match late.get(&entry.oid) {
                Some(LateIndex { pin, unpin, .. }) => format!("{pin}{}{unpin}", entry.create),
                None => entry.create.clone(),
            },
            // Its script may set a path for the whole session.
            "EXTENSION" => format!("{}SET search_path = ''", entry.create),
            _ => entry.create.clone(),
        };
        let is_late_index = entry.kind == "INDEX" && late.contains_key(&entry.oid);
        let step = Step::of_entry(phase, entry, create + &handover.unwrap_or_default());
        let step = Some(Step { is_late_index, ..step });
        steps.splice(..0, close);
        steps.extend(if is_schema { [step, open] } else { [open, step] }.into_iter().flatten());
    }
    steps
}

/// The steps that open a schema to everybody for the load, and close it again. Only a superuser can
/// give an object to a role that could not have made it there, and owners compute and grant in it.
fn open_schema(name: &str) -> (Step, Step) {
    let rights = if name == "public" { "CREATE" } else { "CREATE, USAGE" };
    let schema = escape_identifier(name);
    let step = |phase, sql| Step::new(phase, format!("owners in {schema}"), sql);
    (
        step(Phase::BeforeRows, format!("GRANT {rights} ON SCHEMA {schema} TO PUBLIC")),
        step(Phase::SchemaPrivileges, format!("REVOKE {rights} ON SCHEMA {schema} FROM PUBLIC")),
    )
}

/// Has each grantor make its own grants. For `app`, which is a member of every role, Postgres would
/// name any role that has the grant option. `pg_dump`'s way to change roles takes a superuser.
fn grants(entry: &Entry) -> String {
    let owner = if entry.owner.is_empty() { APP_ROLE } else { &entry.owner };
    let as_owner = format!("SET LOCAL ROLE {};\n", escape_identifier(owner));
    let lines = entry.create.split_inclusive('\n').map(|line| {
        match line.strip_prefix("SET SESSION AUTHORIZATION") {
            Some(grantor) => format!("SET LOCAL ROLE{grantor}"),
            None if line.starts_with("RESET SESSION AUTHORIZATION") => as_owner.clone(),
            None => line.into(),
        }
    });
    as_owner.clone() + &String::from_iter(lines)
}

/// Gives the entry's object to its owner.
fn handover(entry: &Entry) -> Option<String> {
    let object = match &*entry.kind {
        // `app` has made all else itself.
        "SCHEMA" if entry.name == "public" && entry.owner == APP_ROLE => "SCHEMA public",
        _ if ["", APP_ROLE].contains(&&*entry.owner) => return None,
        "SCHEMA" => &format!("SCHEMA {}", escape_identifier(&entry.name)),
        kind if OWNED.contains(&kind) => {
            entry.drop.strip_prefix("DROP ")?.strip_suffix(";\n")?.trim_end_matches(" CASCADE")
        }
        _ => return None,
    };
    Some(format!("\nALTER {object} OWNER TO {}", escape_identifier(&entry.owner)))
}
