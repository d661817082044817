"""A transaction with twelve million subtransactions that write fails. It takes minutes. Control: a hundred thousand."""

from lib.faults import *

COUNT = 100_000 if CONTROL else 12_000_000
c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, "create table t ()")
step = "begin insert into t default values; exception when division_by_zero then end"
ok, answer, _ = attempt(sql, url, f"do $$ begin for n in 1..{COUNT} loop {step}; end loop; end $$")
ok or "subtransactions" in answer or unreached(answer)
verdict(not ok, answer)
