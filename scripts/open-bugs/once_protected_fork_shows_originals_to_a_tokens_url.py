"""A token's fork is protected for a while. The reset that was refused then passes, and the URL that the token fetched
reads originals. In the control it is never protected.
"""

from lib.masked_fork import *

c, ci = shop()
url = must(c, ci, "POST", B, {"name": "pr", "from": "masked"})["url"]
for verb in () if CONTROL else ("protect", "unprotect"):
    c.cli("branch", verb, "shop/pr")
c.do("shop/masked", "reset")
say("reset:", c.ask("POST", B + "/pr/reset", {})[0])
ok, count, _ = attempt(originals, url)
verdict(ok and count, f"the token's URL reads {count} originals")
