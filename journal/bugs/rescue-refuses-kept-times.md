# A rescue that kept a tail refused times before it

**Seen.** A time just before the last uploaded commit could be forked before a rescue, and was "not in the branch's present history" after it.

**Cause.** The timeline with the survivor's tail starts at the survivor's commit position, which can be before that commit.
An era was cut off at its timeline's start.

**Fix.** The era of a rescue reaches the end of the saved WAL, as it does when there is no tail.

**Test.** `a_rescue_that_keeps_a_tail_keeps_the_times_before_the_last_saved_commit`.

**Cost.** None. Times from the last saved commit to the rescue are refused, as before; give an LSN.
