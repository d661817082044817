//! Sequences may skip ahead after a crash, and not after a clean stop. They may never go back.

use silt_base::{Error, Result};

use super::checks::DATABASES;
use super::pair::{Pair, Session};
use crate::schema::CONTROL_DATABASE;

/// Postgres's `SEQ_LOG_VALS`: how many values beyond the cached ones a WAL record reserves.
const VALUES_LOGGED_AHEAD: i64 = 32;

/// What came before a compute's start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum After {
    CleanStop,
    /// Or a fork of a running compute.
    Crash,
}

/// Checks every sequence of a compute that has just started, and moves the reference's to match.
/// Silt's are only read, since writing one would log it anew and hide a fault.
pub async fn align(pair: &Pair, after: After) -> Result<()> {
    let control = pair.connect(CONTROL_DATABASE).await?;
    align_database(pair, &control, after).await?;
    for database in control.rows(DATABASES).await? {
        let session = pair.connect(&database).await?;
        align_database(pair, &session, after).await.map_err(|error| error.context(database))?;
    }
    Ok(())
}

async fn align_database(pair: &Pair, session: &Session, after: After) -> Result<()> {
    let list = "select relname, relpersistence, seqincrement, seqcache \
        from pg_sequence join pg_class on oid = seqrelid where relpersistence <> 't'";
    for row in session.rows(list).await? {
        let [name, persistence, increment, cache] = row.split('|').collect::<Vec<_>>()[..] else {
            unreachable!("the query has four columns");
        };
        if pair.is_read_only && persistence == "u" {
            continue;
        }
        let next = format!("select last_value + is_called::int * {increment} from {name}");
        let expected = integer(&session.reference.value(&next).await?)?;
        let found = integer(&session.silt.value(&next).await?)?;
        let (increment, cache) = (integer(increment)?, integer(cache)?);
        let skipped = (found - expected) / increment;
        let complaint = if (found - expected) % increment != 0 {
            "is out of step"
        } else if skipped < 0 {
            "went back"
        } else if skipped > 0 && after == After::CleanStop {
            "skipped at a clean stop"
        } else if skipped > VALUES_LOGGED_AHEAD + cache {
            "skipped more than a crash would"
        } else {
            let set = format!("select setval('{name}', {}, true)", found - increment);
            if skipped > 0 {
                session.reference.rows(&set).await?;
            }
            continue;
        };
        return Err(Error::damaged(format_args!(
            "sequence {name} {complaint}: its next value is {found}, and {expected} on stock"
        )));
    }
    Ok(())
}

fn integer(text: &str) -> Result<i64> {
    text.parse().map_err(|_| Error::internal(format_args!("{text:?} is not an integer")))
}
