//! Keys as people write them.

use silt_base::{Error, Key, Result};

use super::{DATABASE, Database, FREE_SPACE, PREPARED, SIZE, STATUS};
use crate::slru::Slru;
use crate::{Fork, PageId};

/// In the order of [`Fork::ALL`].
const FORK_NAMES: [&str; 4] = ["main", "fsm", "vm", "init"];

/// Reads what [`describe`] writes.
pub fn parse(text: &str) -> Result<Key> {
    parse_fields(&text.split('/').collect::<Vec<_>>()).ok_or_else(|| {
        Error::invalid(format_args!(
            "{text:?} is not a key: use TABLESPACE/DATABASE/FILENODE/FORK/BLOCK, like \
             1663/5/16384/main/0 (forks: main, fsm, vm, init), or a status page, like pg_xact/0"
        ))
    })
}

fn parse_fields(fields: &[&str]) -> Option<Key> {
    let database = |tablespace: &str, id: &str| {
        Some(Database { tablespace: tablespace.parse().ok()?, id: id.parse().ok()? })
    };
    match *fields {
        [tablespace, id, number, fork, last] => {
            let relation = database(tablespace, id)?.relation(number.parse().ok()?);
            let fork = Fork::ALL[FORK_NAMES.iter().position(|name| *name == fork)?];
            match last {
                "size" => Some(relation.size_key(fork)),
                block => Some(relation.page(fork, block.parse().ok()?).key()),
            }
        }
        [tablespace, id, "map"] => Some(database(tablespace, id)?.key()),
        ["pg_twophase", xid] => Some(super::prepared(xid.parse().ok()?)),
        [ref directory @ .., page] => {
            Some(Slru::of_directory(&directory.join("/"))?.key(page.parse().ok()?))
        }
        [] => None,
    }
}

/// Names `key` like `1663/5/16384/main/0`, `1663/5/16384/vm/size` or `pg_xact/7`.
pub fn describe(key: Key) -> String {
    let fork = |page: PageId| format!("{}/{}", page.relation, FORK_NAMES[page.fork as usize]);
    let Database { tablespace, id } = Database::of_key(key);
    match (key.kind, PageId::of_key(key), Slru::ALL.get(key.object as usize)) {
        (Key::STRIPED | FREE_SPACE, Ok(page), _) => format!("{}/{}", fork(page), page.block),
        (SIZE, Ok(page), _) => format!("{}/size", fork(page)),
        (STATUS, _, Some(slru)) => format!("{}/{}", slru.directory(), key.block),
        (DATABASE, ..) => format!("{tablespace}/{id}/map"),
        (PREPARED, ..) => format!("pg_twophase/{}", key.object),
        _ => key.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_survive_the_round_trip() {
        for name in [
            "1663/5/16384/main/0",
            "1664/0/1262/fsm/2",
            "1663/5/16384/vm/size",
            "1663/5/map",
            "pg_multixact/members/9",
            "pg_twophase/731",
        ] {
            assert_eq!(describe(parse(name).unwrap()), name);
        }
    }

    #[test]
    fn malformed_names_are_refused() {
        for name in ["", "1663/5/16384", "1663/5/16384/heap/0", "1663/5/1/main/-1", "pg_wal/0"] {
            assert!(parse(name).is_err(), "{name}");
        }
    }
}
