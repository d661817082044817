//! A new cluster, which shows what Postgres and its extensions are like before anyone alters them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use silt_base::{Error, PostgresVersion, Result};

use super::SuperuserAccess;
use super::staging::{StagingDirectory, TEMPLATE_DATABASE};

pub const TRAITS: &str =
    concat!(include_str!("sql/roles/superusers.sql"), "\n", include_str!("sql/traits.sql"));
const FOUNDATIONS: &str = include_str!("sql/foundations.sql");

/// `FirstUnpinnedObjectId`. Lower OIDs are the same in every cluster of a major version.
const FIXED_OIDS: u32 = 12_000;

/// Versions by name.
pub type Extensions = BTreeMap<String, String>;

pub struct Reference {
    cluster: StagingDirectory,
    foundations: BTreeSet<String>,
    available: Vec<String>,
    scripts: HashMap<Extensions, String>,
}

impl Reference {
    pub fn new(work_directory: &Path, version: PostgresVersion) -> Result<Self> {
        let cluster = StagingDirectory::new(work_directory, version)?;
        cluster.plain_initdb(None)?;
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
        .map(without_locations)
        .collect()
}

/// A stored expression says where it stood in `initdb`'s script, which minor releases edit.
fn without_locations(row: &str) -> String {
    let mut words = row.split(' ');
    let mut kept = Vec::new();
    while let Some(word) = words.next() {
        kept.push(word);
        if [":location", ":stmt_location", ":stmt_len"].contains(&word) {
            let is_of_number = |it: char| it == '-' || it.is_ascii_digit();
            kept.extend(words.next().map(|next| next.trim_start_matches(is_of_number)));
        }
    }
    kept.join(" ")
}

/// The oldest versions can no longer be created, so this falls back on the next that can, and then
/// on the default. If an extension cannot be created at all, nothing of it is genuine.
fn creation((name, version): (&String, &String)) -> String {
    let [name, version] = [name, version]
        .map(|text| format!("convert_from(decode('{}', 'hex'), 'UTF8')", hex::encode(text)));
    format!(
        "DO $$
        DECLARE
            clause text;
            next text := (
                SELECT version FROM pg_available_extension_versions
                WHERE name = {name} AND version ~ '^[0-9.]+$' AND version > {version}
                ORDER BY length(version), version LIMIT 1);
        BEGIN
            SET LOCAL exit_on_error = off;
            SET LOCAL search_path = public;
            FOREACH clause IN ARRAY
                ARRAY[format('VERSION %L', {version}), format('VERSION %L', next), '']
            LOOP
                BEGIN
                    EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I %s CASCADE', {name}, clause);
                EXCEPTION WHEN OTHERS THEN NULL;
                END;
            END LOOP;
            SET LOCAL search_path = pg_catalog;
            SET LOCAL exit_on_error = on;
        END $$;\n\n"
    )
}
