# An acceptor whose replies are steadily slow passes for resumed

**Open.** No data is at risk.

**Seen.** In the simulation, with one acceptor dead and another's replies 2.5 s on their way, a head was never given. With 1.9 s it was.

**Cause.** It is a price of [comparing uptimes](resumed-with-its-memory.md). A reply that is 2 s late shows 2 s too little. Two
acceptors that are slow beside one that is fast fare the same. A link with a round trip of over 3 s could never be dialled anyway.

**Why it stays.** To a client, replies that take some time look just like *requests* that take that time, to a machine that has gone back by
as much. Dating a reply by its request would let the first count, and the second too, which can lose commits.
If only the client's link is slow, a peer could clear the acceptor by a quick greeting that it makes after the reply has arrived. That
takes a further round, and a new request and field in statuses, so a version of the protocol. A writer would need it for each commit. It was not built. Nothing can clear one whose links are all slow. A wider limit only lets longer restores through.

**Test.** `an_acceptor_whose_replies_take_over_two_seconds_counts`, which is expected to fail.
