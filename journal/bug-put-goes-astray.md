# A put that goes to another S3 server is confirmed

**Open.**

**Seen** in a unit test, after a reading. The endpoint led to another server for a put, and to the cluster's own for [the read of the mark](bug-unmounted-object-store.md)
that follows. The put was confirmed, and acceptors trim WAL on that word. The other server must accept the cluster's credentials, and have a bucket of the same name.

**Cause.** S3 cannot make a put depend on another object, so the put and the mark are two requests.

**Tried.** Reading the object back after the mark caught this case. The put was lost as before once the endpoint led elsewhere for that read too, as a balancer's
can. It also adds a round trip to every put, and would fail a put whose object another node has just deleted. So it narrows the gap and cannot close it. It was left out, since there
was no time to test those costs under faults.

**Test.** `an_endpoint_that_leads_elsewhere_for_one_put_loses_nothing` is expected to fail.
