# Open: a copy over SQL fails when the acceptors stall

**Found by** [a benchmark](../copying-over-sql.md) on a starved machine, where one copy lost its connection.

**Tried.** Some sixty tests of copies at a load of about 180 on 32 processors lost none. Pausing two acceptors for twenty seconds during the load does fail a copy, now with the reason.

**Cause.** A compute gives up after ten seconds without a majority. A load commits asynchronously and opens no session again, so that it cannot go on with a compute that has lost some of its rows.

**Not mended.** The failure keeps the promises: commits are refused without a majority, and `main` stays as it was. To resume would take a record of what was saved, and the source's snapshot, which ends
once the rows are read; that is a new feature. To start over unasked would read all of production again.

**Script.** `copy_fails_when_acceptors_stall.py`.
