//! Checks the generated columns that a load has computed.
//!
//! `COPY` takes no value for one, and no catalog says what its functions read.

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use serde::de::IgnoredAny;
use silt_base::Result;

use crate::catalog::Relation;
use crate::connection::Session;
use crate::plan::{Omission, Plan};
use crate::reader::Reader;

/// In all else, the sessions of both sides spell values alike.
const SAME_ZONE: &str = "SET LOCAL timezone = 'UTC'";

#[derive(Deserialize)]
struct Digest {
    sums: Vec<Option<String>>,
}

impl Plan {
    /// Whether the table's rows on the branch are the source's, so that the two can be compared.
    pub(crate) fn is_comparable(&self, table: &Relation) -> bool {
        self.masking.is_none() && !table.is_routed_by_oid
    }

    /// For a table that is not: which of its [`Relation::computed`] columns differ from their own
    /// expressions, now that all tables have their rows.
    pub(crate) async fn outdated_columns(
        &self,
        table: &Relation,
        target: &Session,
    ) -> Result<Vec<Omission>> {
        #[derive(Deserialize)]
        struct Column {
            name: String,
            /// Postgres prints it for the search path under which it is then read.
            expression: String,
        }
        let Relation { name, root_name, computed, is_routed_by_oid, .. } = table;
        target.run(&self.begin_computing(if *is_routed_by_oid { root_name } else { name })).await?;
        let query = include_str!("sql/generated.sql").replace(":table", &escape_literal(name));
        let (columns, mut outdated) = (target.rows::<Column>(&query).await?, Vec::new());
        for Column { name: column, expression } in
            columns.iter().filter(|it| computed.contains(&it.name))
        {
            // Not every type has an equality.
            let query = format!(
                "SELECT FROM ONLY {name} WHERE ROW({column})::pg_catalog.text COLLATE pg_catalog.\"C\"
                    OPERATOR(pg_catalog.<>) ROW({expression})::pg_catalog.text LIMIT 1"
            );
            if !target.rows::<IgnoredAny>(&query).await?.is_empty() {
                let why = "it is generated, and its functions read rows that were loaded later";
                outdated.push(Omission::essential(&format!("the values of {name}.{column}"), why));
            }
        }
        target.run("ROLLBACK").await.and(Ok(outdated))
    }

    /// Which of the [`Relation::computed`] columns of `table` have other values in `target`.
    pub(crate) async fn differing_columns(
        &self,
        table: &Relation,
        source: &mut Reader,
        target: &Session,
    ) -> Result<Vec<Omission>> {
        let sum = |it| format!("sum(hashtextextended(ROW({it})::text COLLATE \"C\", 0))::text");
        let sums = Vec::from_iter(table.computed.iter().map(sum)).join(", ");
        let selection = format!("ARRAY[{sums}] AS sums");
        let original = async {
            source.begin().await?;
            let begin = self.snapshot.begin_reading(&table.name);
            source.run(&format!("{begin}; {SAME_ZONE}")).await?;
            let digest: Digest = source.row(&table.select(&selection, "true")).await?;
            source.end().await.and(Ok(digest.sums))
        };
        let copy = async {
            target.run(&format!("BEGIN; {SAME_ZONE}")).await?;
            let query = format!("SELECT {selection} FROM ONLY {}", table.name);
            let digest: Digest = target.row(&query).await?;
            target.run("COMMIT").await.and(Ok(digest.sums))
        };
        let (original, copy) = tokio::try_join!(original, copy)?;
        let columns = table.computed.iter().enumerate();
        let differing = columns.filter(|(at, _)| original.get(*at) != copy.get(*at));
        let omission = |(_, it)| Omission {
            what: format!("the values of {}.{it}", table.name),
            why: "it is generated, and its functions give other values here".into(),
            is_essential: true,
        };
        Ok(differing.map(omission).collect())
    }
}
