"""`silt diff` fails for a tenant of Postgres 16 to 18 if `pg_dump` on the PATH is older, though the right one is
installed.

Steps: have Debian's Postgres 15 on the PATH, and 18 where docs/postgres-versions.md says that Silt looks for it.
Make a tenant of 18 and a fork, and compare the two.
Expected: "The schemas are the same."
Got: "pg_dumpall: error: aborting because of server version mismatch". With --exit-code that is 1, which is also the
code for "the schemas differ".
Cause: crates/silt/src/commands/diff/mod.rs:110 and connect.rs:70 run the bare name. An import finds the version's
own programs, with Binaries::find.
Control: a tenant of 15.
"""

from lib.copies import *

c = Cluster()
c.env["PATH"] = programs(15) + ":/usr/bin:/bin"
c.tenant("shop", postgres="15" if CONTROL else "18")
c.fork("shop/pr-7")
code, printed = silt(c, "diff", "shop/main", "shop/pr-7", "--exit-code")
say(f"exit code {code}:", printed)
if code and "version" not in printed:
    unreached("it failed for another reason")
verdict(code, "two equal branches cannot be compared")
