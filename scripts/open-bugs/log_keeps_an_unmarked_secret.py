"""A branch's log keeps a secret of a failed statement. Control: the statement calls it a password."""

from lib.branches import *

c = Small("--pageservers", 1)
option = "password" if CONTROL else "api_key"
attempt(sql, c.tenant("t"), f"create user mapping for app server absent options ({option} 'open-sesame')")
until(lambda: "create user mapping" in c.cli("logs", "t/main")) or unreached("the statement is not logged")
verdict("open-sesame" in c.cli("logs", "t/main"), "the log has the secret")
