# An idle pool kept a branch awake

**Showed.** One silent connection kept a preview's compute, and its memory, for ever. A model's trial of real applications found it.

**Cause.** A compute counted as idle only without any session.

**Fix.** A fork that is not protected, or a branch with a timeout of its own, [also sleeps when its sessions are quiet and hold nothing](../settings-and-sizes.md#idle-pools).

**Cost.** Such sessions end. One that held a cursor `WITH HOLD` or a prepared statement loses it, with an error.

**Test.** `an_idle_pool_lets_a_fork_sleep_unless_a_session_holds_something`.
