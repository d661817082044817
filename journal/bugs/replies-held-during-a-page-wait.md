# A wait for page servers kept a pipeline's earlier replies back

**The problem.** [Held replies](../one-round-for-a-pipeline.md) left when Postgres slept or checked for interrupts, and a read from storage does neither. With page servers away,
the answers to finished statements stayed back until the next statement's read timed out.

**Options.** Sending them before each read would wait for a round in series with it, perhaps under a buffer's lock. Asking during the wait needs a second channel, since the host takes any message then for `Abandon`.
So the round is asked for just before the read and runs beside it. The reminder's signal interrupts the wait, which sends the replies once that round is confirmed.

**Cost.** A pipelined statement that misses the host's cache asks for one more round, and does not wait for it.

**Test.** `a_wait_for_page_servers_keeps_no_earlier_reply_back`.
