# A delayed delete destroyed the name's next branch

**Showed** when a controller was cut from etcd for a second. The client repeated its `delete --if-exists` on the other
controller, was told "not found", and made the branch. The first copy then deleted it.

**Cause.** Only an effect left a receipt. A refusal left nothing that another copy would meet.

**Fix.** `Rows::answer` writes a receipt before a final refusal is given, for every keyed request that changes a
tenant, a branch or a compute, and for "no such tenant" too. A copy that has been held up for half an hour is refused,
since the receipt that would stop it is kept for only one.

**Cost.** A refused change takes one catalog commit, and fails as unavailable while the catalog takes none. Receipts have
an appended field.

**Test.** `a_request_that_was_refused_never_reaches_the_next_owner_of_its_name`; the planted bug is `refusal-leaves-no-receipt`.
