# A put that went to another S3 server was confirmed

**Partly open.**

**Seen** in a unit test, after a reading. The endpoint led to another server for a put, and to the cluster's own for [the read of the mark](unmounted-object-store.md)
that follows. The put was confirmed, and acceptors trim WAL on that word. The other server must accept the cluster's credentials, and have a bucket of the same name.

**Cause.** The put and the mark are two requests, and nothing showed that one store had answered both.

**Fix.** After the mark, a HEAD must find the put's ETag and size, or else a GET its bytes. "Already exists" must be borne out by a GET.
If not, the put is sent again, three times in all, and then fails as in an outage. It is never reported as "not found".

- The size alone would confirm a stray record of members by a rival's. The ETag alone would fail two nodes that put the same bytes.
- To fail at once would fail sound puts: controllers delete each other's editions. Callers already allow for a put that lands late.
- At first a HEAD that failed made the put fail. A review showed that a proxy which refuses HEADs, or drops their `Content-Length`, then stopped every put.
  Now the GET decides: `a_put_is_checked_even_where_heads_are_refused`.

**Tests.** `an_endpoint_that_leads_elsewhere_for_one_put_loses_nothing` and the four that follow it in
[`endpoints.rs`](../../crates/objects/src/tests/endpoints.rs) failed without the fix. The first had sent every put astray, and now sends one, as its name says.
`an_endpoint_that_leads_elsewhere_for_every_put_confirms_none` has its former case.

**Cost.** A put on S3 takes three round trips instead of two; its effect on throughput was not measured. If the ETags differ or the HEAD fails, the object is downloaded.
A put whose object is deleted or changed at once, three times running, fails and must be retried: of eight tasks that put and deleted one name together, 5 puts in 160 did, and of three, none in 60.
An object that is put again after its deletion is left to the next sweep. After a tenant's last sweep it stays, as that of any late put does.

**Narrowed.** An endpoint that mixes two stores soon sends a read of the mark astray too. A node used to forget that, and its retries then found the
order of requests that fools it. It now believes nothing more until 32 reads of the mark in a row are right, which an endpoint that sends half astray does once in four billion tries:
`an_endpoint_that_was_seen_to_lead_elsewhere_is_not_believed_while_it_alternates`. A sound store pays nothing.

**Still open**, before the first stray read of the mark, and where only a few requests in a hundred go astray. Both tests are expected to fail.

- The put and the HEAD go to the other server, and the read of the mark between them does not: `an_endpoint_that_alternates_between_two_servers_loses_nothing`.
- One listing or miss comes from the other server: `an_endpoint_that_leads_elsewhere_for_one_listing_hides_nothing`. Asking again after the mark would narrow that
  in the same way, and double every listing. It was not tried.

**Can it be closed?** Not by more puts and reads: an endpoint can send all that name the mark to one store, and the rest to the other. One request must show both the mark and
the object. For puts S3 has such requests: a multipart upload lives on one server, and can copy the mark as a part that it then leaves out. That was not tried: it takes at least four
requests for each put, the test server has neither multipart uploads nor copies, and it does nothing for listings. Those would need a mark under every prefix, which is a new layout.
A copy of the mark beside each object, with one listing that must show both, was weighed and not built. Deleting those copies leaves a marker for each put in a bucket with
versioning, which [hides archived WAL](versioned-bucket-hid-the-newest-objects.md); keeping them doubles the objects; and S3's directory buckets list only whole folders.
Credentials that only one store accepts close all of it.

A further, partial fix was [built, but not released](../unreleased-storage-fixes.md).
