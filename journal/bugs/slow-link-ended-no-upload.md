# Over a slow link no upload ended

**Found by** a model's outside test of the leads that earlier tests had left.

**Showed** at 1.5 MB a second to S3: every put of a layer timed out after 30 s and began again. A download had the same limit.

**Cause.** The client's timeout covered a whole request, with its body.

**Fix.** It now bounds silence: the wait for an answer, and each pause in its body. `object_store` shows no progress of a put, so puts of
256 KiB or more share a patience. It doubles when one runs out of time, up to 8 minutes, and halves with each put that is fast for its size.

**Not taken.** A limit that grows with the size makes every lost put on a sound link cost minutes. A client of Silt's own could see progress, but would have to repeat
what the library makes of the `AWS_*` settings.

**Cost.** The first puts over a slow link are wasted.
A node has a second pool of connections.

**A model's review of the fix** found that growing fourfold, up to 32 minutes, stalled uploads that long after an outage of 12, and that half an answer to a large put held it for ever.

Doubling still stalled them for up to 8 minutes, since a put that a store has swallowed looks like a slow one. So in every fourth timeout of its wait, a copy of the put is sent
beside it, for one timeout. Uploads now resume within four timeouts, unless the link is slow too. The copies take an eighth of a link on which a put lasts that long.

**Tests.** `a_large_put_lands_soon_after_an_outage_of_any_length`, `a_large_put_ends_although_its_answer_breaks_off`, `a_slow_link_carries_a_layer_both_ways`, `requests_to_a_silent_store_end`.
