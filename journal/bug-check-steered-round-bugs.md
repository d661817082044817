# The check of the promises steered round known bugs

**Seen** by reading. An old disk had a round to itself, so a witness was always in reach. Nothing lost a mount, repeated a
request late, or dropped many files.

**Fix.** The check has [those faults](../docs/promises.md#the-faults) now, and old disks overlap with others.

**Test.** On `83129c8`, three old disks with no witness broke promises 1, 3 and 4 within 40 s.

**Left.** Only one acceptor's machine ever restarts, since for another an operator might have to vouch.
