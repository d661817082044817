# A stop during a start made a sound disk suspect

**Found by** a model's review of the fix for [an old disk that counted where it ran before](old-disk-counted-where-it-ran-before.md), which brought it in.

**Seen.** Beside a frozen peer, an acceptor was stopped in order within 0.4 s of its start. After the next start, commits waited for `silt node vouch`.

**Cause.** The stop replaced a ticket that the start had yet to spend. Nobody could then tell whether a copy had spent it, so the boot witness was doubted.

**Fix.** A stop spends the last ticket first, and leaves no new one if the catalog does not answer.

**Cost.** Two calls to a controller in such a stop.

**Test.** `log::reboots::a_stop_during_a_start_needs_no_operator`.
