# A cancel was lost behind a balancer

**Found by** a model's outside test of clients.

**Seen.** With two gateways behind a balancer, as in the Helm chart, 12 of 40 cancels were lost, and a cancelled insert committed.

**Cause.** A cancel request has a connection of its own, and names only a key. Only the gateway that carried the session knew that key, and any other hung up without a word.
A gateway also read only the first eight bytes of a key, so a longer one that began with a session's key cancelled it.

**Fix.** Each host keeps the keys of its sessions, whichever gateway they came through. A gateway that does not know a key asks all hosts, and then sends the request to that compute as before.
It gathers keys for 20 ms and asks for them together. So a flood of wrong keys makes no more than 50 calls a second to each host, and turns no right key away.
A key of another length than eight bytes names no session, since the gateway has every client of protocol 3.2 fall back to 3.0.

| Considered, and not built | Why not |
|---|---|
| Ask the other gateways | There are fewer of them than hosts, but one of 0.3 answers no call, and gateways would have to reach each other. They already ping every host |
| Send the request on to the other gateways' Postgres ports | 0.3 would understand it. But each wrong key would open a connection to each gateway, and a draining one closes that port |
| Put the host's name into the key | The process id must stay true, and the 32 bits of the secret have none to spare |
| Keep the keys in the catalog | Each login would write, and a cancel would need a controller |
| `sessionAffinity` in the chart | It mends one balancer, and not a name with two addresses |

**Cost.** A cancel at another gateway takes 20 ms and one round trip more. One with a wrong key, or for a session that has ended, waits for every host: up to 5 s just after a host has hung, and 0.5 s from then on.

**Left open.** During an upgrade, a cancel is still lost if it comes to a gateway of 0.3 that does not carry its session, or if it needs the search and its host runs 0.3.
The session's own gateway may be of either release.

**Tests.** `tls::cancels`.
