# The check of the promises steered round known bugs

**Seen** by reading. An old disk had a round to itself, so a witness was always in reach. Under a wrong clock, which never
reached Postgres, times might be wrong and history go four minutes early. Nothing lost a mount, repeated a
request late, or dropped many files.

**Fix.** The check has [those faults](../docs/promises.md#the-faults) now, old disks overlap with others, and a wrong clock excuses nothing.

**Test.** On `83129c8`, three old disks with no witness broke promises 1, 3 and 4 within 40 s. A lost mount left
layers missing, and repeated deletions made branches vanish.

**Left.** Only one acceptor's machine ever restarts, since for another an operator might have to vouch.
