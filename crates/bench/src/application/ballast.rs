//! Tables and ancestors that no query needs, to show what their mere number costs.

use silt_base::Result;

use crate::harness::{Branch, Session};

/// Each takes locks until its transaction ends.
const TABLES_PER_COMMIT: usize = 200;

/// Makes `count` tables, each with an index and one row.
pub async fn add_tables(session: &Session, count: u64) -> Result<()> {
    let create =
        |n| format!("create table t{n} (id bigint primary key); insert into t{n} values (1);");
    for statements in Vec::from_iter((0..count).map(create)).chunks(TABLES_PER_COMMIT) {
        session.text(&statements.concat()).await?;
    }
    Ok(())
}

/// Returns the last of a line of `count` forks from `branch`, each written once and uploaded.
pub async fn add_ancestors(mut branch: Branch, count: u64) -> Result<Branch> {
    for level in 1..=count {
        branch = branch.fork(format!("level-{level}"), None).await?;
        let session = branch.connect().await?;
        session.text("create table if not exists levels (level bigint)").await?;
        session.text(&format!("insert into levels values ({level})")).await?;
        session.expect("select count(*) from levels", &level.to_string()).await?;
        branch.stop_compute().await?;
        branch.upload().await?;
    }
    Ok(branch)
}
