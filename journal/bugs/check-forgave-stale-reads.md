# The check of the promises forgave a deposed compute for a second

**Seen** by reading. The guarantees say that an answer has every commit that was acknowledged before its request arrived. The checker still let an audit miss a successor's commit
for one second, and the workload waited as long before it tried an old password.

**Fix.** No audit may miss such a commit, and half of the old passwords are tried without that wait. Three earlier records, with 18,000 audits, pass the stricter rule too.

**What the check still cannot see** is the planted bug `forwarder-skips-its-round`. A backend leaves its round to a forwarder only within 100 ms of its own last one, so a stale answer needs a successor that is
elected and acknowledges a commit within that time, or a host whose clocks stand still. The nemesis pauses processes, and their clocks run on. In 105 successions of one run, the successor's first
commit was acknowledged at least 275 ms after the old compute's last answered audit began. `compute/thaws/forwarded` catches that bug, because it also plants `rounds-never-age`.

**Test.** `a_deposed_compute_may_finish_a_read_and_neither_begin_one_nor_commit`.
