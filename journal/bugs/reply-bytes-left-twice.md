# The end of a reply left twice

**Showed.** With TLS, a client of `silt proxy` sent requests without reading, until the backend's socket was full just at the reply to a `BEGIN`. It then got the last 14 bytes of that reply twice, and lost its framing.
A model's review of the library's structure predicted it, and a model's outside test of the forwarder showed it.

**Cause.** Postgres offers the same bytes again after a full socket, and the library judged them again each time. Three buffers relied on the verdict being the same: the held replies, the unsent `Hold`, and the unsent TLS record.
The second verdict put a `Hold` in front. TLS finished its old record, which had none, and 14 bytes of that record were counted as the `Hold`.

**Fix.** The three buffers are now one queue, `Outbox`. Bytes are judged, followed and given their `Hold` once, as they enter it. If the socket is full, Postgres is told so and waits as it always does.
Its next write only drains the queue, and is then told how many bytes the first had taken. After any other error nothing more leaves, since Postgres has dropped the rest of its message.

| Option | Why not |
|---|---|
| Allow no `Hold` while a record is unsent | mends this pair of buffers, and leaves every other verdict free to change |
| Tell Postgres that queued bytes are sent | it would go on to wait for a request, while the client waits for the reply |
| Wait for room inside the library | Postgres could not end a session whose client never reads |

**Cost.** One more copy of each reply, in pieces of at most 64 kB. While a part of a write is unsent, the host adds no last error, even if the socket happened to fill between two messages.

**Tests.** `each_byte_leaves_once_wherever_the_socket_is_full` plays a forwarded session once for every byte of its replies, with and without TLS. Before the fix it failed at the first byte of the reply to `BEGIN`.
`nothing_follows_a_reply_that_has_failed` and `the_host_adds_no_last_word_to_a_part_of_a_reply` cover the other ends of a write.
