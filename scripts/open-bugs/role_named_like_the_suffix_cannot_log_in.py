"""A forwarder refuses the own password of a role whose name ends in `~own`. Control: the role has another name."""

from lib.branches import *

role = "reader" if CONTROL else "reader~own"
c = Small("--pageservers", 1)
sql(c.tenant("t"), f"create role \"{role}\" login password 'secret'")
proxy = subprocess.Popen([SILT, "proxy", "t/main"], env=c.env, stdout=subprocess.PIPE, text=True)
atexit.register(proxy.kill)
url = proxy.stdout.readline().strip()
sql(url, "select")
ok, result, _ = attempt(sql, psycopg.conninfo.make_conninfo(url, user=role, password="secret"), "select user")
verdict(result != [(role,)], f"the login gives: {result}")
