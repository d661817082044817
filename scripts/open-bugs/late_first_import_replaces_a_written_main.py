"""A first import stands still. The team fills its empty `main` by other means, and commits. The import wakes, exits 0
and replaces that `main`.

Control: the team writes after the import has ended.
"""

from lib.clients import *

source = Stock(15)
owner, reader = source.shop()
sql(
    owner,
    "create function slow() returns bool language sql as $$select current_database() <> 'app' or pg_catalog.pg_sleep(4)"
    " is not null$$",
    "create table orders (id int check (public.slow()))",
    "insert into orders values (1)",
)
c = Cluster()
p = subprocess.Popen(
    [SILT, "tenant", "import", "shop", "--from", reader],
    env=c.env,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
atexit.register(p.kill)
while not attempt(c.api, "GET", c.b("shop/main"))[0]:
    if p.poll() is not None:
        unreached(p.stdout.read())
    time.sleep(0.1)
p.wait() if CONTROL else p.send_signal(signal.SIGSTOP)
url = c.url("shop/main")
sql(url, "create table work as select generate_series(1, 1000)")
p.send_signal(signal.SIGCONT)
say("the import:", p.communicate()[0][-400:], p.returncode)
rows = attempt(sql, url, "select count(*) from work")
say(rows)
say(c.cli("branch", "list", "shop", "--deleted"))
verdict(not rows[0] and "does not exist" in rows[1], "the first import replaced a main with commits")
