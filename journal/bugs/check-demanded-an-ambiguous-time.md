# The check of the promises found no time answered, and is left as it was

**Seen** with seed 19 and `--length 3m --faults skewed-clock,kill,pause,partition`, on an overloaded machine: "no times succeeded under load".
That record is gone. Another run with the same seed answered only six times, none after 85 s.

**Cause.** From 82 to 88 s, that seed puts a host's clock 109 s ahead. So it shows, and dates commits with, times up to 197 s, which is past the end of the load.
All of those [come twice](time-came-twice.md), and Silt must refuse them, long after the clock is right again. A starved run may get no answer before that.

**Failed attempt.** If no time had been answered and one was refused as ambiguous, the load went on after the faults for up to 160 s, and an answer then counted.
A review by reading took that out again:

- The check was not shown to be wrong. The run had tested no time under faults, which is what it reported, and the same seed can pass.
- The replacement was less strict. After any wrong clock, however slight, it passed a system that refuses every time while faults last.
- It put off the final examination, and so gave a slow recovery up to 160 s more, even in runs too short for this rule to apply.

**Open.** With many wrong clocks on a starved machine, the check can still fail in this way, though no answer was wrong.
