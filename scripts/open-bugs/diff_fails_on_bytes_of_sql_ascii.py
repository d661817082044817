"""`silt diff` fails on SQL_ASCII bytes if `app` may not read some table. Control: no revocation."""

from lib.branches import *

c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, "create database old encoding SQL_ASCII locale 'C' template template0")
sql(psycopg.conninfo.make_conninfo(url, dbname="old"), r"create table z (); comment on table z is E'caf\xe9'",
    "select" if CONTROL else "revoke all on z from app")
printed = c.cli("diff", "t/main", "t/main", check=False)
verdict("are the same" not in printed, printed[-150:])
