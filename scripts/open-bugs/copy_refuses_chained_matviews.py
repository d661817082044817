"""A copy over SQL refuses sound materialized views that read one another. With --partial they arrive unpopulated.

Steps: two sources, each of which `pg_dump | psql` copies whole.
1. A materialized view groups by a primary key. A view reads it, and a second materialized view reads that view.
2. A materialized view divides by a count, and a second one reads it.
Expected: both are copied.
Got: "nothing was copied ... materialized view ... has not been populated".
Cause: 1. crates/logical/src/plan.rs:158 refreshes in the order of the definitions. `pg_dump` puts the first one's
definition after the keys, and a stand-in for the view before, so the second comes first.
2. crates/logical/src/rehearsal.rs:51-55 forgives the division by zero, but leaves that view unpopulated for the
next.
Control: it groups by all columns, and divides by one more.
"""

from lib.copies import *

source, c, refused = Stock(17), Cluster(), []
for name, views in {
    "grouped": f"""CREATE MATERIALIZED VIEW first AS SELECT id, name, count(*)
            FROM people GROUP BY id{", name" * CONTROL};
        CREATE VIEW between_them AS TABLE first; CREATE MATERIALIZED VIEW second AS TABLE between_them""",
    "divided": f"""CREATE MATERIALIZED VIEW first AS SELECT 100 / (count(*) + {int(CONTROL)}) AS share FROM people;
        CREATE MATERIALIZED VIEW second AS TABLE first""",
}.items():
    owner, reader = source.shop(name=name)
    sql(owner, "CREATE TABLE people (id int PRIMARY KEY, name text); INSERT INTO people VALUES (1, 'Ada')", views)
    code, printed = silt(c, "tenant", "import", name, "--from", reader)
    if code and "populated" not in printed:
        unreached(printed)
    say(name + ":", printed.splitlines()[-1] if code else "copied")
    if code or sql(c.url(name + "/main"), "TABLE second") != sql(owner, "TABLE second"):
        refused.append(name)
verdict(refused, "not copied: " + ", ".join(refused))
