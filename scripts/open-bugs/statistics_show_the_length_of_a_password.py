"""The spaces that end a statement in `pg_stat_statements` show the length of its hidden constants.

Control: the passwords have the same length.
"""

from lib.branches import *

c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, "create extension pg_stat_statements; create role watcher in role pg_monitor; grant watcher to app")
sql(url, f"create role a password '{'x' * 20}'", f"create role b password '{'x' * (20 if CONTROL else 40)}'")
shown = sql(url, "set role watcher", "select query from pg_stat_statements where query ~ '^create role [ab] '")
len(shown) == 2 or unreached(shown)
verdict(len(shown[0][0]) != len(shown[1][0]), f"their lengths differ: {shown}")
