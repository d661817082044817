# A `main` was displaced needlessly, or for memory that others held

**Seen.** After [`main`s began to give way](main-keeps-others-from-starting.md):

1. Another tenant's fork ended the sessions of a large `main`, while a second host was nearly empty.
2. Six parallel hash joins held 300 MiB, and their compute was counted for 62 of them. So an ordinary URL could hide up to 2 GiB
   in each fork, and leave another tenant's `main` as the largest.
3. In the choice alone: among a hundred tenants, a `main` of 300 MiB gave way to other programs.
4. By reading: small forks went one every half second, which can outlast a start. And a process that exits stops counting
   before its memory is free, so one look can blame somebody else.

**Cause.** Hosts are chosen by their numbers of computes. Shared memory counted as the most that one process maps, but each parallel
query has files of its own in the sandbox's tmpfs. The least pool was divided among the tenants.

**Fix.** A host that is short of memory declines a start while the controller has another to try, and is asked again if none is
left. The tmpfs counts. A `main` goes only where computes have a quarter of the machine. One tenant's forks go together, and
anything more than one fork takes two looks.

**Tests.** `no_main_gives_way_while_another_host_has_room`, `a_main_gives_way_if_every_host_is_short_of_memory`,
`memory_that_a_fork_holds_in_files_counts_against_it_and_not_against_a_main`, and those of `displacement.rs`.

**Cost.** Half a second for each host that declines, four at most, and another before a `main` goes. The wire has a new field.
The last host that is tried makes room, even if one that declined has a worse offender. Shared buffers and the tmpfs count as the
larger of the two, and the kernel's own memory not at all.
