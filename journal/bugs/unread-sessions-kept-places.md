# Clients that stopped reading kept their places in the gateway

**Seen.** With TLS, unread sessions of a leaked URL kept the owner out after a rotation, until the gateway restarted.

**Cause.** A relay saw its backend's end only by reading, and did not read while it was stuck writing to the client.

**Fix.** It looks at the server's socket each second, and ends 10 s after that has closed. A host on another machine then
resets its connection to the gateway, since an orderly close would wait behind the unread replies.

**Tests.** `a_client_that_stops_reading_…` in `ports/gateway.rs`, for both paths. They also show that a slow reader of a live backend is spared.

**Cost.** One more descriptor for each relay. A client has 10 s to read what a backend wrote before it ended.
