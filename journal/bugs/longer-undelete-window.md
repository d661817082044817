# A longer undelete window purged a branch early

**Seen.** A controller that was an hour behind deleted a branch, the tenant's window was raised from 60 s to 195 s, and the branch was
purged within 15 s of the clock's correction.

**Cause.** The purge took the longer of two guesses for the deadline's life. Too long a life dates the deletion before the slow clock's
first reading, where it passes for old.

**Fix.** The deadline must have come by both guesses.

**Test.** `a_longer_undelete_window_makes_no_slow_clocks_deletion_older`.

**Cost.** None.
