//! Builds and analyzes the indexes whose functions are less immutable than they say.
//!
//! The source may have made such an index on an empty table, and filled it row by row, with the
//! rights and the search path of each writer.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use silt_base::{Context, Result};
use tokio_postgres::error::SqlState;

use crate::connection::Session;
use crate::plan::Plan;
use crate::printable;
use crate::rehearsal::Target;
use crate::step::Step;

/// A function that reads its own table has the planner open the unfinished index, and one that
/// reads another role's table has no grant yet.
const CURABLE: [SqlState; 2] = [SqlState::DATA_CORRUPTED, SqlState::INSUFFICIENT_PRIVILEGE];
const LENDER: &str = "silt_index_builder";

impl Plan {
    pub(crate) async fn build_late(
        &self,
        target: &Target,
        session: &Session,
        index: &Step,
    ) -> Result<()> {
        let built = match session.client.batch_execute(&index.sql).await {
            Err(error) if error.code().is_some_and(|code| CURABLE.contains(code)) => {
                self.build_concurrently(&target.session().await?, index).await
            }
            outcome => outcome.map_err(|it| session.failure(it)),
        };
        built.context(printable(&index.what))
    }

    /// The planner passes over an index that is built in this way. That takes several transactions,
    /// so the settings stay with `session`.
    async fn build_concurrently(&self, session: &Session, index: &Step) -> Result<()> {
        let entry = index.entry.as_ref().expect("an index comes from the dump");
        let (before, after) = index.sql.split_once(&entry.create).expect("its step makes it");
        let owner = escape_identifier(&entry.owner);
        let lend =
            format!("CREATE ROLE {LENDER} IN ROLE pg_read_all_data; GRANT {LENDER} TO {owner};");
        session.run(&[&lend, before, &self.snapshot.environment.keep()].concat()).await?;
        session.run(&entry.create.replacen(" INDEX ", " INDEX CONCURRENTLY ", 1)).await?;
        session.run(&format!("{after} DROP ROLE {LENDER}")).await
    }
}

/// From Postgres 17 on, `ANALYZE` finds no short name in the function of an index. Given a list of
/// columns, it leaves the indexes out.
pub fn analyze(table: &str) -> String {
    let name = escape_literal(table);
    let block = format!(
        "BEGIN ANALYZE {table};
        EXCEPTION WHEN syntax_error_or_access_rule_violation THEN EXECUTE (
            SELECT pg_catalog.format('ANALYZE %s (%s)', {name},
                pg_catalog.string_agg(pg_catalog.quote_ident(attname), ', '))
            FROM pg_catalog.pg_attribute
            WHERE attrelid = {name}::pg_catalog.regclass AND attnum > 0 AND NOT attisdropped);
        END"
    );
    format!("DO {}", escape_literal(&block))
}
