"""With `PGSSLROOTCERT=system` in the environment, no libpq client under `silt run` can connect.

That is libpq's way, from 16 on, to trust a public authority, so a job that also reaches a hosted database often has
it.
Steps: on the cluster of the five-minute start, set that variable and connect under `silt run`.
Expected: a session. Got: "SSL error: certificate verify failed", since the value makes libpq default to
`verify-full`.
Control: the variable names the file of the system's authorities.
Cause: `give_only_the_fork` (crates/silt/src/commands/run/environment.rs) reads the value as a path, finds no file,
and leaves it. By that code, a cluster with a certificate from a public authority takes the same path; this was not
run.
Fix to try: treat `system` as the system's file of authorities, and add the forwarder's to it.
"""

from lib.faults import *

psycopg.pq.version() >= 160000 or unreached("libpq is older than 16")
c = Small("--pageservers", 1)
c.tenant("shop")
c.env["PGSSLROOTCERT"] = "/etc/ssl/certs/ca-certificates.crt" if CONTROL else "system"
COMMAND = "import os, psycopg; psycopg.connect(os.environ['DATABASE_URL']).execute('select 1')"
code, said = c.run("run", "shop/main", "--", sys.executable, "-c", COMMAND)
errors = [line for line in said.splitlines() if line.startswith("psycopg.")]
code == 0 or errors or unreached(said)
say(*errors[-1:])
verdict(code, "the run cannot connect")
