# Many tenants together can fill a controller's places

**Open.**

**Seen** in a unit test, after a reading. Tenants that each held all the requests they could filled the pool of 4,096, and one that held none was refused.

**Cause.** The pool is bounded, and a holder's share shrinks only when it next asks. About `2 * sqrt(capacity)` greedy holders fill it, and more if each has one token.

**Not fixed.** It would take ending a request of the largest holder to make room, which was not tried. Only an operator makes tenants, and operators have places of their own.

**Test.** `many_tenants_together_lock_no_other_out` is expected to fail.
