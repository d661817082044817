# Masking missed escapes, renames and keys

**Found by** a model's outside test of the clients.

| Showed | Cause | Fix |
|---|---|---|
| An address after `\n` in a function arrived | The `n` counted as part of it | An escape ends a word |
| So did one in a function with `FOR VALUES FROM (` | It passed for a partition's bounds | The entry's kind decides |
| A stricter refresh passed after a rename | Only today's names were compared | What has gone is compared with what is new |
| `hide` failed on `CHECK (x IS NULL OR … IS NOT NULL)`, and on a user's multirange | A wrong placeholder | NULL, and `{}` |
| It failed on `NULLS NOT DISTINCT` | NULL broke the key | A hash |

**Cost.** A drop beside a new, stricter column or table looks like a rename, and needs `--keep-earlier-copies`.

**Tried and undone.** Both hidden ends of a foreign key got a hash. Another such test joined them, and so read each patient's diagnosis, which the import had named as left out.
Such rules are refused again, until the user chooses `hash`. That test also found a hash where NULL had worked, under a partial index.

**Left open.** A placeholder can break other checks, and a foreign key. In a `NULLS NOT DISTINCT` index that is partial or has several columns, a hidden one stays NULL: that often works, and a hash would tell more.

**Tests.** `a_value_that_the_schema_quotes_is_masked_there_too`, `a_stricter_refresh_waits_for_a_choice`, `hiding_gives_what_the_constraints_allow`.
