"""An import of a running server silently loses unlogged rows, if their table is empty at the two moments when it
looks.

Steps: one transaction stores an order and queues its job in an unlogged table, and a worker later moves the job to
a logged one. So every order has a job in one of the two. Import the server without `--partial`. An order comes as
the base backup begins, and the worker takes its job just after the backup's end. A relay before the source holds
the import's connections until each has happened. A job that is taken any earlier is in the backup's WAL, and
arrives.
Expected: the import stops and names the queue. Got: it succeeds and names nothing, and the tenant has an order
without a job, a state in which the source never was.
Control: the worker leaves the job in the queue.
Cause: `in_copy` in crates/postgres/src/image/lost_rows.rs asks the source whether the table has rows now, which is
after the copy has been recovered and sanitized. The first survey comes before the backup. Neither sees the backup's
moment.
Fix to try: take a table for empty only if it has no pages and the same file in both surveys.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
sql(source.owner, "create table orders (id int); create unlogged table queue (id int); create table done (id int)")
steps = []


def before_passing_on(request):
    is_login = b"user\0" in request and b"replication\0" not in request
    if not steps and b"BASE_BACKUP" in request:
        sql(source.owner, "with new as (insert into orders values (1) returning id) insert into queue table new")
        steps.append("order")
    elif steps == ["order"] and is_login and until(lambda: not sql(source.owner, "table pg_stat_replication"), 5):
        CONTROL or sql(source.owner, "with job as (delete from queue returning id) insert into done table job")
        steps.append("job")


def carry(sender, receiver, look=len):
    while data := sender.recv(1 << 16):
        look(data)
        receiver.sendall(data)
    receiver.shutdown(socket.SHUT_WR)


def serve():
    while True:
        client, server = relay.accept()[0], socket.create_connection(("127.0.0.1", source.port))
        background(carry, client, server, before_passing_on)
        background(carry, server, client)


relay = socket.create_server(("127.0.0.1", 0))
background(serve)
code, printed = c.run(
    "tenant", "import", "shop", "--from", f"postgresql://postgres@127.0.0.1:{relay.getsockname()[1]}/shop"
)
steps == ["order", "job"] or unreached(f"only {steps} happened: {printed}")
if code:
    "public.queue" in printed or unreached(printed)
    verdict(False, "the import stops, and names the queue")
QUERY = "select (select count(*) from orders), (select count(*) from queue) + (select count(*) from done)"
orders, jobs = sql(c.url("shop/main"), QUERY)[0]
say(f"the tenant has {orders} orders and {jobs} jobs, and the source {sql(source.owner, QUERY)[0]}")
orders or unreached("the order came after the backup")
jobs < orders or unreached("the job was taken before the backup's end")
verdict(True, "a row of the unlogged table is lost, and the import does not say so")
