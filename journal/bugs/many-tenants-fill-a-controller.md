# Many tenants together could fill a controller's places

**Seen** in a unit test, after a reading. Tenants that each held all the requests they could filled the pool of 4,096, and one that held none was refused.

**Cause.** The pool is bounded, and a holder's share shrinks only when it next asks. About `2 * sqrt(capacity)` greedy holders fill it, and more if each has one token.

**Fix.** The pools of tenants' connections, requests and logins have a reserve as large as themselves, which only a tenant that holds nothing gets into, with one place.
To end a request of the largest holder would have given the same one place, and needs every request to be safe to cut.

**What is left** is a limit: about 4,200 tenants that each keep a place busy fill the reserve too. Ending requests would have met it at 4,096. Only an operator makes tenants.

**Cost.** A controller may hold twice as many requests.

**Test.** `many_tenants_together_lock_no_other_out`.
