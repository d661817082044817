# A read-only compute that no controller reaches outlived a rotation or a deletion

**Seen** in a test, after a reading. A host was out of reach, and `rotate-password` succeeded. With the controller then down, an old read-only URL opened a new session on that host.
It shows only its one position, and commits nothing. A model's outside test of rotations needed only one split for it, and found the same of a branch's own URL
while full acceptors had made that read-only. A later one deleted a branch during such a split, and its read-only URL went on reading. So did one from before a reset or a restore.

**Cause.** A writer on such a host is fenced at the acceptors, but a read-only compute asks none. And a gateway goes by the password that it remembers while no controller answers.

The read-only fallback did ask them, but only for the head and the seal, which a rotation does not change.

**Fix.** The fallback also compares the term, so the election that deposes a writer ends it too. A timeline remembers each read-only compute whose lease ended without its host's word,
also before the rotation. The passwords change at once, but the request fails until each such host has answered, was declared off or was removed.

A deletion of a branch or a tenant, a reset, a restore and a replacement now do the same. Their timeline's row is soon reclaimed, so the commit that moves the name copies
the readers that were not killed into a `stray-readers` row under the names in the URL. Every such request for that name, a repeat or a new one, ends those readers before it succeeds.
A drop that has moved the name itself and found no reader skips that read, so it costs no round trip more.

**Not chosen.** To leave the change unfinished until the host answers would keep a restored `main` down for a dead reader. To keep the timeline's row would hold up a purge.
A lease for readers would end them whenever controllers are down, and they are promised to go on. Asking every host would let any dead one fail all rotations.

**Cost.** Such a request can take effect and yet fail until an operator acts. A fallback ends after any election, and its clients reconnect. A controller of 0.3 waits only in a rotation. A branch that expires has no request to fail.

**Tests.** `a_rotation_succeeds_only_once_it_has_reached_every_read_only_compute`, `whatever_voids_a_read_only_url_succeeds_only_once_it_has_reached_that_compute`,
`a_rotation_waits_for_no_reader_on_a_host_that_is_declared_off`,
`a_new_password_fences_a_read_only_fallback_that_no_controller_reaches`.
