"""An import stores the `client_encoding` of its own URL for every role and database of the tenant.

Steps: the database is in LATIN1, and an old client names no encoding, so it gets LATIN1. Import the running server
by a URL that ends in `?client_encoding=utf8`, as an application's often does. Read a name by the old client.
Expected: the bytes of `Müller` in LATIN1. Got: those of UTF-8, which it shows as `MÃ¼ller`. The import says
nothing.
Control: the URL has no such parameter.
Cause: `for_replication` in crates/postgres/src/image/server.rs clears `options` and `PGCLIENTENCODING`, but not
that parameter. `of_server` in settings/running.rs then finds a value other than the default in `SHOW ALL`, and
takes it for the server's.
Fix to try: add `.with("client_encoding", "")` there.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
sql(source.owner, "create database legacy template template0 encoding latin1 locale 'C'")
sql(source.url("legacy"), "create table customers as select 'Müller' as name")
c.cli("tenant", "import", "shop", "--from", source.url("legacy") + ("" if CONTROL else "?client_encoding=utf8"))


def read(url):
    env = {name: value for name, value in os.environ.items() if name != "PGCLIENTENCODING"}
    command = [source.bin + "/psql", "-XAt", url, "-c", "table customers"]
    return subprocess.run(command, capture_output=True, stdin=subprocess.DEVNULL, env=env, check=True).stdout


expected, got = read(source.url("legacy")), read(c.url("shop/main"))
say("the source sends", expected, "and the tenant", got)
verdict(got != expected, "the client gets other bytes")
