"""A copy over SQL of Postgres 18 fails if an inherited NOT NULL is still NOT VALID.

Steps: a parent table with a child that has NULLs. ALTER TABLE parent ADD CONSTRAINT ... NOT NULL ... NOT VALID, as
in the first half of a migration. Import.
Expected: it is copied, as by `pg_dump | psql`.
Got: "copying public.child: null value in column ... violates not-null constraint", after the rehearsal has passed.
Cause: `pg_dump` calls that entry CONSTRAINT, so crates/logical/src/plan.rs:274 runs it once the parent has its own
rows. It reaches the children, which are still being loaded.
Control: the same as a CHECK that is NOT VALID.
"""

from lib.copies import *

source, c = Stock(18), Cluster()
owner, reader = source.shop()
sql(
    owner,
    "CREATE TABLE parent (n int, body text); CREATE TABLE child () INHERITS (parent)",
    "INSERT INTO child SELECT nullif(n % 10, 0), md5(n::text) FROM generate_series(1, 1000000) n",
    f"ALTER TABLE parent ADD CONSTRAINT needed {'CHECK (n IS NOT NULL)' if CONTROL else 'NOT NULL n'} NOT VALID",
)
for name in ("first", "second", "third"):  # It is a race, which the child rarely wins.
    code, printed = silt(c, "tenant", "import", name, "--from", reader, "--sessions", 4)
    say(printed.splitlines()[-1])
    if code and "not-null" not in printed:
        unreached("it failed for another reason")
    if code or sql(c.url(name + "/main"), "SELECT count(*) FROM parent") != [(1_000_000,)]:
        verdict(True, "a sound source cannot be copied")
verdict(False, "")
