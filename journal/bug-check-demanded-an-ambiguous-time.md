# The check of the promises demanded a time that had to be refused

**Seen** with seed 19 and `--length 3m --faults skewed-clock,kill,pause,partition`, on an overloaded machine: "no times succeeded under load".
That record is gone. Another run with the same seed answered only six times, none after 85 s.

**Cause.** From 82 to 88 s, that seed puts a host's clock 109 s ahead. So it shows, and dates commits with, times up to 197 s, which is past the end of the load.
All of those [come twice](bug-time-came-twice.md), and Silt must refuse them, long after the clock is right again. A starved run may get no answer before that.

**Fix, in the check.** If no time was answered and one was refused as ambiguous, the load goes on after the faults: until one is answered, and at most for the
largest skew and 40 s. An answer in that *overtime* counts only if a clock was skewed. Every other kind of request must still succeed before it.
So a run in which no time is ever answered fails as before. Counting a refusal as an answer would have passed a system that refuses them all.

**Test.** `overtime_counts_only_for_times_and_only_after_wrong_clocks`. With earlier answers ignored by hand, a run of 150 s with that seed
went into overtime, and had a time answered 76 s into it, at a load average of 300.

**Cost.** Up to 160 s more, in a run that had no time answered.
