"""The chart after a restore, whose kept branch is young, and after an undeletion under the name of a deleted parent.
The control uses other names.
"""

from lib.console import *

c = Small("--pageservers", 1)
c.tenant("shop")
c.fork("shop/early")
c.do("shop/early", "protect"), c.do("shop/early", "unprotect"), c.delete("shop/early")
for parent, fork in ("staging", "pr-1"), ("qa", "pr-2"), ("dev", "pr-3"):
    c.fork("shop/" + parent)
    c.fork("shop/" + fork, parent)
c.delete("shop/staging"), c.delete("shop/qa")
c.fork("shop/" + ("other" if CONTROL else "staging"))
time.sleep(1)
c.do("shop/pr-1", "restore", {"at": c.lsn("shop/pr-1"), "keep_as": "kept"})
c.do("shop/dev", "reset")
c.do("shop/main", "restore", {"at": c.lsn("shop/main"), "keep_as": "old-main"})
say(c.cli("branch", "undelete", "shop/early", "--as", "another" if CONTROL else "qa", check=False)[:60])
b = Browser(c)
b.open("shop")
names = [it["name"] for it in c.api("GET", "/tenants/shop/branches")["items"]]
hangs = {n: b.js(f"!!document.querySelector('[data-branch={n}]').parentNode.querySelector('.fork')") for n in names}
say(hangs)
b.click("a[href='#/nodes']")
until(b.rows)
c.pause("controller-1"), time.sleep(14), say("paused:", b.value("#notice"), len(b.rows()))
c.resume("controller-1"), time.sleep(10), say("resumed:", b.value("#notice"), len(b.rows()))
verdict(hangs["kept"] or hangs["pr-2"] or not hangs["pr-3"] or not hangs["dev"], f"wrong lines: {hangs}")
