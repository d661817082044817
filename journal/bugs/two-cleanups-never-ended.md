# Two callers of a cleanup kept each other from seeing its end

**Problem.** A controller follows a cleanup in calls of 10 s, and the owner remembered only the last cleanup that was asked for. An automatic one and
`silt branch cleanup` usually have different retentions. Each call then replaced the other's and queued one more cleanup, with its own sweep, so the
queue could grow faster than it drained. A cleanup that had ended with nobody waiting also answered the next call, however much later that came.

| Option | Verdict |
|---|---|
| Let a caller wait for whichever cleanup runs | That one planned for another retention, so the caller must still begin its own |
| Remember one for each retention, while it runs | Chosen |

**Cost.** If a cleanup ends between two calls, the second begins another. Its plan passes over the sections that are done.

**Tests.** `callers_with_different_retentions_each_see_their_cleanup_end` and `a_cleanup_that_has_ended_does_not_answer_for_a_later_one`.
