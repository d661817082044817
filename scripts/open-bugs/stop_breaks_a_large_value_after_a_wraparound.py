"""A large value that reuses a deleted one's OID fails with "unexpected chunk number" after a clean stop.

A superuser has read the TOAST table through a view that an earlier compute made, and the stop loses the dead marks
which that left in the index. `pg_resetwal` stands for a wraparound of OIDs. Control: the statement names the table.
"""

from lib.faults import *

FILL = "insert into d select id, repeat(md5({}id || ''), 200) from generate_series(1, 200) id"
READ = "select md5(string_agg(body, '' order by id)) from d"
source, c = Stock(15), Small("--pageservers", 1)
sql(
    source.owner,
    "select lo_unlink(lo_create(0)) from generate_series(1, 1000)",
    "create table d (id int, body text) with (autovacuum_enabled = off)",
    "alter table d alter body set storage external",
    FILL.format("+"),
)
toast = one(source.owner, "select reltoastrelid::regclass::text from pg_class where relname = 'd'")
first = one(source.owner, f"select min(chunk_id)::int from {toast}")
source.stop()
source.run("pg_resetwal", "-o", "16500", source.data)
c.cli("tenant", "import", "t", "--from", source.data, "--database", "shop")
url, admin = c.url("t/main"), c.admin("t/main")
sql(admin, f"create view public.chunks as table {toast}")
c.cli("compute", "stop", "t/main")

sql(
    admin,
    f"""do $$ declare o oid; begin loop
        o := lo_create(0); perform lo_unlink(o); exit when o::int >= {first - 1};
    end loop; end $$""",
)
sql(url, "delete from d")
scan = f"select count(chunk_data) from {toast if CONTROL else 'public.chunks'} where chunk_id > 0"
sql(admin, "set enable_seqscan = off", "set enable_bitmapscan = off", scan)
before = one(url, FILL.format("-"), READ)
one(admin, "select min(chunk_id)::int from public.chunks") < first + 200 or unreached("no OID is used again")
c.cli("compute", "stop", "t/main")
after = attempt(one, url, READ)[1]
verdict(after != before, f"after the stop the values give: {after}")
