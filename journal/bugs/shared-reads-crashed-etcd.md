# Shared reads crashed etcd 3.5

**How it showed.** Two controllers forked and deleted branches on three members of etcd 3.5.1, whose leader was paused for 200 ms at a time. Within half a minute all three members
had ended with "panic: unexpected error during txn", and the error "context canceled".

**Cause.** Reads that ran side by side [left as one transaction that only reads](../sharing-requests-to-etcd.md). A controller gives a read up as soon as two other members agree.
etcd 3.5.0 to 3.5.4 panic if such a transaction is cancelled while it runs (etcd's issue 14110), and 3.5.5 and 3.5.6 can as they log it (14891). The tests run on 3.4, which ignores the cancellation.

**Fix.** Each read is a request of its own again, and chores no longer wait for a tick to read.

**Not chosen.** Never cancelling a shared read: a controller that dies cancels it all the same. Refusing those releases: a cluster that runs on one must be able to upgrade.

**Cost.** Sharing had saved about 4 of a run's 41 reads, and a quarter of an idle cluster's.

**Test.** `reads_side_by_side_share_no_request_and_each_gets_its_own_rows`.
