# A gap of half a minute in a client's network ended its session

**Seen.** A client lost every packet for 35 s inside a transaction. Stock Postgres kept the session, and Silt had ended it.

**Cause.** Clients' sockets had the keepalive of those between nodes: a probe after 10 s, and the end 18 s later.

**Fix.** Between a client or a forwarder and its gateway, probes begin after 20 s and go on for 110 s.

**Cost.** A client that has vanished keeps its locks and its compute for two minutes, and not for 28 s. Stock Postgres takes two hours.
A relayed session still ignores `tcp_keepalives_idle`, since its backend has no TCP socket.

**Test.** `a_client_is_probed_for_longer_than_a_gap_of_90_seconds_wherever_that_begins`.
