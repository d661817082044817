"""A token for one masked branch reads the values that an UPDATE had masked before the token was made.

Steps: `main` has analyzed addresses. A fork `masked` overwrites them with UPDATE. Make a token with `--from
masked`, fork with it, and read `pg_stats` there.
Expected: no original. Or the token is refused, or comes with a warning that names `VACUUM FULL ANALYZE`.
Got: the statistics show about a hundred originals. Nothing was said.
Cause: `--from` bounds only the positions that may be forked. Dead rows and `pg_statistic` are in the pages at that
position.
Control: `VACUUM FULL ANALYZE` follows the UPDATE.
"""

from lib.faults import *

c = Small()
main = c.tenant("shop")
sql(
    main,
    "CREATE TABLE users WITH (autovacuum_enabled = off) AS SELECT n AS id, 'person' || n || '@example.com' AS email"
    " FROM generate_series(1, 1000) n",
    "ANALYZE users",
)
masked = c.fork("shop/masked")
sql(masked, "UPDATE users SET email = 'masked' || id")
if CONTROL:
    sql(masked, "VACUUM FULL ANALYZE users")
made = subprocess.run(
    [SILT, "token", "create", "--tenant", "shop", "--forks-only", "--from", "masked"],
    env=c.env,
    capture_output=True,
    text=True,
)
say("the command said:", made.stderr.strip())
if not CONTROL and re.search("VACUUM|statistics", made.stderr):
    verdict(False, "")
if made.returncode:
    unreached("no token")
c.token = made.stdout.split()[0]
fork = c.fork("shop/pr-1", "masked")
if one(fork, "SELECT count(*) FROM users WHERE email LIKE '%@%'"):
    unreached("the rows are not masked")
seen = re.findall(
    r"person\d+@example.com",
    str(sql(fork, "SELECT histogram_bounds::text, most_common_vals::text FROM pg_stats WHERE tablename = 'users'")),
)
verdict(seen, f"the token read {len(seen)} originals, such as {seen[:1]}")
