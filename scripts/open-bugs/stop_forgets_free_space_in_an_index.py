"""After a clean stop, a GiST index grows although a vacuum had freed its pages. Control: there is no stop."""

from lib.faults import *

FILL = "insert into t select point(n, n) from generate_series(1, 50000) n"
SIZE = "select pg_relation_size('i') / 8192"
c = Small("--pageservers", 1, postgres_settings="autovacuum=off")
url = c.tenant("t")
before = one(url, "create table t (p point)", "create index i on t using gist (p)", FILL, SIZE)
sql(url, "delete from t", *["vacuum t", "select txid_current()"] * 3)
if not CONTROL:
    c.cli("compute", "stop", "t/main")
after = one(url, FILL, SIZE)
say(f"{before} pages, and {after} with the same rows again")
verdict(after > before * 1.5, "the index has not used its free pages")
