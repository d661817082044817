"""With `PGSSLNEGOTIATION=direct` in the environment, no libpq client under `silt run` can connect.

Steps: on a cluster with TLS, set `PGSSLMODE=require` and `PGSSLNEGOTIATION=direct`, and connect under `silt run`.
Expected: a session. Got: 'weak sslmode "prefer" may not be used with sslnegotiation=direct'.
Control: `silt run --direct`.
Cause: `give_only_the_fork` (crates/silt/src/commands/run/environment.rs) removes `PGSSLMODE`, and a forwarder's URL
sets none, but `PGSSLNEGOTIATION` stays.
Fix to try: add that variable to `FOR_OTHER_SERVERS`.
"""

from lib.proxy import *

c = Small("--pageservers", 1, "--tls")
c.cli("tenant", "create", "shop")
c.env.update(PGSSLMODE="require", PGSSLNEGOTIATION="direct")
psycopg.pq.version() >= 170000 or unreached("libpq is older than 17")
COMMAND = "import os, psycopg; psycopg.connect(os.environ['DATABASE_URL']).execute('select 1')"
code, said = c.run("run", "shop/main", *(["--direct"] if CONTROL else []), "--", sys.executable, "-c", COMMAND)
say(*[line for line in said.splitlines() if "psycopg." in line][-1:])
verdict(code, "the run cannot connect")
