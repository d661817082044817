# A session kept its locks for 15 minutes after its gateway's machine vanished

**Seen.** When a zone was lost, a primary on a surviving host stopped. One backend was idle in a transaction, and its host was
still retransmitting to a gateway that no longer existed.

**Cause.** Keepalive does not probe while bytes are in flight. Sessions have no `TCP_USER_TIMEOUT`, since that would also end a
client that is only slow to read. A killed process does not show this, because its kernel answers with a reset.

**Fix.** The host ends a relayed session whose peer has answered no retransmission for 10 s. Counting unanswered window probes
too was tried, and ended a live peer.

**Test.** `a_backend_loses_its_client_when_the_gateways_machine_vanishes`.

**Cost.** One descriptor, and a system call every 2 s, for each relayed session. A cut of over 10 s between gateway and host now
ends a busy session, as it ended an idle one.
