# A tenant's text controlled a terminal, and became the reason for a crash

**Found by** a model's outside test of access.

**The faults.** An escape sequence in a comment concealed a `GRANT` in `silt diff`. A line that `app` had logged was later given as the reason for a crash, raw, in the host's log.

**The cause.** Neither was escaped. The host took the postmaster's line about a signal from any pipe, and took the rest of a long line for a new one.

**The fix.** `silt diff` and `silt tenant sanitize` escape their text as `silt logs` does. That line counts only from the postmaster, only a true beginning of a line has a
prefix, and a reason has no control characters.

**The cost.** None; `--json` still gives the exact text.

**Tests.** `a_diff_passes_on_no_control_character`, `no_message_of_a_tenant_s_becomes_the_cause`.
