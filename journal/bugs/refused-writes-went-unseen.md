# A catalog or a store that refused writes went unseen

**The fault.** Both checks only read, so a full etcd or a full bucket passed them. `silt status` showed only verdicts, and a fault that all nodes share leads to none.

**The fix.** Controllers already write the time to the catalog every 2 s, and that is now a check. For object storage, a put on a timer would cost an idle cluster
money and fill a versioned bucket. So a node puts a probe only after one of its real puts has failed, until one succeeds. Neither check takes a node out.

**The limits.** An idle cluster notices nothing until it writes. Nor is a store noticed that refuses by name.

**Later.** The probe had four bytes, so a store that refused only layers passed it. It is now as large as the largest put that has failed, and is emptied once it passes.
Counting failed uploads instead would cost no bytes, but could not tell when the store has recovered, if nothing retries.
That probe also followed a put that had only run out of time. Over a link of 1.5 MB a second it then competed with the layers, whose second attempt ran out of time too: an upload of 90 MB, which took 114 s in 0.3,
had not ended after 160 s. A model's outside check found that. A timeout now brings a probe of one byte, so a store that only *hangs* on large objects is not reported by this check.

**Tests.** `a_put_that_ran_out_of_time_brings_no_large_probe_onto_the_link`, `a_catalog_that_refuses_writes_is_reported`, `a_store_that_refuses_writes_is_reported_until_it_takes_them_again`,
`a_store_that_refuses_only_layers_fails_the_check_of_writes_until_it_takes_them`.
