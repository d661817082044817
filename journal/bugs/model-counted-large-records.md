# The layers' model failed once in a few thousand histories

**Seen.** `every_read_matches_the_model` failed once in CI, whose output had lost the message. In 6,600 further histories one failed, with seed 20210:
a read replayed 5 records where the model allows 4. No answer was wrong. That it was the same failure as in CI is likely, and not known.

**Cause.** A record that is too large for memory goes to a run of its own, and no chain is measured for it. With a memtable of one byte, every record that a reload carries over is that large.
That seed failed in 13 of 294 runs, each time with three such records on top of a full chain of two. With real sizes it would take 65 records in a row of hundreds of megabytes each, all with a delta for one page.

**Options.** The store could measure those deltas and cut their chains. We left that out: it would build an image from a timeline that a reload can set back meanwhile, so a mistake would be a wrong page, and no real workload would gain.
A larger allowance for all reads would have hidden real faults.

**Fix.** The store logs each such record. The model leaves out exactly those at the end of a chain, and holds the rest to the same bound as before. Seeds and workload are unchanged.

**Cost.** In the 40 usual seeds, 0.3% of the reads that replayed anything had a record left out. The model still fails at its first seed if the store cuts no chain, cuts one
record past the bound, or forgets the length that a chain has inherited.

**Test.** The same one, with `SILT_MODEL_SEEDS=20210..20211`.
