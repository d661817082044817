//! A restarted Postgres must reuse vacuumed space, and must not hunt for space that is gone.

use crate::exported::Exported;
use crate::ingested;

const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY, body text); SELECT setseed(0);";
const PAGES: &str = "SELECT pg_relation_size('t') / 8192";
const THIN_OUT: &str = "DELETE FROM t WHERE id % 2 = 0; VACUUM t;";

fn insert(rows: u32) -> String {
    format!(
        "INSERT INTO t (body)
         SELECT repeat('x', (random() * 400)::int) FROM generate_series(1, {rows});"
    )
}

fn restarted_after(script: &str) -> Exported {
    let memory = ingested(|stock| drop(stock.sql(script)));
    let mut stock = Exported::at(&memory, memory.end());
    stock.start();
    stock
}

#[test]
fn vacuumed_space_is_reused() {
    let stock = restarted_after(&[TABLE, &insert(40_000), THIN_OUT, &insert(8000)].concat());
    let before = stock.sql(PAGES);
    stock.sql(&insert(10_000));
    assert_eq!(stock.sql(PAGES), before);
}

#[test]
fn space_that_is_gone_is_not_searched() {
    // Longer rows than before fill the pages while vacancies are still counted.
    let refill = "INSERT INTO t (body) SELECT repeat('y', 1000) FROM generate_series(1, 6000);";
    let stock = restarted_after(&[TABLE, &insert(40_000), THIN_OUT, refill].concat());
    let visited = stock.sql(
        "BEGIN; INSERT INTO t (body) SELECT repeat('z', 1000) FROM generate_series(1, 10);
         SELECT pg_stat_get_xact_blocks_fetched('t'::regclass); COMMIT;",
    );
    assert!(visited.parse::<u32>().unwrap() < 50, "{visited} pages were visited");
}

#[test]
fn deleted_index_pages_are_reused() {
    let empty_most = "DELETE FROM t WHERE id < 39000; VACUUM t; SELECT txid_current();";
    let stock = restarted_after(&[TABLE, &insert(40_000), empty_most].concat());
    let size = "SELECT pg_relation_size('t_pkey')";
    let before = stock.sql(size);
    stock.sql(&insert(30_000));
    assert_eq!(stock.sql(size), before);
}
