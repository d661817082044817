# A hostile reading of the speed work

The changes for speed from `b522c52` to `28d9033` were read by someone who did not write them, for
anything that could lose a commit, serve a wrong page, or let one tenant harm another. Nothing of the
first two kinds was found. Each of three defects lay between two changes that were right alone.

| Defect | Cause | Now |
|---|---|---|
| A branch with unlogged tables in a tablespace failed to start, with "File exists" | A spare runs recovery, which resets unlogged tables in two passes. Guesses made more of them appear in between. Only `base` was hidden from it | no directory lists a relation until Postgres is ready |
| After a restore, a tenant's first branch got a fork's share of the processors | a fork was told by having ancestors, and a restore gives it one | the controller says, from the branch's row |
| A few starts that waited for storage could make a busy host refuse all others | they counted as brief runs for as long as they waited | a start counts so for two seconds |

The first was seen to happen, in the test that now guards it. The other two were found by reading.

Confirming a cached page by what is newer than its last check had the most to lose, so it was tried
further. The model of the layers passed 460 more seeds. A table of about 140 MB on two shards was
scanned on a primary, a fork and a read-only URL, during transfers, rollbacks, deletes, vacuums and
killed computes, with a scratch target of 4 MiB. All 1,934 answers of two runs were right, and
`pg_amcheck` found nothing.
