"""The chart draws a fork as the child of a later branch that took its deleted parent's name.

Steps: fork staging (unmasked), pr-1 from it; delete staging; make it anew. Control: the new branch has another
name.
"""

from lib.console import *

c = Small()
c.tenant("shop")
c.fork("shop/staging")
time.sleep(1)
c.fork("shop/pr-1", "staging")
time.sleep(1)
c.delete("shop/staging")
c.fork("shop/" + ("other" if CONTROL else "staging"))
b = Browser(c)
b.open("shop")
line = b.js("document.querySelector('[data-branch=pr-1]').parentNode.querySelector('.fork')?.getAttribute('d')")
say(line)
verdict(line, "pr-1 hangs from a staging that was made after it")
