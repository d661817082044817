"""After a refresh with a stricter rule the originals can still be read, and the refresh does not say so.

Steps: import with `phone = "keep"`, and make a fork. Change the rule to "hide", and refresh. With a tenant's token,
read the fork, and undelete the former `main`.
Expected: no original can be read. The manual promises to keep both, so it is enough that the refresh warns and says
how to purge them.
Got: the refresh says only that it is done. The fork and the undeleted branch have every phone number.
Cause: the swap (crates/silt/src/commands/import/logical.rs:120) keeps the old timeline, and no rules are stored to
compare with.
Control: the first import has the stricter rule too.
"""

from lib.faults import *

source, c = Stock(), Small()
sql(source.owner, "CREATE TABLE users AS SELECT n AS id, '+44 7700 900' || n AS phone FROM generate_series(100, 199) n")


def rules(rule):
    return source.rules(f'[public.users]\nid = "keep"\nphone = "{rule}"\n')


c.cli("tenant", "import", "shop", "--from", source.reader, "--masking", rules("hide" if CONTROL else "keep"))
fork = c.fork("shop/pr-1")
code, printed = c.run("tenant", "import", "shop", "--from", source.reader, "--masking", rules("hide"), "--refresh")
say(printed)
if not CONTROL and "purge" in printed:
    verdict(False, "")
if code:
    unreached("the refresh failed")


def originals(url):
    return one(url, "SELECT count(*) FROM users WHERE phone LIKE '+44 7700 900%'")


if originals(c.url("shop/main")):
    unreached("`main` is not masked")
c.env.update(SILT_URL="http://" + c.base, SILT_TOKEN=c.cli("token", "create", "--tenant", "shop").split()[0])
say(c.run("branch", "undelete", "shop/main", "--as", "former")[1].split("postgres")[0])
del c.env["SILT_URL"], c.env["SILT_TOKEN"]
found = {"the fork": attempt(originals, fork), "the former main": attempt(lambda: originals(c.url("shop/former")))}
say({name: result[1] for name, result in found.items()})
shown = [name for name, (ok, count, _) in found.items() if ok and count]
verdict(shown, "with no warning, the originals stay in " + " and ".join(shown))
