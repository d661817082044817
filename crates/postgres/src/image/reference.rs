//! A new cluster, which shows what Postgres and its extensions are like before anyone alters them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use silt_base::{Error, Result};

use super::SuperuserAccess;
use super::workshop::{TEMPLATE_DATABASE, Workshop};

pub const TRAITS: &str = include_str!("sql/traits.sql");

/// Prints what a query is parsed and planned by, and calls no function or operator to do so.
///
/// Each catalog has another number of columns, so no row can pass for another catalog's. `COPY`
/// refuses a view, and `tableoid` tells another table from `pg_class`, which then names the rest.
const FOUNDATIONS: &str = "COPY pg_catalog.pg_class (oid) TO STDOUT;

    COPY (SELECT oid, tableoid, relname, relnamespace, relkind, relhasrules, relhastriggers,
        relhassubclass, relrowsecurity FROM ONLY pg_catalog.pg_class) TO STDOUT;

    COPY pg_catalog.pg_extension (extname, extversion) TO STDOUT;

    COPY pg_catalog.pg_attribute (attrelid, attnum, attname) TO STDOUT;

    COPY pg_catalog.pg_cast (oid, castsource, casttarget, castfunc) TO STDOUT;

    COPY pg_catalog.pg_type (oid, typname, typnamespace, typlen, typtype) TO STDOUT;

    COPY pg_catalog.pg_operator (oid, oprname, oprnamespace, oprleft, oprright, oprresult) TO STDOUT;

    COPY pg_catalog.pg_proc (oid, proname, pronamespace, prolang, proargtypes, prorettype, prosrc)
        TO STDOUT;
";
/// `FirstUnpinnedObjectId`. Lower OIDs are the same in every cluster of a major version.
const FIXED_OIDS: u32 = 12_000;

/// Versions by name.
pub type Extensions = BTreeMap<String, String>;

pub struct Reference {
    cluster: Workshop,
    foundations: BTreeSet<String>,
    available: Vec<String>,
    scripts: HashMap<Extensions, String>,
}

impl Reference {
    pub fn new(work_directory: &Path) -> Result<Self> {
        let cluster = Workshop::new(work_directory)?;
        cluster.plain_initdb()?;
        let printed = cluster.execute(TEMPLATE_DATABASE, FOUNDATIONS)?;
        let foundations = fixed_rows(&printed);
        let available =
            cluster.query(TEMPLATE_DATABASE, "SELECT name FROM pg_available_extensions")?;
        Ok(Self { cluster, foundations, available, scripts: HashMap::new() })
    }

    /// Refuses a database in which a query could mean something else than it does here. Returns its
    /// extensions.
    pub fn check(&self, access: &impl SuperuserAccess, database: &[u8]) -> Result<Extensions> {
        let printed = access.run_script(database, FOUNDATIONS)?;
        if let Some(row) = self.foundations.symmetric_difference(&fixed_rows(&printed)).next() {
            let name: Vec<_> = row.split('\t').take(3).collect();
            return Err(Error::invalid(format_args!(
                "something that is built in has been altered ({}), so it cannot be made safe: \
                 create a tenant, and load a pg_dump into it",
                name.join(" ")
            )));
        }
        let pairs = printed.lines().filter_map(|row| row.split_once('\t'));
        let pairs = pairs.filter(|(_, rest)| !rest.contains('\t'));
        let extensions: Extensions = pairs.map(|(name, it)| (name.into(), it.into())).collect();
        let names = extensions.keys().filter(|name| !self.available.contains(name));
        let missing: Vec<_> = names.map(String::as_str).collect();
        if !missing.is_empty() {
            return Err(Error::invalid(format_args!(
                "it uses extensions that are not installed here: {}",
                missing.join(", ")
            )));
        }
        Ok(extensions)
    }

    /// A script that fills the temporary table `genuine` with the traits of a new database that has
    /// `extensions`.
    pub fn genuine(&mut self, extensions: Extensions) -> Result<&str> {
        if !self.scripts.contains_key(&extensions) {
            let creations: String = extensions.iter().map(creation).collect();
            // The transaction ends with the session, so the next one finds the database as new.
            let script = format!("BEGIN;\n\n{creations}{TRAITS}");
            let query = "SELECT trait FROM traits UNION SELECT trait FROM grants
                UNION SELECT trait FROM definers";
            let traits = self.cluster.rows(TEMPLATE_DATABASE.as_bytes(), &script, query)?;
            let traits: Vec<_> = traits.into_iter().map(hex::encode).collect();
            let script = format!(
                "CREATE TEMPORARY TABLE genuine AS
                 SELECT encode(decode(it, 'hex'), 'escape') AS trait
                 FROM unnest('{{{}}}'::text[]) AS it;\n",
                traits.join(",")
            );
            self.scripts.insert(extensions.clone(), script);
        }
        Ok(&self.scripts[&extensions])
    }
}

fn fixed_rows(printed: &str) -> BTreeSet<String> {
    let id = |row: &str| row.split_once('\t')?.0.parse::<u32>().ok();
    printed
        .lines()
        .filter(|row| id(row).is_some_and(|id| id < FIXED_OIDS))
        .map(str::to_owned)
        .collect()
}

/// Falls back on the default version, since the oldest can no longer be created. If an extension
/// cannot be created at all, nothing of it is genuine.
fn creation((name, version): (&String, &String)) -> String {
    let [name, version] = [name, version]
        .map(|text| format!("convert_from(decode('{}', 'hex'), 'UTF8')", hex::encode(text)));
    format!(
        "DO $$
        DECLARE
            version text;
        BEGIN
            SET LOCAL exit_on_error = off;
            SET LOCAL search_path = public;
            FOREACH version IN ARRAY ARRAY[format('VERSION %L', {version}), ''] LOOP
                BEGIN
                    EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I %s CASCADE', {name}, version);
                EXCEPTION WHEN OTHERS THEN NULL;
                END;
            END LOOP;
            SET LOCAL search_path = pg_catalog;
            SET LOCAL exit_on_error = on;
        END $$;\n\n"
    )
}
