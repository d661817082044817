# Dead acceptors were appointed as witnesses again

**Problem.** With all acceptors killed, a restore once failed because "most acceptors that witness the catalog do not answer", though its controller was free to dismiss them.
Reading the code showed two ways there. A killed acceptor counts as well for 3 s, so the leader appointed the same three again half a second after each dismissal,
and a request that had dismissed them tried only once more. And a request learned why its raise had failed from a flag, which any other raise could clear first.
Had the controller stopped during one of those appointments, no change would have been confirmed until the acceptors were back.

| Option | Why not |
|---|---|
| Tests wait for the first appointment | users meet the same failure, and it comes from the later appointments |
| Wait 3 s after a dismissal | each restart of a controller would leave changes waiting for S3 that long, and a first appointment could still name the dead |

**Fix.** The leader appoints acceptors only if most have just answered it. A request goes on for as long as its raise met silent witnesses and they could be dismissed.
It tells that by a count, which nobody resets.

**Cost.** One round trip for each appointment, in the background.
