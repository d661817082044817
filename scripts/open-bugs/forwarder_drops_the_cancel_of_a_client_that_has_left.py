"""Through a forwarder, a statement commits although its client has hung up and cancelled it.

Steps: a client starts a block that raises two notices, works for three seconds, and then deletes a table's rows.
The client gives up: it closes its socket, and sends its cancel request just after the second notice.
Expected: the rows stay, as on stock Postgres and on a direct URL (try the arguments `stock` and `direct`). There
the backend ends as soon as it cannot write. Got: through `silt proxy` the rows are deleted.
Control: the block raises no notice, so the forwarder still knows the key, and the cancel works.
Cause: crates/forwarder/src/relay/mod.rs, `Relay::handle`, returns at the first write to the client that fails. That
closes the connection to the backend in order, so the backend's next write succeeds and it notices nothing. It also
ends `run_session` in local.rs, whose `Registration` forgets the key, so `Cancels::deliver` drops the request.
Fix to try: when the client cannot be written to, reset the connection to the backend, and keep the key until the
backend has hung up or for a minute. The gateway's relay (`lanes::relay`) has the same shape.
"""

from lib.faults import *
from lib.operators import spawn
from lib.wire import *

if "stock" in sys.argv:
    direct = url = Stock().owner
else:
    c = Small()
    direct = url = c.tenant("shop")
    if "direct" not in sys.argv:
        spawn([SILT, "proxy", "shop/main"], c.dir + "/proxy.log", env=c.env)
        url = until(lambda: re.search(r"postgresql://\S+", open(c.dir + "/proxy.log").read())[0]) or unreached(
            "no proxy"
        )
sql(direct, "create table orders as select generate_series(1, 100) as id")

step = "perform pg_sleep(0.5);" + ("" if CONTROL else "raise notice 'working';")
client = Wire(url)
client.send(query(f"do $$ begin {step} {step} perform pg_sleep(3); delete from orders; end $$"))
time.sleep(0.2)
client.close()
time.sleep(1.5)
if one(direct, "select count(*) from orders") != 100:
    unreached("the machine is too slow")
with socket.create_connection(client.at) as cancel:
    cancel.sendall(struct.pack("!II", 16, 80877102) + client.key)
    cancel.recv(1)
BUSY = "select count(*) from pg_stat_activity where state = 'active' and query like 'do %'"
until(lambda: one(direct, BUSY) == 0) or unreached("the block does not end")
rows = one(direct, "select count(*) from orders")
say(rows, "rows of 100")
verdict(rows != 100, "the cancelled statement has committed")
