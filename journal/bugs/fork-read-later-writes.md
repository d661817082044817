# A fork could read what its parent wrote later

**How it showed.** Code that had broken into a fork's Postgres searched its own descriptors, and found a row that `main`
had written after the fork. That breaks promise 4.

**Cause.** A compute was handed the index and the file of slots of each ancestor's page cache, to read them with no
request. Later forks go on filling those files. The LSN at which to read was only advice to the library.

**Fix.** No file of the cache is shared. The library asks the host for each page that it has not written, and the host
reads the cache at the compute's LSN. The index is an ordinary table in the host's memory. Files for each position would
have kept the speed, but siblings would no longer share pages, which is the point of the cache.

**Cost.** A cached page now takes a round trip to the host, or a sixty-fourth of one in a scan. Lookups take the cache's lock,
so they wait while its index grows. Saved indexes keep their format. With the review's fixes up to `e50de08`, a pull-request run took
[3.6 times as long](../performance-of-earlier-commits.md#what-the-correctness-review-cost), and a cold scan about 7 times. This one is the likely cause.

**Test.** `a_fork_holds_no_file_with_its_parents_later_rows`.
