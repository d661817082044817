"""A branch's log keeps a password that an error quotes as a bad value. Control: the error does not quote it."""

from lib.branches import *

c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, f"create table users (id int, password {'text' if CONTROL else 'int'})")
attempt(sql, url, "update users set id = 1 / 0, password = 'open-sesame'")
until(lambda: "update users" in c.cli("logs", "t/main")) or unreached("the statement is not logged")
verdict("open-sesame" in c.cli("logs", "t/main"), "the log has the password")
