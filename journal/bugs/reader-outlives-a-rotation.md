# A read-only compute that no controller reaches outlives a rotation

**Open** for a reset, a restore and a deletion, which do not wait for such a host.

**Seen** in a test, after a reading. A host was out of reach, and `rotate-password` succeeded. With the controller then down, an old read-only URL opened a new session on that host.
It shows only its one position, and commits nothing. A model's outside test of rotations needed only one split for it, and found the same of a branch's own URL
while full acceptors had made that read-only.

**Cause.** A writer on such a host is fenced at the acceptors, but a read-only compute asks none. And a gateway goes by the password that it remembers while no controller answers.

The read-only fallback did ask them, but only for the head and the seal, which a rotation does not change.

**Fix.** The fallback also compares the term, so the election that deposes a writer ends it too. A timeline remembers each read-only compute whose lease ended without its host's word,
also before the rotation. The passwords change at once, but the request fails until each such host has answered, was declared off or was removed.

**Not chosen.** A lease for readers would end them whenever controllers are down, and they are promised to go on. Asking every host would let any dead one fail all rotations.

**Cost.** A rotation can wait for an operator. A fallback ends after any election, and its clients reconnect. A controller of 0.2 forgets the list when it rewrites the row.

**Tests.** `a_rotation_succeeds_only_once_it_has_reached_every_read_only_compute`, `a_rotation_waits_for_no_reader_on_a_host_that_is_declared_off`,
`a_new_password_fences_a_read_only_fallback_that_no_controller_reaches`.
