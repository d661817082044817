"""Under `silt run --driver sqlalchemy-asyncpg`, Alembic's usual `env.py` cannot take `DATABASE_URL`.

Steps: `alembic init -t async`, add `config.set_main_option("sqlalchemy.url", os.environ["DATABASE_URL"])`, and run
`alembic upgrade head`. That call stores the URL in Python's ConfigParser, which is all that this script does.
Expected: the migration runs, as with stock Postgres's URL. Got: "ValueError: invalid interpolation syntax", with
the password, since the URL holds `%`. The other two forms for SQLAlchemy have no `%`, but no host before the slash
either.
Control: `--driver libpq`.
Cause: `PostgresUrl::in_syntax_of` (crates/api) moves the hosts into settings even when there is one host and no
TLS.
Fix to try: for such a URL, change only the scheme.
"""

from lib.faults import *

COMMAND = """
import configparser, os, urllib.parse
url = os.environ["DATABASE_URL"]
configparser.ConfigParser().set("DEFAULT", "sqlalchemy.url", url)
parts = urllib.parse.urlsplit(url)
assert parts.hostname and not parts.query, "it has no host, or has settings"
"""
c = Small("--pageservers", 1)
c.tenant("shop")
wrong = 0
for driver in ["libpq"] if CONTROL else ["sqlalchemy-asyncpg", "sqlalchemy-psycopg"]:
    code, said = c.run("run", "shop/main", "--driver", driver, "--", sys.executable, "-c", COMMAND)
    errors = [line for line in said.splitlines() if line.startswith(("ValueError", "AssertionError"))]
    code == 0 or errors or unreached(said)
    say(driver, *errors)
    wrong += code
verdict(wrong, "the URL is not plain")
