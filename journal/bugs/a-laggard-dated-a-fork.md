# An acceptor that had lagged gave a fork the wrong time

**Problem.** A fork at an LSN took its `moment` from the first acceptor to answer. One that was paused stamps the appends in its socket when it resumes.
After a pause of 4 s, 9 of 30 forks at one LSN showed a time that was 4 s late, for good. Their data was right.

| Option | Verdict |
|---|---|
| Always correct the time afterwards | A listing in S3 and a commit for every such fork |
| Take the earliest stamp of a majority | Chosen. One of them had the WAL before it was acknowledged |

**Cost.** The fork waits for the second answer, to calls that were made anyway. If two acceptors are silent, a page server is asked after 250 ms, and the time is filled in afterwards.

**Test.** `an_acceptor_that_lagged_does_not_date_a_fork`.
