# A reboot beside a lost disk stops commits until an operator vouches

**Open.**

**Seen.** In the second check of the promises, seed 203 on `44a2cd9`. One acceptor lost power, and another found its index damaged
before the first was back. 29 timelines then took no commits, though two of their disks were intact and every node showed as up.
Clients saw only timeouts. `make promises` does not deal this pair of faults.

**Cause.** It is the price of [counting no disk that may be old](bug-old-disk-voted.md). The rebooted acceptor must hear every
other member, and the lost disk never answers. Nobody can tell that from an old copy beside a lost disk, which would lose commits.

**Fix.** None was tried. A writer that lived through the reboot has seen every acknowledgement, and could vouch for its timeline.
So could a clean stop that the catalog recorded. Neither helps an idle branch after a power cut.

**Test.** `a_reboot_beside_a_lost_disk_needs_no_operator`, which is expected to fail.
