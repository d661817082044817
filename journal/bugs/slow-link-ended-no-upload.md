# Over a slow link no upload ended

**Found by** a model's outside test of the leads that earlier tests had left.

**Showed** at 1.5 MB a second to S3: every put of a layer timed out after 30 s and began again. A download had the same limit.

**Cause.** The client's timeout covered a whole request, with its body.

**Fix.** It now bounds silence: the wait for an answer, and each pause in its body. `object_store` shows no progress of a put, so puts of
256 KiB or more share a patience. It grows fourfold when one runs out of time, up to 32 minutes, and halves with each put that is fast for its size.

**Not taken.** A limit that grows with the size makes every lost put on a sound link cost minutes. A client of Silt's own could see progress, but would have to repeat
what the library makes of the `AWS_*` settings.

**Cost.** The first puts over a slow link are wasted. Just after a long outage, a large put that the store took and never answers waits longer than 30 s.
A node has a second pool of connections.

**Tests.** `a_slow_link_carries_a_layer_both_ways`, `requests_to_a_silent_store_end`.
