//! One moment of the source, which any number of sessions can read.

use std::collections::{BTreeSet, HashSet};

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use silt_base::{Context, Error, PostgresVersion, Result};
use silt_postgres::Binaries;
use tokio::process::Command;

use crate::archive::{self, Entry};
use crate::catalog::{Kind, Relation};
use crate::comparison::ObjectId;
use crate::connection::Server;
use crate::database::Database;
use crate::environment::Environment;
use crate::reader::{LOCK_TIMEOUT_MS, Reader};
use crate::roles::Roles;
use crate::{printable, relay};

const ATTEMPTS: usize = 5;
const OLDEST_SOURCE: u32 = 14;

pub struct Snapshot {
    server: Server,
    /// Its transaction keeps the snapshot, and has a lock on every table.
    pub(crate) session: Reader,
    name: String,
    pub(crate) database: Database,
    pub(crate) environment: Environment,
    pub(crate) roles: Roles,
    pub(crate) relations: Vec<Relation>,
    /// Those that belong to extensions.
    members: Vec<Relation>,
}

impl Snapshot {
    /// Fails unless every row of the database can be read.
    pub async fn take(server: Server) -> Result<Self> {
        #[derive(Deserialize)]
        struct Exported {
            name: String,
        }
        let mut session = Reader::connect(&server).await?;
        session.begin().await?;
        let database = Database::of(&session).await?;
        if database.major < OLDEST_SOURCE {
            return Err(Error::invalid(format_args!(
                "the source is older than PostgreSQL {OLDEST_SOURCE}: load a pg_dump into a new tenant"
            )));
        }
        let relations = lock_tables(&mut session).await?;
        let (members, relations) = relations.into_iter().partition(|it| it.is_member);
        let environment = Environment::of(&session).await?;
        let roles = Roles::of(&session).await?;
        let Exported { name } = session.row("SELECT pg_export_snapshot() AS name").await?;
        Ok(Self { server, session, name, database, environment, roles, relations, members })
    }

    /// Counts `strays` among the relations to copy, and returns the names of the tables.
    pub(crate) fn adopt(&mut self, strays: &[ObjectId]) -> Result<Vec<String>> {
        let is_stray = |it: &mut Relation| strays.contains(&[Relation::CATALOG, it.oid]);
        let adopted = Vec::from_iter(self.members.extract_if(.., is_stray));
        check_readable(adopted.iter())?;
        let names = adopted.iter().filter(|it| it.is_table()).map(|it| it.name.clone()).collect();
        self.relations.extend(adopted);
        Ok(names)
    }

    /// The version for the copy: `wanted`, or else the source's, or else the oldest that Silt runs.
    pub fn version_for_copy(&self, wanted: Option<PostgresVersion>) -> Result<PostgresVersion> {
        let major = self.database.major;
        match wanted {
            Some(wanted) if wanted.major() < major => Err(Error::invalid(format_args!(
                "the source has PostgreSQL {major}, which cannot be copied into a tenant of {wanted}"
            ))),
            Some(wanted) => Ok(wanted),
            None => major.max(PostgresVersion::ALL[0].major()).to_string().parse(),
        }
    }

    pub(crate) async fn another_session(&self) -> Result<Reader> {
        Reader::connect(&self.server).await
    }

    /// Makes a new transaction see `table` as of the snapshot. The lock comes first: the import
    /// of the snapshot then proves that its own lock has lasted until now.
    pub(crate) fn begin_reading(&self, table: &str) -> String {
        format!("LOCK ONLY {table} IN ACCESS SHARE MODE; {}", self.import())
    }

    fn import(&self) -> String {
        format!("SET TRANSACTION SNAPSHOT {}", escape_literal(&self.name))
    }

    /// Must follow the reading of definitions, since Postgres prints those with the present names of
    /// schemas, and without the arguments of a function that is gone. A row's `xmin` shows even a
    /// change that was undone.
    pub(crate) async fn check_schemas_unchanged(&self) -> Result<()> {
        #[derive(Deserialize, PartialEq, Eq, Hash)]
        struct Version {
            what: String,
            version: String,
        }
        let query = "SELECT 'schema ' || nspname AS what, xmin::text AS version
            FROM pg_namespace WHERE nspname !~ '^pg_'
            UNION ALL SELECT 'function ' || proname, p.oid::text
            FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
            WHERE nspname !~ '^pg_' ORDER BY 1";
        let (then, mut outside) =
            tokio::try_join!(self.session.rows::<Version>(query), self.another_session())?;
        outside.begin().await?;
        let now = HashSet::<Version>::from_iter(outside.rows(query).await?);
        outside.end().await?;
        match then.iter().find(|it| !now.contains(it)) {
            None => Ok(()),
            Some(changed) => Err(Error::conflict(format_args!(
                "the {} was changed meanwhile; try again",
                printable(&changed.what)
            ))),
        }
    }

    /// Must follow the reading of rows, since Postgres prints those with the present labels of enums.
    pub(crate) async fn check_labels_unchanged(&self) -> Result<()> {
        #[derive(Deserialize)]
        struct Changed {
            name: String,
        }
        match self.session.rows(include_str!("sql/changed_enums.sql")).await?.pop() {
            None => Ok(()),
            Some(Changed { name }) => Err(Error::conflict(format_args!(
                "a value of the type {} was renamed meanwhile; try again",
                printable(&name)
            ))),
        }
    }

    /// The definitions, with those of `strays` although they are members of extensions.
    pub(crate) async fn schema(
        &self,
        version: PostgresVersion,
        strays: &BTreeSet<ObjectId>,
    ) -> Result<Vec<Entry>> {
        let mut dump = Command::new(Binaries::find(version)?.path("pg_dump"));
        dump.args(["--format=custom", "--schema-only", "--encoding=UTF8"]);
        dump.arg(format!("--lock-wait-timeout={LOCK_TIMEOUT_MS}"));
        let mut reader = self.another_session().await?;
        reader.begin().await?;
        reader.run(&self.import()).await?;
        let output = relay::run(reader, &mut dump, |query| without_members(query, strays)).await;
        let output = output.context("reading the source's schema")?;
        if !output.status.success() {
            return Err(Error::invalid(printable(String::from_utf8_lossy(&output.stderr).trim())));
        }
        archive::entries(&output.stdout)
    }
}

/// No option has `pg_dump` define a member of an extension, so its questions for those, and for the
/// privileges that they came with, are narrowed. Should it ever ask in other words, the comparison
/// finds what is missing.
fn without_members(query: &str, strays: &BTreeSet<ObjectId>) -> String {
    const MEMBERS: &str = "SELECT classid, objid, refobjid FROM pg_depend WHERE refclassid = \
        'pg_extension'::regclass AND deptype = 'e'";
    const PRIVILEGES: &str =
        "SELECT objoid, classoid, objsubid, privtype, initprivs FROM pg_init_privs";
    let rows = strays.iter().map(|[catalog, id]| format!(", ({catalog}::oid, {id}::oid)"));
    let members = format!(
        "{MEMBERS} AND (classid, objid) NOT IN (VALUES (0::oid, 0::oid){})",
        String::from_iter(rows)
    );
    match query.strip_prefix(MEMBERS) {
        Some(order) => members + order,
        // An extension's script may also have granted on what is no member, such as its schema.
        None if query == PRIVILEGES => format!(
            "{query} WHERE privtype <> 'e' OR (classoid, objoid) IN (SELECT classid, objid FROM ({members}) it)"
        ),
        None => query.into(),
    }
}

/// Leaves `session` in a transaction whose snapshot was taken after every table was locked. A table
/// that is truncated or rewritten looks empty to older snapshots.
async fn lock_tables(session: &mut Reader) -> Result<Vec<Relation>> {
    for _ in 0..ATTEMPTS {
        let before: Vec<Relation> = session.rows(Relation::QUERY).await?;
        check_readable(before.iter().filter(|it| !it.is_member))?;
        let tables = before.iter().filter(|it| it.needs_lock());
        let locks = tables.map(|it| format!("LOCK ONLY {} IN ACCESS SHARE MODE;", it.name));
        session.end().await?;
        session.begin().await?;
        session.run(&String::from_iter(locks)).await.context("locking the source's tables")?;
        let relations: Vec<Relation> = session.rows(Relation::QUERY).await?;
        if relations.iter().all(|it| it.is_locked || !it.needs_lock()) {
            return Ok(relations);
        }
        session.end().await?;
        session.begin().await?;
    }
    Err(Error::busy("the source keeps making new tables"))
}

fn check_readable<'a>(relations: impl Iterator<Item = &'a Relation> + Clone) -> Result<()> {
    let names = |is_wanted: fn(&Relation) -> bool| {
        let read =
            relations.clone().filter(|it| it.kind != Kind::MaterializedView && is_wanted(it));
        printable(&Vec::from_iter(read.map(|it| &*it.name)).join(", "))
    };
    match (&*names(|it| !it.is_readable), &*names(|it| it.is_thinned)) {
        ("", "") => Ok(()),
        ("", thinned) => Err(Error::denied(format_args!(
            "row security would hide rows of {thinned}; use a role with BYPASSRLS"
        ))),
        (closed, _) => Err(Error::denied(format_args!(
            "the source's role cannot read {closed}; grant it pg_read_all_data"
        ))),
    }
}
