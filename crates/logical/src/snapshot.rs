//! One moment of the source, which any number of sessions can read.

use std::collections::HashSet;

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use silt_base::{Context, Error, PostgresVersion, Result};
use silt_postgres::Binaries;
use tokio::process::Command;

use crate::archive::{self, Entry};
use crate::catalog::{Kind, Relation};
use crate::connection::Server;
use crate::database::Database;
use crate::reader::{LOCK_TIMEOUT_MS, Reader};
use crate::{printable, relay};

const ATTEMPTS: usize = 5;
const OLDEST_SOURCE: u32 = 14;

pub struct Snapshot {
    server: Server,
    /// Its transaction keeps the snapshot, and has a lock on every table.
    pub(crate) session: Reader,
    name: String,
    pub(crate) database: Database,
    pub(crate) relations: Vec<Relation>,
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
        let Exported { name } = session.row("SELECT pg_export_snapshot() AS name").await?;
        Ok(Self { server, session, name, database, relations })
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
    /// schemas. A row's `xmin` shows even a change that was undone.
    pub(crate) async fn check_schemas_unchanged(&self) -> Result<()> {
        #[derive(Deserialize, PartialEq, Eq, Hash)]
        struct Version {
            nspname: String,
            xmin: String,
        }
        let query =
            "SELECT nspname, xmin::text FROM pg_namespace WHERE nspname !~ '^pg_' ORDER BY 1";
        let (then, mut outside) =
            tokio::try_join!(self.session.rows::<Version>(query), self.another_session())?;
        outside.begin().await?;
        let now = HashSet::<Version>::from_iter(outside.rows(query).await?);
        outside.end().await?;
        match then.iter().find(|it| !now.contains(it)) {
            None => Ok(()),
            Some(changed) => Err(Error::conflict(format_args!(
                "the schema {} was changed meanwhile; try again",
                printable(&changed.nspname)
            ))),
        }
    }

    pub(crate) async fn schema(&self, version: PostgresVersion) -> Result<Vec<Entry>> {
        let mut dump = Command::new(Binaries::find(version)?.path("pg_dump"));
        dump.args(["--format=custom", "--schema-only", "--encoding=UTF8"]);
        dump.arg(format!("--lock-wait-timeout={LOCK_TIMEOUT_MS}"));
        let mut reader = self.another_session().await?;
        reader.begin().await?;
        reader.run(&self.import()).await?;
        let output = relay::run(reader, &mut dump).await.context("reading the source's schema")?;
        if !output.status.success() {
            return Err(Error::invalid(printable(String::from_utf8_lossy(&output.stderr).trim())));
        }
        archive::entries(&output.stdout)
    }
}

/// Leaves `session` in a transaction whose snapshot was taken after every table was locked. A table
/// that is truncated or rewritten looks empty to older snapshots.
async fn lock_tables(session: &mut Reader) -> Result<Vec<Relation>> {
    for _ in 0..ATTEMPTS {
        let before: Vec<Relation> = session.rows(Relation::QUERY).await?;
        check_readable(&before)?;
        let tables = before.iter().filter(|it| it.is_table());
        let locks = tables.map(|it| format!("LOCK ONLY {} IN ACCESS SHARE MODE;", it.name));
        session.end().await?;
        session.begin().await?;
        session.run(&String::from_iter(locks)).await.context("locking the source's tables")?;
        let relations: Vec<Relation> = session.rows(Relation::QUERY).await?;
        if relations.iter().all(|it| it.is_locked || !it.is_table()) {
            return Ok(relations);
        }
        session.end().await?;
        session.begin().await?;
    }
    Err(Error::busy("the source keeps making new tables"))
}

fn check_readable(relations: &[Relation]) -> Result<()> {
    let names = |is_wanted: fn(&Relation) -> bool| {
        let read = relations.iter().filter(|it| it.kind != Kind::MaterializedView && is_wanted(it));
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
