# A fresh read was stale if it came in one packet with a commit

**Showed** with `silt.fresh` on, in a client that sent `COMMIT` and its next query together, as drivers with pipelines do. In 30 of 30 tries that query
missed a commit which had been acknowledged before it was sent.

**Cause.** A backend waited for the head when it read from its socket outside a transaction. Postgres read both requests at once, inside the old transaction.

**Fix.** Inside a transaction with `silt.fresh`, the library keeps what it has read and gives Postgres one message at a time. To wait as a transaction ends was the
other option, but Postgres holds interrupts there, and the redo of `DROP DATABASE` needs them.

**Cost.** A copy of each such request, and no further system call. Transactions that begin within one message still do not wait, which the manual says.

**Test.** `a_fresh_read_waits_though_it_comes_in_one_packet_with_a_commit`.
