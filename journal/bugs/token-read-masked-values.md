# A token for one branch read values that SQL had masked

**Open** for the dead rows of `main` and of protected branches, which only a superuser can read.

**Found by** a model's outside test of access.

**The fault.** After a masking by `UPDATE`, a token with `--from` read about a hundred originals in `pg_stats`. Of an emptied table it did so even after the
`VACUUM FULL ANALYZE` that the manual asked for.

**The cause.** The token bounds only positions, and statistics and dead rows are in the pages at the head. `ANALYZE` keeps the statistics of a table without rows.

**The fix.** Before it takes the head, the controller wakes the branch and has its host clean every database. That deletes each table's statistics, with those of its
indexes and the extended ones, and analyzes it in the same transaction. It then runs `VACUUM FULL`, having waited for older snapshots, which would keep dead rows.
Doing this in `silt token create` would have left out other clients of the API.

Production is not rewritten, since making a token must not lock its tables. To rewrite each fork instead would end instant forks.
A plain `VACUUM` takes no such lock, but leaves the bytes in a page's free space and in the inner keys of indexes. To give such a token's forks no superuser would undo `--fork-superuser` for CI, which it is for.

**The cost.** Making such a token takes as long as `ANALYZE`, or as a copy of the branch, whose space it then takes too. It needs a writer. A client of 0.2 gives up after 45 s.
It holds once the upgrade is finished, since earlier hosts lack the call, and not for earlier tokens.

**Tests.** `a_token_for_a_masked_fork_finds_no_original_in_statistics_or_pages`. `a_token_for_production_finds_no_original_in_pages` is expected to fail.
