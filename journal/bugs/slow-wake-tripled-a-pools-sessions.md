# After a slow wake, a pool behind a forwarder ran out of connections

**How it showed.** 90 clients connected through `silt proxy` while a wake took 5 s. 53 of them got "remaining connection slots are reserved".
Directly, all 90 connected. No release had this fault.

**Cause.** The forwarder could not tell a slow wake from a frozen gateway. Every two seconds it began the same session once more, and kept the
earlier attempts, so each client had three backends when the compute came up. libpq hangs up before it tries the next host.

**Fix.** A gateway that reaches a controller sends `Waiting` twice a second. Only the attempt that has the session's turn asks for a backend, and it
loses the turn only by failing, or by two seconds of silence. Hanging up as libpq does was the other option. That still starts backends for
attempts that have gone, and leaves sessions on the second gateway, a hop further away.

**Cost.** If the first gateway reaches a controller but not the compute's host, a session waits for its refusal, about ten seconds, and not two.
A gateway of 0.3 gives no sign of life that shows through TLS, so once it has answered a login it keeps the turn for up to 90 s.

**Test.** `forwarded/wakes.rs` in `crates/silt/tests/end_to_end`.
