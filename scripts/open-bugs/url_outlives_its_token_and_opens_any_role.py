"""A URL works after the token that fetched it was revoked, and opens a role that has a password of its own.

Control: the branch's password is rotated too.
"""

from lib.disasters import *

c, url = with_one_row()
sql(url, "create role payroll login password 'its own'")
token = json.loads(c.cli("token", "create", "--tenant", "t", "--json"))
operator, c.token = c.token, token["secret"]
fetched = c.url("t/main")
c.cli("token", "revoke", token["id"])
until(lambda: not attempt(c.url, "t/main")[0]) or unreached("the token still works")
c.token = operator
if CONTROL:
    c.cli("branch", "rotate-password", "t/main")
opened = [role for role in ("app", "payroll") if attempt(sql, fetched.replace("//app.", f"//{role}."), "select 1")[0]]
verdict(opened, f"the revoked token's URL opens {opened}")
