# An election overlooked what a refusal said of the voters

**Found by** the log's simulation, at seed 334 of the storms with claims, once the removal of a step had shifted its dice. It was not shown on real processes.

**Seen.** A seal ended the log before a saved commit. One acceptor had voted while its machine was back on a snapshot, and had then recovered. A second went back in turn,
and voted in the same campaign. The third had refused, and its answer showed that both voters had gone back.

**Cause.** A vote was checked only against the other votes.

**Fix.** It is checked against the latest answer of every member, and a member whose vote does not stand is asked again. That adds no wait. Nothing else was tried.

**Not covered.** If the third member does not answer, nothing exposes the two, as with any machine that goes back unnoticed.

**Test.** `a_sole_writer_has_no_successor_until_it_lets_go`.
