# A host that was frozen with its clocks kept its lease

**Seen.** By reading the code, and then with a hook that left a pause out of the lease. A session that was open on a deposed compute read a
row that the successor had changed over a second before.

**Cause.** A compute answered for a second after a quorum had confirmed its term. That second went by `CLOCK_BOOTTIME`, which a hypervisor can stop
with the machine.

**Fix.** The lease is gone. Before each write to its client, a backend waits for a quorum that is asked after that moment. Sessions share
rounds. A compute at a fixed position asks nobody. [One round for each request](../one-round-for-each-request.md) has since replaced this.

**Not chosen.**

- Any use of the promise's second of slack. A freeze can fall between any two instructions, and nothing on the machine shows it.
- Asking once for each request, while Postgres works on it. That is cheaper, but a request can take new snapshots for as long as it runs, so it would
  bring back [an earlier bug](running-query-outlived-the-lease.md) after a freeze.

**Tests.** `nor_does_one_whose_machine_was_frozen_with_its_clocks`, `a_running_query_sends_nothing_that_it_read_after_its_host_was_paused`
and `only_a_later_round_that_succeeds_is_shared`. No test stops a kernel's clocks.

**Cost.** A round trip to the acceptors for every answer, and for every 8 kB of a long one. A commit takes three. Reads stall at once with
the host or a majority. So do errors, which can quote rows, even that of `statement_timeout`; after `--quorum-patience` the session ends
(`statements_that_time_out_without_a_majority_end_with_their_sessions`). These are medians of three short runs in turn, of test builds, on one machine with five times more work than
processors. [An idle machine](../performance-of-earlier-commits.md#what-the-correctness-review-cost) shows less. Nothing was measured across a network, where 1 ms would limit a session's results to 8 MB/s.

| | Before | After |
|---|---|---|
| `pgbench -S`, 1 client, per second | 32,800 | 2,350 |
| `pgbench -S`, 8 clients | 38,100 | 5,700 |
| `pgbench`, 8 clients | 1,010 | 495 |
| `COPY TO`, MB/s | 143 | 24 |
