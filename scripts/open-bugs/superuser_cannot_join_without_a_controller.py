"""With no controller, the superuser cannot join a compute that only `app` has used. Control: it has used it too."""

from lib.disasters import *

c, url = with_one_row()
admin = c.cli("url", "t/main", "--admin")
if CONTROL:
    rows(admin)
c.kill("controller-1")
rows(url) == [1] or unreached("app cannot log in either")
ok, error, _ = attempt(rows, admin)
verdict(not ok, f"the login fails: {error}")
