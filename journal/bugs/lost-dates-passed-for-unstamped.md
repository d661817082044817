# WAL whose dates were lost passed for an earlier release's

**Found by** a model's outside test of the operator's tools.

**Showed** when a timeline's first object under `dates/` was lost. A fork and an export at a time then had a commit that was saved three
seconds later, with no error.

**Cause.** Only that object showed where stamps begin. All WAL before the first one listed went by the times in its commit records.

**Fix.** The timeline's row says where stamps begin. A gap after that is unknown, like one between two objects, so a time in it is refused
with an LSN, and later times still work. Rows of 0.2 show it by their first writer's announcement. For older timelines, and the heirs
of 0.2's rescues, a migration copies it from the first object once the upgrade is finished.

**Other ways.** A marker object could be lost with the rest of the folder. Failing the whole lookup as damaged would refuse times that are known.

**Cost.** One field in each timeline's row. The migration passes over a timeline that has stored none yet.

**Test.** `a_time_whose_dates_are_lost_does_not_go_by_the_host_s_clock`.
