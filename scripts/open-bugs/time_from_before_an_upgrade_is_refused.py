"""A time that 0.1 served on a branch which it had restored is refused after the upgrade.

Needs root. Control: each recorded moment is asked for by its LSN.
"""

from lib.releases import *

own_network()
c, answers = upgraded(FIRST_RELEASE)
tries = [attempt(c.url, it["branch"], it["lsn" if CONTROL else "time"]) for it in answers["moments"]]
refusals = [answer for ok, answer, _ in tries if not ok]
len(refusals) < len(tries) or unreached(refusals[0])
verdict(refusals, f"{len(refusals)} of {len(tries)} moments are refused: {refusals}")
