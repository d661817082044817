"""In a copy over SQL, a view, a generated column and a check call another function than in the source.

Steps: the source has `score(integer)` in a language that `app` may not use, as one in C or PL/Python is, and
`score(numeric)` in SQL. A view, a generated column and a check call the first. Import the source without
`--partial`.
Expected: a refusal, as when the second function does not exist. Or the same answers.
Got: the import succeeds. It names the function, but not what depends on it. All three now call `score(numeric)`, so
the view and the stored column have other values, and the check lets a bad row in.
Cause: crates/logical/src/plan.rs:32 lets a function be left out, and counts on its dependents to fail. They are
parsed again, and an implicit cast finds the overload. Nothing looks at the source's dependencies.
Control: the first function is in SQL, and gives the same results.
"""

from lib.faults import *

source, c = Stock(), Small()
body = "LANGUAGE sql AS 'SELECT hashint4($1)'" if CONTROL else "LANGUAGE internal AS 'hashint4'"
sql(
    source.owner,
    f"""
    CREATE FUNCTION score(integer) RETURNS integer IMMUTABLE STRICT {body};
    CREATE FUNCTION score(numeric) RETURNS integer IMMUTABLE STRICT LANGUAGE sql AS 'SELECT round($1)::integer';
    CREATE TABLE items (id int PRIMARY KEY CHECK (score(id) <> hashint4(99)),
        points int GENERATED ALWAYS AS (score(id)) STORED);
    INSERT INTO items VALUES (1), (2);
    CREATE VIEW scores AS SELECT id, score(id) FROM items""",
)
code, printed = c.run("tenant", "import", "shop", "--from", source.reader)
say(printed)
if code and not CONTROL and "--partial" in printed:
    verdict(False, "")
if code:
    unreached("the import failed")
wrong = []
for what, query in {
    "view": "TABLE scores ORDER BY id",
    "generated column": "TABLE items ORDER BY id",
    "check": "INSERT INTO items VALUES (99) RETURNING id",
}.items():
    there, here = [
        result if ok else "refused"
        for ok, result, _ in (attempt(sql, url, query) for url in (source.owner, c.url("shop/main")))
    ]
    say(f"{what}: source {there}, copy {here}")
    if there != here:
        wrong.append(what)
verdict(wrong, "these differ from the source: " + ", ".join(wrong))
