# The promise check killed a fork that was already asleep

**Showed** as a breach of "only a clean stop keeps unlogged rows": the rows survived a kill.

**Cause.** The check was wrong. Since an idle session no longer keeps a fork awake, the fork stopped cleanly while its client
read a second fork for more than five seconds. The host logged "it was idle" before the kill, which then found no compute.

**Fix.** The client's session holds an advisory lock. So do those of the two other clients that leave a session idle and then count on it:
the one that commits asynchronously, and the one that stays on a new fork. The checker is unchanged.

**Cost.** One statement for each such session.
