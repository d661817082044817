# A fork lacked what a reader had shown

**Showed.** A batch job committed row after row inside one `DO` block, under `synchronous_commit=off`. Another session read the last row through `silt proxy`, and forked. Within a few forks, one lacked that row.
A model's outside test of the forwarder found it. The test that we then wrote showed the same for a direct session.

**Cause.** A fork learns of [an unsaved commit](fork-missed-asynchronous-commits.md) from the acceptors, and only the committing session's reply made sure that they were told. The job sent no reply. There were three ways past:

1. A forwarded reply left behind a `Hold`, and the forwarder's round tells the acceptors nothing.
2. A direct reply relied on the round of its request's arrival, which can be older than a commit that it shows.
3. The library noted where a commit ends in a callback that Postgres makes after other sessions can see that commit.

**Fix.** The rule no longer depends on who committed. As bytes enter a session's outgoing queue, the backend compares the end of the compute's last asynchronous commit with what is saved, and with what a quorum has been told.
If it lies beyond both, the bytes wait for a new round. Only two kinds of reply skip that: the bare success of `BEGIN` and the like, which shows nothing, and the reply to a saved commit, whose flush has saved all that its transaction saw.

For the third way, a commit is counted as under way from Postgres's last callback before its record. While any is, a backend takes the end of the WAL for the end of the last commit.

| Option | Why not |
|---|---|
| Send no `Hold` while a commit is unsaved | leaves the second and third ways |
| Wait until the commits under way have ended | one of them may wait for a lock, and every reply would wait with it |
| Check only before a statement's first bytes | a row lock, a look-up in the catalogs or `pg_xact_status` can show a later commit |
| Announce an LSN well ahead | the WAL may never get there, and every fork would ask the host |

**Cost.** A compute with no asynchronous commits pays four loads from shared memory for each write, and the table of round trips is unchanged. Beside a stream of such commits, nearly every read waits for a round after its work, also through a forwarder.
A long result would wait for one every 8 kB, so its parts are held for up to 512 kB or 10 ms. These are seconds for a `COPY` of 52 MB, over loopback on an overloaded machine, so only large differences mean anything:

| | No other session | Beside such a job | The same, with nothing held |
|---|---|---|---|
| Before | 0.37 to 0.44 | 0.37 to 0.58 | |
| After | 0.35 to 0.44 | 0.50 to 0.70 | 0.86 to 1.18 |

Nothing is held in a session that sets `client_connection_check_interval` to zero.

**Tests.** `branches/shown_commits` has one statement let a job commit and see that commit, as a row, the end of a long result, a `COPY`, an error, a `RETURNING` and a pipelined reply, directly and through a forwarder.
The third way is too brief for a cluster to show, and has only `a_commit_counts_from_before_its_end_is_known_until_it_is_saved_or_announced`.
