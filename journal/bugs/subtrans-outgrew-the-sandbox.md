# A forgotten prepared transaction ended its branch

**Seen.** 537 million ids after a prepared transaction that was left open, writes failed with "No space left on device".
Once the compute had stopped, nobody could log in to roll it back.

**Cause.** `pg_subtrans` takes four bytes for each id since the oldest open transaction, and every start writes all of it
anew. It lay in the sandbox's tmpfs of 2 GiB.

**Fix.** It is a paged file, like `pg_serial` and [`pg_notify`](notifications-filled-the-sandbox.md). Storage is
never asked about these. What a start writes is zeros, which take no slot of the scratch, so a branch that was stuck opens.

**Tests.** `a_forgotten_prepared_transaction_takes_no_room_in_the_sandbox`.

**Cost.** About 1.6 KiB of memory for each 65,536 ids since the oldest open transaction. Pages with subtransactions count
towards the scratch's limit.
