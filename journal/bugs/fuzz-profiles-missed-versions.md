# A fifth profile left each of the fuzzer's profiles on half of the Postgres versions

**Seen.** By reading. With four versions installed, no seed ran the profile `tiny` on Postgres 16 or 18. With two or three, each profile had one version.

**Cause.** The version was `seed + seed / profiles`, modulo the number of versions. Between two seeds of one profile that rises by the number of profiles plus one.
Five has no factor in common with two, three or four, but six has.

**Fix.** From one seed of a profile to its next, the version rises by one.

**Cost.** Most seeds name another version than before.

**Test.** `consecutive_seeds_run_each_profile_on_each_version`.
