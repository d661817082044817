# Empty mount points stayed accepted after a hasty rescue

**Seen.** One branch was rescued while two acceptors ran on empty mount points. Their volumes were then found. When they failed to
mount again, a fork took its first write on those directories, and was dead once the volumes returned.

**Cause.** A rescue accepted a disk for ever.

**Fix.** That ends when its node is seen on another disk.

**Test.** `stand_ins_that_a_hasty_rescue_accepted_take_no_first_write_when_they_reappear`.

**Cost.** A true replacement that is once left unmounted is doubtful again, until the next rescue or until no branch needs the lost disk.
