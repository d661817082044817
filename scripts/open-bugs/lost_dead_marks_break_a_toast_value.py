"""After a clean stop, a committed TOAST value fails with "unexpected chunk number" if it reuses the OID of a deleted
one.

Steps: the same on stock Postgres and on its import. `pg_resetwal` stands in for a wraparound of OIDs. 200 large
values are deleted, and a superuser reads their TOAST table by its index, which marks the entries dead. 200 new
values get the same OIDs. Stop cleanly.
Expected: the values read as before the stop, as on stock Postgres.
Got: "unexpected chunk number 0 (expected 1)". That lasts until a vacuum.
Cause: Postgres's check for a free OID passes over an `LP_DEAD` entry, and that mark then hides the old chunks. A
clean stop does not keep the marks, and nor does an eviction (crates/postgres/src/patch/hints.rs:151). A crash of
stock Postgres can lose them too.
Control: nobody reads the TOAST table, so nothing is marked, and the new values get other OIDs.
"""

from lib.faults import *

source, c = Stock(version(15)), Small()


def values(sign):
    return (
        f"INSERT INTO d SELECT id, (SELECT string_agg(md5({sign}id || '.' || n), '') FROM generate_series(1, 200) n)"
        " FROM generate_series(1, 200) id"
    )


sql(
    source.owner,
    "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 3000)",
    "CREATE TABLE d (id int, body text) WITH (autovacuum_enabled = off)",
    "ALTER TABLE d ALTER body SET STORAGE external",
    values("+"),
)
toast = one(source.owner, "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'd'")
first = one(source.owner, f"SELECT min(chunk_id)::int FROM {toast}")
source.stop()
source.run("pg_resetwal", "-o", "16500", source.data)
c.cli("tenant", "import", "shop", "--from", source.data, "--database", "shop")
source.start()


def survives(name, url, admin, restart):
    sql(
        admin,
        "DO $$ DECLARE o oid; BEGIN LOOP o := lo_create(0); PERFORM lo_unlink(o); COMMIT; EXIT WHEN o::int >="
        f" {first - 1}; END LOOP; END $$",
    )
    sql(url, "DELETE FROM d")
    if not CONTROL:
        sql(
            admin,
            "SET enable_seqscan = off",
            "SET enable_bitmapscan = off",
            f"SELECT count(chunk_data) FROM {toast} WHERE chunk_id > 0",
        )
    sql(url, values("-"))

    def read():
        return attempt(one, url, "SELECT md5(string_agg(body, '' ORDER BY id)) FROM d")[1]

    before = read()
    restart()
    after = read()
    say(f"{name}: {before}, and after the stop {after}")
    if before != after:
        sql(url, "VACUUM d")
        say("after a vacuum:", read())
    return before == after


survives("stock", source.owner, source.owner, lambda: (source.stop(), source.start())) or unreached(
    "stock Postgres fails too"
)
verdict(
    not survives("Silt", c.url("shop/main"), c.admin("shop/main"), lambda: c.cli("compute", "stop", "shop/main")),
    "a clean stop made committed values unreadable",
)
