# A repeat that overlapped its request answered with the state before

**Found by** a model's outside test of clients.

**The fault.** Two copies of a request came within milliseconds under one key. `rotate-password` then gave the URL that it had just voided, and `protect` said `protected: false`.

**The cause.** On the embedded catalog or one member of etcd, a transaction that only read was not checked at its end. This one saw the old branch and the new receipt.

**The fix.** Every such transaction that has read more than one key reads them again, as it did on several members. Reading the receipt first would have mended only these requests.

**The cost.** On those catalogs, one more round of reads for each such transaction, and a retry if a row has changed. Those of a fork, a login and a deletion guess, and were checked already.

**Test.** `reads_from_two_moments_are_not_confirmed`, on both stores.
