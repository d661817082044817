//! Compares a fork's schema at two LSNs, through a read-only compute at each.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;

use silt_base::{Lsn, Result};
use silt_postgres::RelationFile;
use silt_postgres::tally::database_names;
use silt_wire::ComputeMode;
use silt_wire::protocol::control::Login;
use silt_wire::protocol::reports::{Definition, SchemaObject};
use similar::{Algorithm, TextDiff};

use super::Reports;
use crate::branches::{BranchPath, Occasion};
use crate::history::Pages;
use crate::rows::{Branch, Compute};
use crate::server_logs::without_passwords;

/// `template0` takes no connections, and so never changes.
const TEMPLATE0: u32 = 4;
const CONTEXT_LINES: usize = 3;
const OBJECTS_PER_CALL: usize = 2000;

/// One moment of one database.
struct Side<'a> {
    reports: &'a Reports,
    compute: &'a Compute,
    database: u32,
    exists: bool,
}

impl Side<'_> {
    /// `None` if the database takes no connections.
    async fn list(&self) -> Result<Option<HashMap<SchemaObject, i64>>> {
        if !self.exists {
            return Ok(Some(HashMap::new()));
        }
        let host = self.reports.computes.host(self.compute);
        Ok(host.list_schema(self.compute.id, self.database).await?.map(HashMap::from_iter))
    }

    async fn define(&self, objects: &[SchemaObject]) -> Result<BTreeMap<String, Definition>> {
        let (host, mut all) = (self.reports.computes.host(self.compute), BTreeMap::new());
        for some in objects.chunks(OBJECTS_PER_CALL).filter(|_| self.exists) {
            let found = host.define_schema(self.compute.id, self.database, some.to_vec()).await?;
            all.extend(found.into_iter().map(|it| (it.identity.clone(), it)));
        }
        Ok(all)
    }
}

impl Reports {
    /// Looks only into the databases that are `changed`, or into all if that is not known.
    pub(super) async fn schema_diff(
        &self,
        (path, branch): (BranchPath<'_>, &Branch),
        pages: &Pages,
        [start, end]: [Lsn; 2],
        changed: Option<&BTreeSet<u32>>,
    ) -> Result<String> {
        if start == end || changed.is_some_and(BTreeSet::is_empty) {
            return Ok(String::new());
        }
        let (old, new, old_names, new_names) = tokio::try_join!(
            self.reader(path, branch, start),
            self.reader(path, branch, end),
            database_names(pages, start),
            database_names(pages, end),
        )?;
        let is_wanted = |id: u32| {
            !old_names.contains_key(&id) || changed.map_or(id != TEMPLATE0, |it| it.contains(&id))
        };
        let wanted = new_names.iter().filter(|(id, _)| is_wanted(**id));
        let databases = BTreeSet::from_iter(wanted.map(|(id, name)| (Some(name), *id)));
        let mut diff = String::new();
        for (name, database) in [(None, 0)].into_iter().chain(databases) {
            let exists = database == 0 || old_names.contains_key(&database);
            let old = Side { reports: self, compute: &old, database, exists };
            let new = Side { compute: &new, exists: true, ..old };
            let place = name.filter(|it| **it != path.tenant.database);
            let place = place.map(|it| format!(" in database {it}")).unwrap_or_default();
            let Some([old, mut new]) = differences(&old, &new).await? else {
                let name = name.map_or("", String::as_str);
                writeln!(diff, "@@ database {name} is closed, so its schema cannot be compared @@")
                    .ok();
                continue;
            };
            // Silt itself makes it a superuser in such a fork.
            if let Some(app) = new.get_mut("role app").filter(|_| branch.grants_superuser())
                && old.get("role app").is_none_or(|it| !it.text.contains(" SUPERUSER"))
            {
                app.text = app.text.replacen(" SUPERUSER", "", 1);
            }
            write_diff(&mut diff, &old, &new, &place);
        }
        Ok(without_passwords(&diff))
    }

    /// Wakes it as a login of the branch's owner would.
    async fn reader(&self, path: BranchPath<'_>, branch: &Branch, lsn: Lsn) -> Result<Compute> {
        let (role, mode) = (Login::OWNER_ROLE, ComputeMode::ReadAt(lsn));
        let proven = &self.waker.logins.password(branch, role, mode)?;
        let login =
            Occasion::Login { gateway: self.waker.nodes.me(), role, proven, mode, stops: None };
        Ok(Box::pin(self.waker.wake(path, login)).await?.0)
    }
}

/// The definitions on each side of the objects that may differ. `None` if the database is closed.
async fn differences(
    old: &Side<'_>,
    new: &Side<'_>,
) -> Result<Option<[BTreeMap<String, Definition>; 2]>> {
    let (Some(before), Some(after)) = tokio::try_join!(old.list(), new.list())? else {
        return Ok(None);
    };
    // A new database has all of Postgres's own objects.
    let is_own = |it: &SchemaObject| old.exists || it.oid >= RelationFile::FIRST_USER_NUMBER;
    let all = before.keys().chain(after.keys()).copied().filter(is_own);
    let differing = BTreeSet::from_iter(all.filter(|it| before.get(it) != after.get(it)));
    let differing = Vec::from_iter(differing);
    Ok(Some(tokio::try_join!(old.define(&differing), new.define(&differing))?.into()))
}

fn write_diff(
    diff: &mut String,
    old: &BTreeMap<String, Definition>,
    new: &BTreeMap<String, Definition>,
    place: &str,
) {
    let mut identities = Vec::from_iter(BTreeSet::from_iter(old.keys().chain(new.keys())));
    // A table comes before its constraints and indexes.
    identities.sort_by_key(|it| !it.starts_with("table ") || it.starts_with("table constraint "));
    for identity in identities {
        let [old, new] = [old, new].map(|side| side.get(identity));
        // The extension's own line stands for the objects that come and go with it.
        let is_implied = old.xor(new).is_some_and(|it| it.is_extensions);
        let [old, new] =
            [old, new].map(|it| it.map(|it| format!("{}\n", it.text)).unwrap_or_default());
        if is_implied || old == new {
            continue;
        }
        writeln!(diff, "@@ {} @@", format!("{identity}{place}").replace(['\n', '\r'], " ")).ok();
        let mut comparison = TextDiff::configure();
        comparison.algorithm(Algorithm::Patience).timeout(super::DIFF_PATIENCE);
        let changes = comparison.diff_lines(&old, &new);
        for (number, group) in changes.grouped_ops(CONTEXT_LINES).iter().enumerate() {
            diff.push_str(if number == 0 { "" } else { " ...\n" });
            for change in group.iter().flat_map(|step| changes.iter_changes(step)) {
                write!(diff, "{}{change}", change.tag()).ok();
            }
        }
    }
}
