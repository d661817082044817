"""A copy with the default --sessions through a pool of 8 takes every connection, leaves them idle in transactions, and
waits for more. Other clients of the pool stall until PgBouncer's query_wait_timeout (120 s by default, 20 s here);
then the copy fails. Control: a pool of 20.
"""

from lib.clients import *

source = Stock(15)
owner, _ = source.shop()
sql(owner, "create table orders as select generate_series(1, 1000) id")
# The reset makes this pooler safe for 0.2 too.
url = pooler(
    source, f"default_pool_size={20 if CONTROL else 8}", "query_wait_timeout=20", "server_reset_query_always=1"
)
c = Cluster()
waits, done = [], False


def production():
    while not done:
        waits.append(attempt(sql, url, "select count(*) from public.orders"))
        time.sleep(0.2)


t = threading.Thread(target=production, daemon=True)
t.start()
code, words = silt(c, "tenant", "import", "shop", "--from", url)
done = True
t.join()
worst = max(it[2] for it in waits)
say(code, words[-300:])
say("production's longest wait:", worst)
verdict(code and worst > 15, f"production stood still for {worst} s, and the copy failed")
