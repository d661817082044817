# Connections that say nothing

Every port bounded the connections that had not shown credentials: 4,096 for nodes and the gateway,
8,192 of any kind for HTTP. When the bound was reached the port stopped accepting, until a time-out
freed a place. That protects the process and not its users. While writing the tests that abuse each
port, it became plain from the code that the bound itself was the attack.

Measured on one machine: open silent sockets, then time one honest client.

| Port, silent sockets | Stop accepting | Turn out the oldest |
|---|---|---|
| gateway, 5,000 | 9.9 s | 1.0 s |
| HTTP API, 9,000 | 19.7 s | 1.5 s |

The old times are the ports' time-outs, and an attacker who reconnects would keep them up for good.
A node dials for only three seconds, so there the same flood would have been an outage.

**Chosen:** one `Lobby` for all three kinds of port. When it is full, the stranger that has waited
longest is closed, but not before it has had a second. Without that grace, a rush of honest clients,
such as all computes after an acceptor restarts, would close each other's handshakes. An HTTP
connection leaves the lobby with its first request that carries a signed token, so a long import is
never turned out.

**Not built:** a limit for each address. Behind a load balancer all clients have one address.

**Long greetings.** A stranger on a node's port could send a greeting of 1 MiB, since a deep lineage
travels in a compute's token, so a full lobby could hold 4 GiB. A shared budget for long greetings
would have let strangers keep deep branches out. Now a stranger gets 8 KiB, and a longer token comes
second, after the token of the host that runs the compute. That costs no round trip, and a second
signature check only for deep lineages. What remains is the TLS library's buffers for each stranger.
