# A rescue drops a tail that it cannot join (open)

**Seen.** A tenant kept one second of history. The survivor had an acknowledged commit beyond the uploaded WAL, but its commit
position was before the horizon. The listing said that its tail would be dropped, and the rescue dropped it.

**Cause.** The tail goes on a fork at the survivor's commit position, and the pages there are gone. Likewise, while a branch's clock
is behind, nothing stored tells a saved commit from a deposed writer's, so the tail is not trusted.

**Fix.** None was tried in code. A fork at the end of the saved WAL would join two WALs that are only known to agree in their
commits, and could give wrong pages. It needs proof that they are one, such as a checksum or the term of the last ingested record.

**Test.** `a_rescue_keeps_a_tail_that_begins_before_the_history_window`, expected to fail.
