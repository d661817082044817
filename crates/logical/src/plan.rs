//! The statements that make the source's roles and schema, in their order.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt;

use postgres_protocol::escape::escape_identifier;
use serde::{Deserialize, Serialize};
use silt_base::{PostgresVersion, Result};
use silt_postgres::image::{ADMIN_ROLE, APP_ROLE};

use crate::archive::{Entry, Section};
use crate::database::Database;
use crate::masking::Masking;
use crate::printable;
use crate::rows::LargeObject;
use crate::snapshot::Snapshot;

/// Entries about the session and the database, which are made in other ways.
const PREAMBLE: [&str; 5] =
    ["ENCODING", "STDSTRINGS", "SEARCHPATH", "DATABASE", "DATABASE PROPERTIES"];
/// The beginnings of the kinds that link a database to others. They may hold passwords, so they are
/// not even tried: a statement that fails is logged.
const LINKS: [&str; 5] = ["FOREIGN ", "SERVER", "USER MAPPING", "PUBLICATION", "SUBSCRIPTION"];
/// The kinds without which tables and views still hold, accept and show the same rows, unless one
/// of those then fails itself.
const DISPENSABLE: [&str; 11] = [
    "ACL",
    "COMMENT",
    "DEFAULT ACL",
    "EVENT TRIGGER",
    "EXTENSION",
    "FUNCTION",
    "PROCEDURAL LANGUAGE",
    "PROCEDURE",
    "SECURITY LABEL",
    "STATISTICS",
    "TRANSFORM",
];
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

/// Something of the source that the copy lacks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Omission {
    pub(crate) what: String,
    pub(crate) why: String,
    /// Without it, a table or a view is missing or behaves differently.
    #[serde(default, rename = "essential")]
    pub is_essential: bool,
}

impl Omission {
    pub(crate) fn new(what: &str, why: &str) -> Self {
        Self { what: what.into(), why: why.into(), is_essential: false }
    }
}

impl fmt::Display for Omission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", printable(&self.what), printable(&self.why))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    #[default]
    BeforeRows,
    /// Once the table with this OID has its rows.
    Index(u32),
    /// Unlike an index, a constraint keeps others out of the table while it is made.
    Constraint(u32),
    /// Partitioned indexes, which foreign keys may need.
    AfterIndexes,
    ForeignKeys,
    /// Triggers and policies, which must not see the load.
    AfterKeys,
    /// An owner may have given up rights that the load needs.
    Privileges,
    /// Materialized views are computed anew, with their owners' privileges.
    Views,
    /// They would apply to the load's own sessions.
    Settings,
}

/// Statements that succeed or fail together.
#[derive(Default, Deserialize)]
pub struct Step {
    pub what: String,
    pub sql: String,
    #[serde(skip)]
    pub phase: Phase,
    #[serde(skip)]
    pub entry: Option<Entry>,
}

impl Step {
    pub fn is_essential(&self) -> bool {
        let is_essential = |it: &Entry| !DISPENSABLE.contains(&&*it.kind) && !self.is_link();
        self.phase == Phase::Views || self.entry.as_ref().is_some_and(is_essential)
    }

    pub fn is_link(&self) -> bool {
        self.entry.as_ref().is_some_and(|it| LINKS.iter().any(|link| it.kind.starts_with(link)))
    }

    pub fn entry_of_kind(&self, kind: &str) -> Option<&Entry> {
        self.entry.as_ref().filter(|entry| entry.kind == kind)
    }
}

pub struct Plan {
    pub(crate) snapshot: Snapshot,
    pub(crate) masking: Option<Masking>,
    pub(crate) database: Database,
    /// In the order of their phases.
    pub(crate) steps: Vec<Step>,
    /// What a superuser runs, before anything of the source's.
    pub(crate) vouched: Vec<String>,
    pub(crate) large_objects: Vec<LargeObject>,
    pub(crate) omissions: Vec<Omission>,
}

impl Plan {
    pub async fn new(
        snapshot: Snapshot,
        version: PostgresVersion,
        mut masking: Option<Masking>,
    ) -> Result<Self> {
        let source = &snapshot.session;
        let (entries, mut steps, settings, mut omissions, keys) = tokio::try_join!(
            snapshot.schema(version),
            source.rows::<Step>(include_str!("sql/roles.sql")),
            source.rows::<Step>(include_str!("sql/settings.sql")),
            source.rows::<Omission>(include_str!("sql/omissions.sql")),
            source.rows::<Key>(include_str!("sql/keys.sql")),
        )?;
        snapshot.check_schemas_unchanged().await?;
        omissions.extend(storage_omissions(&entries));
        omissions.extend(masking.iter_mut().flat_map(|it| it.unclassified.drain(..)));
        steps.extend(entries.iter().filter_map(|entry| refresh(&snapshot, entry)));
        steps.extend(schema_steps(entries));
        steps.extend(settings.into_iter().map(|step| Step { phase: Phase::Settings, ..step }));
        split_keys(&mut steps, keys);
        steps.sort_by_key(|step| step.phase);

        let mut large_objects = LargeObject::all(source).await?;
        if masking.is_some() && !large_objects.is_empty() {
            let what = format!("{} large objects", std::mem::take(&mut large_objects).len());
            omissions.push(Omission::new(&what, "no rule can mask them"));
        }
        let (database, vouched) = (snapshot.database.clone(), Vec::new());
        Ok(Self { snapshot, masking, database, steps, vouched, large_objects, omissions })
    }

    /// Has a superuser create those of the source's extensions that an operator has named. Of the
    /// source's text that takes only the name of a schema.
    pub async fn vouch_for(&mut self, trusted: &[String]) -> Result<()> {
        #[derive(Deserialize)]
        struct Extension {
            name: String,
            schema: String,
        }
        let query = "SELECT extname AS name, nspname AS schema
            FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace ORDER BY e.oid";
        let extensions: Vec<Extension> = self.snapshot.session.rows(query).await?;
        for Extension { name, schema } in extensions.iter().filter(|it| trusted.contains(&it.name))
        {
            let is_it = |step: &mut Step| {
                step.entry_of_kind("EXTENSION").is_some_and(|it| it.name == *name)
            };
            let Some(entry) = self.steps.extract_if(.., is_it).find_map(|it| it.entry) else {
                continue;
            };
            self.steps.retain(|step| {
                step.entry_of_kind("COMMENT").is_none_or(|it| it.needs != [entry.id])
            });
            for step in &mut self.steps {
                if step.entry_of_kind("SCHEMA").is_some_and(|it| it.name == *schema) {
                    step.sql = step.sql.replacen("CREATE SCHEMA", "CREATE SCHEMA IF NOT EXISTS", 1);
                }
            }
            let [name, place] = [name, schema].map(|it| escape_identifier(it));
            if schema != "pg_catalog" {
                self.vouched
                    .push(format!("CREATE SCHEMA IF NOT EXISTS {place} AUTHORIZATION {APP_ROLE}"));
            }
            self.vouched.push(format!("CREATE EXTENSION {name} SCHEMA {place}"));
        }
        Ok(())
    }

    /// Complete once the plan has been rehearsed.
    pub fn omissions(&self) -> &[Omission] {
        &self.omissions
    }

    pub(crate) fn steps_of(&self, phase: Phase) -> &[Step] {
        let rest = &self.steps[self.steps.partition_point(|step| step.phase < phase)..];
        &rest[..rest.partition_point(|step| step.phase == phase)]
    }
}

fn storage_omissions(entries: &[Entry]) -> Vec<Omission> {
    let mut all = BTreeSet::new();
    for Entry { tablespace, access_method, .. } in entries {
        if !tablespace.is_empty() {
            all.insert((format!("tablespace {tablespace}"), "its contents go to the default one"));
        }
        if !matches!(&**access_method, "" | "heap") {
            all.insert((format!("access method {access_method}"), "its tables become ordinary"));
        }
    }
    all.iter().map(|(what, why)| Omission::new(what, why)).collect()
}

#[derive(Deserialize)]
struct Key {
    oid: u32,
    build: String,
    adopt: String,
}

/// Has the index of each key built beside its table's other indexes.
fn split_keys(steps: &mut Vec<Step>, keys: Vec<Key>) {
    let mut keys = HashMap::<_, _>::from_iter(keys.into_iter().map(|key| (key.oid, key)));
    let builds = Vec::from_iter(steps.iter_mut().filter_map(|step| {
        let Phase::Constraint(table) = step.phase else { return None };
        let Key { build, adopt, .. } = keys.remove(&step.entry.as_ref()?.oid)?;
        step.sql = adopt;
        Some(Step { what: step.what.clone(), sql: build, phase: Phase::Index(table), entry: None })
    }));
    steps.extend(builds);
}

fn refresh(snapshot: &Snapshot, entry: &Entry) -> Option<Step> {
    let oid = (entry.kind == "MATERIALIZED VIEW").then_some(entry.oid)?;
    let name = &snapshot.relations.iter().find(|it| it.oid == oid && it.is_populated)?.name;
    // The view's functions may count on the usual path.
    let sql = format!("SET LOCAL search_path TO DEFAULT; REFRESH MATERIALIZED VIEW {name}");
    Some(Step { what: format!("the rows of {name}"), sql, phase: Phase::Views, entry: None })
}

fn schema_steps(mut entries: Vec<Entry>) -> Vec<Step> {
    let preamble = entries.extract_if(.., |it| PREAMBLE.contains(&&*it.kind));
    let preamble = HashSet::<_>::from_iter(preamble.map(|it| it.id));
    entries.retain(|it| !it.create.is_empty() && !it.needs.iter().any(|id| preamble.contains(id)));
    let tables = entries.iter().filter(|it| it.kind == "TABLE").map(|it| (it.id, it.oid));
    let tables = HashMap::<_, _>::from_iter(tables);

    let (mut steps, mut phases, mut opened) = (Vec::new(), HashMap::new(), HashSet::new());
    for entry in entries {
        let table = entry.needs.iter().find_map(|id| tables.get(id).copied());
        let phase = match (&*entry.kind, entry.section, table) {
            ("ACL" | "DEFAULT ACL", ..) => Phase::Privileges,
            (_, Section::PreData, _) => Phase::BeforeRows,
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
        // Only a superuser can give an object to a role that could not have made it in that schema.
        if handover.is_some() && !entry.schema.is_empty() && opened.insert(entry.schema.clone()) {
            let schema = escape_identifier(&entry.schema);
            let step =
                |phase, sql| Step { what: format!("owners in {schema}"), sql, phase, entry: None };
            steps.push(step(phase, format!("GRANT CREATE ON SCHEMA {schema} TO PUBLIC")));
            let close = format!("REVOKE CREATE ON SCHEMA {schema} FROM PUBLIC");
            steps.insert(0, step(Phase::Privileges, close));
        }
        let create = match &*entry.kind {
            // This is how a grantor is named, and only a superuser could do it that way.
            "ACL" => String::from_iter(entry.create.split_inclusive('\n').map(|line| {
                let is_switch = line.starts_with("SET ") || line.starts_with("RESET ");
                line.replacen("SESSION AUTHORIZATION", "ROLE", usize::from(is_switch))
            })),
            _ => entry.create.clone(),
        };
        let place = if entry.schema.is_empty() { "" } else { " in " };
        let what = format!("{} {}{place}{}", entry.kind.to_lowercase(), entry.name, entry.schema);
        let sql = create + &handover.unwrap_or_default();
        steps.push(Step { what, sql, phase, entry: Some(entry) });
    }
    steps
}

/// Gives the entry's object to its owner. What the source's `admin` owns stays with `app`, since
/// that name is a superuser's here.
fn handover(entry: &Entry) -> Option<String> {
    let object = match &*entry.kind {
        _ if ["", APP_ROLE, ADMIN_ROLE].contains(&&*entry.owner) => return None,
        "SCHEMA" => &format!("SCHEMA {}", escape_identifier(&entry.name)),
        kind if OWNED.contains(&kind) => {
            entry.drop.strip_prefix("DROP ")?.strip_suffix(";\n")?.trim_end_matches(" CASCADE")
        }
        _ => return None,
    };
    Some(format!("\nALTER {object} OWNER TO {}", escape_identifier(&entry.owner)))
}
