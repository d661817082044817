//! Which unlogged rows a fork must have: all that its parent had at that moment, or none. It must have
//! all if no statement can have changed an unlogged relation since the parent's last clean stop.

use silt_base::Result;

use super::pair::Pair;
use crate::schema::CONTROL_DATABASE;
use crate::script::Statement;

/// A statement with one of these words can change an unlogged relation that it does not name.
const FAR_REACHING: [&str; 6] =
    ["unlogged", "vacuum", "reindex", "cluster", "database", "prepared"];

/// Puts a row in the table by which [`has_rows`] tells the two outcomes apart. It is empty only if no
/// saved rows count, so this voids none.
pub async fn fill_sentinel(pair: &Pair) -> Result<()> {
    if !has_rows(&pair.url).await? {
        pair.connect(CONTROL_DATABASE).await?.rows("insert into sentinel default values").await?;
    }
    Ok(())
}

/// Whether the branch at `url` has its unlogged rows.
pub async fn has_rows(url: &str) -> Result<bool> {
    let control = super::pair::connect_to_silt(url, CONTROL_DATABASE).await?;
    Ok(control.value("select exists (table sentinel)").await? == "t")
}

/// It judges by the statement's words and the reference's catalog, and asks Silt nothing.
pub async fn may_change(pair: &Pair, Statement { session, sql }: &Statement) -> Result<bool> {
    let reference = pair.reference.connect("admin", &session.database).await?;
    let names = reference.rows("select relname from pg_class where relpersistence = 'u'").await?;
    let mut words = sql.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    Ok(words.any(|word| FAR_REACHING.contains(&word) || names.iter().any(|name| name == word)))
}
