# A repeated request was answered with a namesake

**Found by** a model's outside test of the clients.

**Seen.** A fork was deleted, and another took its name. A repeat of the first request got the second fork's URL. Nothing was changed twice.

**Cause.** A receipt said only that the request had taken effect, so the repeat went by the name.

**Fix.** A fork's receipt has the branch's id, and a repeat that finds another gets "not found". It costs nothing.

**Left.** Other requests do the same, and the same fix was not tried for them. A receipt of 0.2 has no id.

**Test.** `a_repeated_fork_is_not_answered_with_a_later_namesake`.
