# Ingesting a merged run again took quadratic time

**Seen.** By reading, and then in a test: 18,940 gets for 554 layers. A deposed owner's merged run can hold all of a branch's history. At 100 GiB that
would be 1,600 passes over it, even for a few unconfirmed records, while the shard uploads nothing and a rescue waits.

**Cause.** A run is in the order of keys, and was ingested again in the order of LSNs, with one pass for each memtable's worth of the whole run.

**Fix.** A run that would take over eight passes is divided into eight, one part at a time, and so is each part. To copy it whole in one pass was
tried first. That leaves its chains unmeasured, and so could break the promise of 128 records.

That kept one large record on the disk once for each level of division, so adopting a manifest failed where there was room for four copies and object
storage took no overflow. A part is now dropped as soon as most of it is in a smaller one.

**Tests.** `a_large_merged_run_is_not_read_once_for_each_memtable`, `a_large_record_is_not_kept_once_for_each_division_of_its_run`.

**Cost.** Such a run is still read eight times. A part, about an eighth of what is carried over, takes local disk meanwhile, or overflows.
A record that is most of its run is written once for each level, and takes room for two more copies.

**Held** against 30 random merged runs with erasures, large records and gaps, half of them with failing requests. `a_divided_run_gives_the_same_pages` runs two.
