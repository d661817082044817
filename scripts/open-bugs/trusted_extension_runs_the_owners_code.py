"""Once an operator trusts `earthdistance`, its script checks a domain of `app`'s as a superuser.

The check reads the compute's own PG_VERSION, which `app` may not. Control: only `cube` is trusted.
"""

from lib.faults import *

c = Small("--pageservers", 1, trusted_extensions="cube" if CONTROL else "cube,earthdistance")
url = c.tenant("t", 15)
sql(
    url,
    "create extension cube",
    "create schema own",
    "create domain own.reader as int check (pg_read_file('PG_VERSION')::bool)",
    "create type own.cube as (field own.reader)",
    "create function own.cube_is_point(own.cube) returns bool return true",
    "create function own.cube_dim(own.cube) returns int return 1",
)
answer = str(attempt(sql, url, "create extension earthdistance schema own version '1.1'")[1])
say(answer)
verdict('boolean: "15' in answer, "app has read a file of the server's")
