//! Compares the generated columns that a load has computed with the source's.
//!
//! `COPY` takes no value for one, and no catalog says what its functions read.

use serde::Deserialize;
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
