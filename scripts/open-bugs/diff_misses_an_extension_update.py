"""`silt diff` calls two schemas the same although a migration has updated an extension.

Steps: `main` has pg_trgm 1.3. On a fork, `app` runs ALTER EXTENSION pg_trgm UPDATE, which adds functions and
operators.
Expected: a difference, and exit code 1.
Got: "The schemas are the same.", and exit code 0.
Cause: `pg_dump` writes CREATE EXTENSION without a version. crates/silt/src/commands/diff/mod.rs:26-28 adds only the
invalid indexes to it.
Control: the fork creates another extension.
"""

from lib.copies import *

c = Cluster()
c.env["PATH"] = programs(15) + ":/usr/bin:/bin"
main = c.tenant("shop", postgres="15")
sql(main, "CREATE EXTENSION pg_trgm VERSION '1.3'")
fork = c.fork("shop/pr-7")
sql(fork, "CREATE EXTENSION citext" if CONTROL else "ALTER EXTENSION pg_trgm UPDATE")
functions = [
    sql(url, "SELECT count(*) FROM pg_proc WHERE pronamespace = 'public'::regnamespace")[0][0] for url in (main, fork)
]
say("functions in public:", functions)
code, printed = silt(c, "diff", "shop/main", "shop/pr-7", "--exit-code")
say(f"exit code {code}:", printed[:300])
if functions[0] == functions[1] or printed.startswith("error"):
    unreached("nothing was compared")
verdict(code == 0, "different schemas are called the same")
