//! Reads a compute's schema for a controller, which compares two moments of a fork.
//!
//! It first lists a number for each object that changes with any of its rows in the catalogs, and then
//! defines only the objects whose numbers differ.

use std::sync::Arc;

use silt_base::{Error, Result};
use silt_postgres::spell;
use silt_wire::protocol::reports::{Definition, SchemaObject};
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use crate::postmaster::{AdminSession, failed};
use crate::session::Sessions;

/// Enough for a million objects. Postgres may be hostile.
const RECEIVED_BYTES_MAX: u64 = 48 << 20;

/// The catalogs whose objects `definitions.sql` has words for, in one database and among all.
const WORDED: &str =
    "class constraint extension namespace policy proc rewrite statistic_ext trigger type";
const WORDED_SHARED: &str = "authid database";
/// The others that have objects.
const UNWORDED: &str = "am amop amproc cast collation conversion default_acl event_trigger \
    foreign_data_wrapper foreign_server language opclass operator opfamily publication \
    publication_namespace publication_rel transform ts_config ts_dict ts_parser ts_template user_mapping";
const UNWORDED_SHARED: &str = "parameter_acl subscription tablespace";

/// Catalogs with parts of objects, each after the catalog and the OID of that object.
const PARTS: [&str; 14] = [
    "'pg_class'::regclass, attrelid, xmin from pg_attribute",
    "'pg_class'::regclass, adrelid, xmin from pg_attrdef",
    "'pg_class'::regclass, indexrelid, xmin from pg_index",
    "'pg_class'::regclass, inhrelid, xmin from pg_inherits",
    "'pg_class'::regclass, partrelid, xmin from pg_partitioned_table",
    "'pg_class'::regclass, ftrelid, xmin from pg_foreign_table",
    "'pg_class'::regclass, seqrelid, xmin from pg_sequence",
    "'pg_class'::regclass, ev_class, xmin from pg_rewrite",
    "'pg_type'::regclass, enumtypid, xmin from pg_enum",
    "'pg_proc'::regclass, aggfnoid::oid, xmin from pg_aggregate",
    "'pg_ts_config'::regclass, mapcfg, xmin from pg_ts_config_map",
    "classid, objid, xmin from pg_depend",
    "classoid, objoid, xmin from pg_description",
    "classoid, objoid, xmin from pg_seclabel",
];
const SHARED_PARTS: [&str; 4] = [
    "'pg_authid'::regclass, member, xmin from pg_auth_members",
    "'pg_authid'::regclass, setrole, xmin from pg_db_role_setting where setrole <> 0",
    "'pg_database'::regclass, setdatabase, xmin from pg_db_role_setting where setrole = 0",
    "classoid, objoid, xmin from pg_shdescription",
];

/// A prepared transaction keeps its locks in a read-only compute too. And both sides must word the same
/// definition alike, whatever the fork has set for its database.
const SETTINGS: &str = "set lock_timeout = '5s'; set standard_conforming_strings = on; \
    set quote_all_identifiers = off; set timezone = 'UTC'; set datestyle = 'iso'; \
    set intervalstyle = 'postgres'; set extra_float_digits = 1; set bytea_output = 'hex'";

/// A limit of -2 marks a database that is half dropped.
const OPEN_DATABASE: &str = "select namesend(datname) from pg_database where oid = $1 and datallowconn and datconnlimit <> -2";

fn union(selections: impl Iterator<Item = String>) -> String {
    Vec::from_iter(selections).join(" union all ")
}

fn catalogs(lists: [&'static str; 2]) -> impl Iterator<Item = String> {
    lists.into_iter().flat_map(str::split_whitespace).map(|name| format!("pg_{name}"))
}

/// `None` if the database takes no connections. Any will do for zero.
async fn enter(sessions: &Arc<Sessions>, database: u32) -> Result<Option<AdminSession>> {
    let any = sessions.open_admin().await?;
    let found = match database {
        0 => any.client.query_typed("select namesend(current_database())", &[]).await,
        _ => any.client.query_typed(OPEN_DATABASE, &[(&database, Type::OID)]).await,
    };
    let Some(row) = found.map_err(failed)?.pop() else { return Ok(None) };
    let (name, backend) = (row.try_get(0).map_err(failed)?, sessions.connect_host()?);
    let session = AdminSession::enter_with_limit(name, backend, RECEIVED_BYTES_MAX).await?;
    session.client.batch_execute(SETTINGS).await.map_err(failed)?;
    Ok(Some(session))
}

/// Every object that is not as Postgres's bootstrap left it, with a number that changes when it does.
/// Zero stands for the objects that all databases share.
pub async fn list(
    sessions: &Arc<Sessions>,
    database: u32,
) -> Result<Option<Vec<(SchemaObject, i64)>>> {
    let _keeps_it_awake = sessions.admit_client()?;
    let Some(session) = enter(sessions, database).await? else { return Ok(None) };
    let (whole, parts) = match database {
        0 => ([WORDED_SHARED, UNWORDED_SHARED], &SHARED_PARTS[..]),
        _ => ([WORDED, UNWORDED], &PARTS[..]),
    };
    let whole = catalogs(whole).map(|name| format!("select tableoid, oid, xmin from {name}"));
    let rows = union(whole.chain(parts.iter().map(|part| format!("select {part}"))));
    let query = format!(
        "select catalog, id, sum(hashtext(writer::text)) from ({rows}) it (catalog, id, writer) \
         where writer <> '1' group by 1, 2"
    );
    let read = |row: &Row| {
        Ok((SchemaObject { catalog: row.try_get(0)?, oid: row.try_get(1)? }, row.try_get(2)?))
    };
    let rows = session.client.query_typed(&query, &[]).await.map_err(failed)?;
    rows.iter().map(read).collect::<Result<_, _>>().map(Some).map_err(failed)
}

/// Leaves out those that do not exist, and those that others imply.
pub async fn define(
    sessions: &Arc<Sessions>,
    database: u32,
    objects: &[SchemaObject],
) -> Result<Vec<Definition>> {
    let _keeps_it_awake = sessions.admit_client()?;
    let closed = || Error::conflict("the database takes no connections");
    let session = enter(sessions, database).await?.ok_or_else(closed)?;
    let others = catalogs([UNWORDED, UNWORDED_SHARED]).map(|name| {
        format!("select tableoid, oid, to_jsonb(it) from {name} it where oid = any($2)")
    });
    let query = include_str!("definitions.sql").replace("OTHER_CATALOGS", &union(others));
    let (catalogs, ids): (Vec<_>, Vec<_>) = objects.iter().map(|it| (it.catalog, it.oid)).unzip();
    let rows = session
        .client
        .query_typed(&query, &[(&catalogs, Type::OID_ARRAY), (&ids, Type::OID_ARRAY)])
        .await;
    let read = |row: &Row| {
        let text = |column| row.try_get(column).map(spell);
        Ok(Definition { identity: text(0)?, text: text(1)?, is_extensions: row.try_get(2)? })
    };
    rows.map_err(failed)?.iter().map(read).collect::<Result<_, _>>().map_err(failed)
}
