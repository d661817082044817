# A mistyped host was declared off

**Seen.** `silt node declare-off` reported success for any name and boot, and the fork stayed tied to its host.

**Fix.** The run must be the node's latest, or hold a claim on a live or deleted disposable fork, or have been declared off already.
A check against the list of nodes alone was rejected: the command is needed most once the host has rebooted or was removed, and then only the acceptors' claims name that run.

**Test.** `a_mistyped_host_or_boot_is_not_declared_off`.

**Cost.** For any run but the latest, it scans all branches and asks the acceptors of each disposable one, 32 at a time, until one has the claim. Not timed.
While none of that fork's acceptors answers, a right command is refused too.
