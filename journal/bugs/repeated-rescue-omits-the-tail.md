# A repeated rescue told of a loss that had not happened

**Seen.** A client repeats a rescue whose answer was lost, or could not be confirmed. It was then given an earlier `kept_through` than
the first answer's, so an operator might enter commits again that had been kept.

**Cause.** The repeat was answered with the end of the timeline that was written off. The survivor's tail lies beyond that, in a fork.

**Fix.** The write-off also records where the tail ended.

**Tests.** `a_rescue_that_is_repeated_tells_of_the_same_loss`.

**Cost.** One more field in that row.
