"""A request for a read-only URL gets the branch's writable URL if its parameter is misspelt.

Steps: ask for `/url?At=LSN` and `/url?lsn=LSN` in place of `/url?at=LSN`, and delete through each.
Expected: 400, as for an unknown field of a body. Got: a URL of the head, which deletes the rows.
Cause: `UrlQuery` (crates/api/src/types/branch.rs:142) ignores unknown parameters.
Control: the parameter is `at`.
"""

from lib.faults import *

c = Small()
main = c.tenant("t")
sql(main, "CREATE TABLE t AS SELECT 1 AS n")
at = urllib.parse.quote(c.lsn("t/main"), safe="")
wrote = []
for name in ["at"] if CONTROL else ["At", "lsn"]:
    ok, answer, _ = attempt(c.api, "GET", f"{c.b('t/main')}/url?{name}={at}")
    if ok and attempt(sql, answer["url"], "DELETE FROM t")[0]:
        wrote.append(name)
verdict(wrote, "the URL can write: " + ", ".join(wrote))
