//! The statements that make the source's roles and schema, in their order.

use std::collections::{BTreeSet, HashMap};

use postgres_protocol::escape::{escape_identifier, escape_literal};
use serde::Deserialize;
use silt_base::{PostgresVersion, Result};
use silt_postgres::image::APP_ROLE;
pub use silt_postgres::image::Omission;

use crate::archive::Entry;
use crate::comparison::{ObjectId, Objects};
use crate::database::Database;
use crate::definitions::{Exclusion, Key, LateIndex, merge_exclusions, schema_steps, split_keys};
use crate::masking::Masking;
use crate::rows::LargeObject;
use crate::snapshot::Snapshot;
use crate::step::{Phase, Step};

/// What `pg_dump` writes definitions for.
const EMPTY_PATH: &str = "SET LOCAL search_path = '';";
/// The kinds whose statements run the source's functions.
const COMPUTING: [&str; 6] =
    ["CHECK CONSTRAINT", "CONSTRAINT", "FK CONSTRAINT", "INDEX", "INDEX ATTACH", "TABLE ATTACH"];

pub struct Plan {
    pub(crate) snapshot: Snapshot,
    pub(crate) masking: Option<Masking>,
    pub(crate) database: Database,
    /// In the order of their phases.
    pub(crate) steps: Vec<Step>,
    /// What a superuser runs, before anything of the source's.
    pub(crate) vouched: Vec<String>,
    /// The names of those that its steps store.
    pub(crate) custom_settings: Vec<String>,
    pub(crate) large_objects: Vec<LargeObject>,
    pub(crate) omissions: Vec<Omission>,
    pub(crate) objects: Objects,
    /// The members of extensions that are copied like any other object.
    pub(crate) strays: BTreeSet<ObjectId>,
    /// The OIDs of what must not be made although it can be, each with the reason.
    pub(crate) barred: HashMap<u32, String>,
    version: PostgresVersion,
    trusted: Vec<String>,
}

/// What `pg_dump` does not say of its entries.
#[derive(Deserialize)]
struct Particulars {
    /// The schema and name of each partition that is being detached, and of its indexes.
    detached: Vec<[String; 2]>,
    late_indexes: Vec<LateIndex>,
}

#[derive(Deserialize)]
struct Refresh {
    oid: u32,
    name: String,
    unfilled: Option<String>,
}

impl Plan {
    pub async fn new(
        snapshot: Snapshot,
        version: PostgresVersion,
        mut masking: Option<Masking>,
    ) -> Result<Self> {
        let source = &snapshot.session;
        let (objects, mut omissions, mut large_objects) = tokio::try_join!(
            Objects::of(source),
            source.rows::<Omission>(include_str!("sql/omissions.sql")),
            LargeObject::all(source),
        )?;
        omissions.extend(source.rows::<Omission>(include_str!("sql/converted.sql")).await?);
        omissions.extend(source.rows::<Omission>(include_str!("sql/unlogged.sql")).await?);
        omissions.extend(snapshot.environment.omissions());
        omissions.extend(masking.iter_mut().flat_map(|it| it.unclassified.drain(..)));
        if masking.is_some() && !large_objects.is_empty() {
            let what = format!("{} large objects", std::mem::take(&mut large_objects).len());
            omissions.push(Omission::new(&what, "no rule can mask them"));
        }
        let mut plan = Self {
            database: snapshot.database.clone(),
            snapshot,
            masking,
            large_objects,
            omissions,
            objects,
            version,
            steps: Vec::new(),
            vouched: Vec::new(),
            custom_settings: Vec::new(),
            strays: BTreeSet::new(),
            barred: HashMap::new(),
            trusted: Vec::new(),
        };
        plan.steps = plan.read_steps().await?;
        let entries = plan.steps.iter().filter_map(|it| it.entry.as_ref());
        plan.omissions.extend(storage_omissions(entries));
        Ok(plan)
    }

    async fn read_steps(&mut self) -> Result<Vec<Step>> {
        let source = &self.snapshot.session;
        let (mut entries, mut steps, mut settings, inherited, keys, views, particulars) = tokio::try_join!(
            self.snapshot.schema(self.version, &self.strays),
            source.rows::<Step>(include_str!("sql/roles.sql")),
            source.rows::<Step>(include_str!("sql/settings.sql")),
            source.rows::<Step>(include_str!("sql/detached.sql")),
            source.rows::<Key>(include_str!("sql/keys.sql")),
            source.rows::<Refresh>(include_str!("sql/refreshes.sql")),
            source.row::<Particulars>(include_str!("sql/particulars.sql")),
        )?;
        let (exclusions, properties) = tokio::try_join!(
            source.rows::<Exclusion>(include_str!("sql/exclusions.sql")),
            source.rows::<Step>(include_str!("sql/properties.sql")),
        )?;
        settings.extend(properties);
        let Snapshot { session, environment, .. } = &mut self.snapshot;
        let custom =
            environment.add_custom_settings(session, &entries, self.masking.is_some()).await?;
        self.custom_settings = environment.custom_names(session).await?;
        self.omissions.retain(|it| !custom.contains(it));
        self.omissions.extend(custom);
        self.snapshot.check_schemas_unchanged().await?;
        self.mask_schema(&mut entries, &mut settings).await?;
        let environment = &self.snapshot.environment;
        let Particulars { detached, late_indexes } = particulars;
        entries.retain(|it| {
            !it.kind.ends_with(" ATTACH")
                || !detached.contains(&[it.schema.clone(), it.name.clone()])
        });
        merge_exclusions(&mut entries, exclusions);
        steps.extend(schema_steps(entries, &late_indexes));
        split_keys(&mut steps, keys);
        let enter = environment.for_loading();
        for step in steps.iter_mut().filter(|it| it.entry.as_ref().is_some_and(computes)) {
            step.sql.insert_str(0, &enter);
        }
        steps.extend(self.refreshes(views, &steps));
        steps.extend(inherited.into_iter().chain(environment.steps()).chain(settings));
        steps.extend(self.objects.memberships(&self.strays).chain([self.snapshot.roles.grants()]));
        steps.sort_by_key(|step| step.phase);
        Ok(steps)
    }

    async fn mask_schema(&mut self, entries: &mut [Entry], settings: &mut [Step]) -> Result<()> {
        let Some(masking) = &self.masking else { return Ok(()) };
        let definitions = entries.iter_mut().map(|it| (it.description(), &mut it.create));
        let settings = settings.iter_mut().map(|it| (it.what.clone(), &mut it.sql));
        let texts = Vec::from_iter(definitions.chain(settings));
        let schema = Vec::from_iter(texts.iter().map(|(_, text)| text.as_str())).join("\n");
        let quotes = masking.quotes(&self.snapshot, &schema).await?;
        let mut notes = BTreeSet::new();
        for (what, text) in texts {
            notes.extend(quotes.mask(&what, text));
        }
        // The steps that store these have been named.
        for value in self.snapshot.environment.stored_values() {
            quotes.mask("", value);
        }
        self.omissions.retain(|it| !notes.contains(it));
        self.omissions.extend(notes);
        Ok(())
    }

    /// Plans anew, with `strays` taken for objects that belong to no extension.
    pub(crate) async fn adopt(&mut self, strays: Vec<ObjectId>) -> Result<()> {
        for table in self.snapshot.adopt(&strays)?.iter().filter(|_| self.masking.is_some()) {
            let why = "a table of an extension can have no masking rules";
            self.omissions.push(Omission::new(&format!("the rows of {table}"), why));
        }
        self.strays.extend(strays);
        self.steps = self.read_steps().await?;
        self.vouch_for(&self.trusted.clone()).await
    }

    /// Has the definition of `oid` read without the source's search path, on which a later overload
    /// may hide what is built in. Returns false if that changes nothing.
    pub(crate) fn read_without_path(&mut self, oid: u32) -> bool {
        self.steps.iter_mut().any(|Step { entry, sql, .. }| {
            let entry = entry.as_ref().filter(|it| it.oid == oid && computes(it));
            let start = entry.and_then(|it| sql.find(&it.create));
            let start = start.filter(|at| !sql[..*at].ends_with(EMPTY_PATH));
            start.inspect(|at| sql.insert_str(*at, EMPTY_PATH)).is_some()
        })
    }

    fn refreshes(&self, views: Vec<Refresh>, steps: &[Step]) -> Vec<Step> {
        let made = steps.iter().filter_map(|it| Some(it.entry_of_kind("MATERIALIZED VIEW")?.oid));
        let (made, enter) = (BTreeSet::from_iter(made), self.snapshot.environment.for_queries());
        let refresh = |Refresh { name, unfilled, .. }| {
            let mut sql = format!("{enter}REFRESH MATERIALIZED VIEW {name}");
            if let Some(other) = unfilled {
                let why =
                    escape_literal(&format!("it reads {other}, which has not been populated"));
                sql = format!("DO {}", escape_literal(&format!("BEGIN RAISE '%', {why}; END")));
            }
            Step {
                is_essential: true,
                ..Step::new(Phase::Views, format!("the rows of {name}"), sql)
            }
        };
        views.into_iter().filter(|it| made.contains(&it.oid)).map(refresh).collect()
    }

    /// Has a superuser create those of the source's extensions that an operator has named. Of the
    /// source's text that takes only the name of a schema.
    pub async fn vouch_for(&mut self, trusted: &[String]) -> Result<()> {
        #[derive(Deserialize)]
        struct Extension {
            name: String,
            schema: String,
        }
        (self.trusted, self.vouched) = (trusted.into(), Vec::new());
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

/// Postgres looks into the functions of a generated column or a partition key as it makes the table.
fn computes(entry: &Entry) -> bool {
    let has = |words| entry.kind == "TABLE" && entry.create.contains(words);
    COMPUTING.contains(&&*entry.kind) || has(" GENERATED ALWAYS AS (") || has("\nPARTITION BY ")
}

fn storage_omissions<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Omission> {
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
