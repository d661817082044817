# Sessions were cut that stock Postgres would serve

**Found by** a model's outside test of clients.

## A half-closed pipeline

**Showed.** A client sent a pipeline and closed its sending side. A statement that computed for over 10 ms was rolled back, and the connection ended.

**Cause.** While replies are held, the library [brings forward](../one-round-for-a-pipeline.md) Postgres's check for its client, only to be called. That check takes a half-closed socket for a client that has gone.

**Fix.** Such a check sees only a socket that is broken, or closed both ways, as the host leaves it when it ends a session. The usual check, every 10 s, stays, and the manual now names it.

**Cost.** After a pipeline, one usual check may pass for an early one, so a client that has left can be noticed 10 s later.

**Test.** `a_client_that_has_closed_its_sending_side_gets_all_its_replies`.

## A slow reader

**Open.** Relays give a client 10 s to read what a backend wrote before it ended, so that [unread sessions keep no places](unread-sessions-kept-places.md). Between two relays, that can be megabytes.

| Considered, and not built | Why not |
|---|---|
| Count the 10 s from the last progress | The host sees progress only when the gateway's socket to the client has room again, in steps of about a megabyte. Slower readers would still be cut, and a leaked URL could keep its places by reading slowly |
| Make those steps small, with `TCP_NOTSENT_LOWAT` | A result that now fits in that socket, and so arrives at any speed, would no longer fit |
| Have the host tell the gateway of the backend's end, beside the stream | It would do, but changes the protocol between them |
