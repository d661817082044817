# Probes missed every stall of etcd's leader

**Seen.** CI failed `a_leader_that_is_slow_but_never_silent_hands_over`. The test lets the leader run for 5 ms in every 155, and no other member led within two minutes.
It was the last test of its run, so the machine was quiet. On a busy one it passed 300 times in 300, but the times of the probes showed most rounds at 1 to 10 ms, and the hand-over took up to 13 s.

**Cause.** A round of probes began as soon as the read before it was answered, and that is just when such a leader runs. A round that fitted into those 5 ms found nothing slow.
The next read came a fixed 250 ms later, met a stall, and ended with it again. So the controller would keep for ever a leader that stalls again and again, as one does whose processor time is rationed.
The hand-over itself was not at fault: no run needed a second. CI kept no times, so that this was its very failure is inferred.

**Fix.** Each read, and each round, begins after a pause of random length.

**Cost.** A leader that is always slow is asked to hand over 250 ms later on average.

**Test.** `so_does_one_that_is_quick_between_its_stalls` lets the leader run for 40 ms between its stalls, so that a round fits on a busy machine too.
Without the fix, one run of five failed, and the others passed only after 45 s. With it, both tests passed 100 times in 100.
