"""A token with `--from` reads original values by plain SQL, after the masking that access.md prescribes.

Steps: `masked` is a fork of `main`. One table is masked with UPDATE, and another, which CI has no need of, is
emptied with TRUNCATE. Then VACUUM FULL ANALYZE runs, as docs/access.md says, and the token is made. The token forks
`masked`, and selects from `pg_stats` as `app`.
Expected: no original.
Got: about a hundred card numbers, and the common values of every other column. DELETE does the same. They stay in
all forks for as long as the table stays empty.
Control: the second table is masked with UPDATE too.
Cause: ANALYZE leaves a table's statistics as they are when it finds no rows, so the recipe in docs/access.md:20 is
not enough. `create_token` (crates/controller/src/http/tokens.rs:58) checks nothing.
The script runs the statement that docs/access.md names. If the fix is another recipe, put that in RECIPE.
"""

from lib.access import *

RECIPE = ["vacuum full analyze"]

c = Cluster()
sql(
    c.tenant("shop"),
    "create table users as select 'original-' || n || '@example.com' email from generate_series(1, 1000) n",
    "create table cards as select 'original-4111-' || n number from generate_series(1, 1000) n",
    "analyze",
)
sql(
    c.fork("shop/masked"),
    "update users set email = md5(email)",
    "update cards set number = md5(number)" if CONTROL else "truncate cards",
    *RECIPE
)
ok, ci, _ = attempt(token, c, "shop", "--forks-only", "--from", "masked")
if not ok:
    assert not CONTROL and "statistics" in ci, ci
    verdict(False, "")
url = must(c, ci, "POST", "/tenants/shop/branches", {"name": "pr", "from": "masked"})["url"]
seen = sql(
    url,
    """select tablename, value from pg_stats, unnest(histogram_bounds::text::text[]) value
                   where schemaname = 'public' and value like 'original%'""",
)
say(len(seen), "originals, such as", seen[:3])
verdict(seen, "the token's fork shows values from before the masking")
