"""In `silt psql shop/main`, `\\! psql -c 'truncate orders'` (or `\\copy ... to program 'psql ...'`) was meant for the
server of the user's own PGHOST or PGSERVICE, where stock psql and 0.2 send it. It now empties main's table.
Control: stock psql with the branch's URL.
"""

from lib.clients import *

local = Stock(15)
c = Cluster()
url = c.tenant("shop")
for it in url, local.url():
    sql(it, "create table orders as select generate_series(1, 10)")
start = ["psql", url] if CONTROL else [SILT, "psql", "shop/main", "--"]
say(
    run(
        c,
        *start,
        "-Xc",
        "\\! psql -Xc 'truncate orders'",
        PGHOST="127.0.0.1",
        PGPORT=str(local.port),
        PGUSER="postgres",
        PGDATABASE="postgres"
    )
)
main, own = [sql(it, "select count(*) from orders")[0][0] for it in (url, local.url())]
say("main:", main, "the user's server:", own)
verdict(main == 0, "the child emptied main")
