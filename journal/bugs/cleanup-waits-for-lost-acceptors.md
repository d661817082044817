# A cleanup waited for acceptors that a rescue had written off

**Seen.** The check of the promises broke "service returns" (seed 3832663425, three disasters, a load average of 230 on 32 cores).
After the power cut, the examination of 21 branches took 64 s and more, and two missed its 120 s. Both had started and committed
within 20 s. Then each spent over 70 s in upload, cleanup and eviction, and the last reads ran out of time.

**Cause.** A cleanup by hand visits every ancestor. `upload` in `http/storage.rs`, and then `advance_horizon`, ask its acceptors for the
head, and turn to the write-off only after 5 s without a majority. So each rescued ancestor costs up to 10 s. With the same seed at a load
average of 40, examinations after the power cut ended in steps, at about 14, 25, 34, 44 and 54 s, with an idle cluster in between.

Starvation added to it. In another run at a load average of 216, the nodes' threads waited 52 s for each second that they ran,
and an examination took 120 s before any rescue. Both of these runs kept all promises.

**Fix.** Both go by the write-off at once if most of those acceptors are still away, and no pin lies beyond its end. Otherwise they ask as before:
acceptors that return may know a later end, and the head decides whether all history may go.

**Cost.** Two reads of the catalog for such a timeline.

**Test.** `a_cleanup_does_not_wait_for_acceptors_that_are_written_off`
