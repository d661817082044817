# A catalog or a store that refused writes went unseen

**The fault.** Both checks only read, so a full etcd or a full bucket passed them. `silt status` showed only verdicts, and a fault that all nodes share leads to none.

**The fix.** Controllers already write the time to the catalog every 2 s, and that is now a check. For object storage, a put on a timer would cost an idle cluster
money and fill a versioned bucket. So a node puts a probe only after one of its real puts has failed, until one succeeds. Neither check takes a node out.

**The limits.** An idle cluster notices nothing until it writes. Nor is a store noticed that takes four bytes and refuses a layer.

**Tests.** `a_catalog_that_refuses_writes_is_reported`, `a_store_that_refuses_writes_is_reported_until_it_takes_them_again`.
