//! Asks a running server for its settings.
//!
//! An ordinary session has the values of its role and its database in place of the server's. A
//! replication connection belongs to no database and gets none of those, so the values come from that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use silt_base::Result;

use super::files::{AUTOMATIC_FILE, Files, MAIN_FILE, Reach};
use super::{ANSWER_SETTINGS, ServerSettings, is_custom_setting, names_read_by};
use crate::image::Omission;
use crate::image::server::Server;

/// Each setting's default, and whether this session has it from the server's configuration.
const DEFAULTS: &str = "SELECT lower(name), coalesce(boot_val, 'Default'),
    source IN ('configuration file', 'command line') FROM pg_catalog.pg_settings";
/// No view lists a custom setting that no library has defined, except these two of superusers'.
const NAMES_IN_FILES: &str = "SELECT lower(name) FROM pg_catalog.pg_file_settings";
const COMMAND_LINE: &str = "SELECT pg_catalog.pg_read_file('postmaster.opts')";
const DATABASES: &str =
    "SELECT datname FROM pg_database WHERE datallowconn AND has_database_privilege(oid, 'connect')";

impl ServerSettings {
    /// `backup` is the server's base backup, as it has arrived.
    pub fn of_server(server: &Server, backup: &Path) -> Result<Self> {
        let replication = server.for_replication();
        let shown = replication.rows::<3>("SHOW ALL")?.into_iter();
        let shown = BTreeMap::from_iter(shown.map(|[name, value, _]| (name.to_lowercase(), value)));
        let mut settings = Self::built_in();
        for [name, default, is_configured] in server.rows(DEFAULTS)? {
            if name.contains('.') {
                settings.of_libraries.insert(name.clone());
            }
            if let Some(value) = shown.get(&name)
                && (is_configured == "t" || ANSWER_SETTINGS.contains(&&*name) && *value != default)
            {
                settings.values.insert(name, value.clone());
            }
        }
        let (names, are_all) = configured_names(server, backup)?;
        // Those that are hidden from our role can only be named.
        for name in names.iter().filter(|it| !it.contains('.') && !shown.contains_key(*it)) {
            settings.values.insert(name.clone(), String::new());
        }
        for name in names.into_iter().filter(|it| is_custom_setting(it) && !shown.contains_key(it))
        {
            // A file may have a name that the server has not read yet, or that a library hides.
            let show = format!("SHOW \"{}\"", name.replace('.', "\".\""));
            if let Some([value]) =
                replication.rows_unless_refused(&show)?.and_then(|mut it| it.pop())
            {
                // A replication connection loads none of `session_preload_libraries`, so they hide nothing.
                if server.rows_unless_refused::<1>(&show)?.is_none() {
                    settings.of_libraries.insert(name.clone());
                }
                settings.values.insert(name, value);
            }
        }
        let why = "only a superuser can list those that are set outside the data directory";
        settings.unread =
            (!are_all).then(|| Omission::new("any custom settings that no definition names", why));
        Ok(settings)
    }
}

/// The names that the server may have been given, and whether all files were seen.
fn configured_names(server: &Server, backup: &Path) -> Result<(BTreeSet<String>, bool)> {
    let mut names = BTreeSet::from(ANSWER_SETTINGS.map(String::from));
    let backup = &backup.canonicalize()?;
    let mut files = Files::new(Reach::Inside(backup));
    let reads = [MAIN_FILE, AUTOMATIC_FILE].map(|name| files.read(&backup.join(name)));
    names.extend(files.values.into_keys());
    let listed = server.rows_unless_refused::<1>(NAMES_IN_FILES)?;
    let are_all = listed.is_some() || reads.iter().all(Result::is_ok);
    names.extend(listed.into_iter().flatten().flatten());
    for [line] in server.rows_unless_refused(COMMAND_LINE)?.into_iter().flatten() {
        names.extend(super::syntax::CommandLine::parse(&line).settings.into_iter().map(|it| it.0));
    }
    if !are_all {
        names.extend(names_in_definitions(server)?);
    }
    Ok((names, are_all))
}

/// Those that functions, policies, views and the like read, in the databases that admit our role.
fn names_in_definitions(server: &Server) -> Result<Vec<String>> {
    let databases = server.rows(DATABASES)?.into_iter();
    let query = include_str!("definitions.sql");
    let definitions = databases.flat_map(|[it]| server.with("dbname", &it).rows(query)).flatten();
    Ok(definitions.flat_map(|[it]| names_read_by(&it)).collect())
}
