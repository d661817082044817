# An interrupted `silt up` left nodes running

**Seen.** After Ctrl-C in its first 20 ms, it exited with 0 and the nodes ran on.

**Cause.** Nodes are found by their pid files, which those had not locked yet.

**Fix.** A stop first waits until each node that this command started has locked its file or ended. An interruption before
the cluster serves is an error.

**Test.** `an_up_that_is_interrupted_at_once_fails_and_leaves_no_nodes`.

**Cost.** None.
