# A stop committed statements that it had reported as failed

**Found by** a model's outside test of clients and the gateway.

**The fault.** Eight updates waited for a row's lock when their compute was stopped. All got `FATAL` 57P01, and all were committed, so a client that
repeats one pays twice. Under a plain load on one row, 65 of 71 such statements were committed, and on stock Postgres none of 67.

**The cause.** The host sent the `FATAL` itself and shut the sockets, but signalled Postgres only after a flush. Idle backends saw their sockets close
and freed their locks, and the waiting ones ran on. A commit that was under way got the same error, with only a hint that it might be saved.

**The fix.** Every ending, whether a stop, drain, rotation, displacement, restore, failure or lost gateway, goes through `Session::run`. It now
settles the outcome with the backend, in one atomic word of the session's slot.

| When the host closes the slot | The backend | The client gets |
|---|---|---|
| no commit has begun | aborts and exits at its next commit or `PREPARE TRANSACTION` | 57P01, 57P02 or 53100, which is now true |
| a commit has begun, and its reply is not sent | has 500 ms to send the reply | that reply |
| the same, and the time runs out or the compute dies | is cut off | 08007, `transaction_resolution_unknown`, with the reason |

Sessions close one by one, so a waiter may still get a freed lock and commit. Its client is then told that it has.

**The same mistake elsewhere.**

- `COMMIT PREPARED` and `DROP DATABASE` take effect before their transaction commits, and the drop waits for just the sessions that a stop ends.
  Refusing its commit would leave a database without files. Such commands count as committing from their start.
- A stopping host dropped its relays before it closed their sessions. They now outlive its listener.
- A stopping gateway dropped its relays, and a backend on another machine could commit long after. It now ends the requests, relays replies for a
  second, and then resets the connection, which has the host close the session.

After a gateway is killed, or gives up on a frozen host, a relayed or frozen statement can still commit. Its client has only a broken connection, as
it would behind any proxy.

**Not chosen.** Signalling Postgres first leaves the race among backends, and shuts out the login that saves asynchronous commits. Closing all slots
at once does nothing for a commit that is under way. Neither was built.

**The cost.** Two atomic operations on the session's own cache line for each transaction, and no wait. A stop takes up to 500 ms longer if a session
has committed within an unfinished request, and a gateway's stop up to two seconds longer if it relays a running statement.

**Tests.** `compute::session_ends`, and the unit tests of `session_slot.rs` and `session/commits.rs`.
