# A stopping host took no calls

**Found by** a model's review of the fix for [stops that became crashes](stops-that-became-crashes.md).

**Seen.** A restore sealed at once while such a host saved, and the kept state had none of 1,000 unlogged rows. `--kill` failed, so one statement kept the host out of service for ten minutes.

**Cause.** The host closed its port before it stopped its computes, and a refused call counts as silence.

**Fix.** It answers calls until the last compute has stopped, but takes no starts, sessions or pings. Waiting on its heartbeats instead would have shown no stall, and allowed no kill.

**Not covered.** A host of 0.2 closes its port at once.

**Tests.** `a_restore_waits_for_the_save_of_a_stopping_host`, `a_stopping_host_takes_a_kill`.
