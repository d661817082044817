# Two large `main`s displace each other in turn

**Open.**

**Seen.** On the only host, which seemed to have 512 MiB, one tenant's `main` held 500 MiB and gave way to another's. That one
took 500 MiB too, and gave way when the first one's client came back.

**Cause.** A start is expected to take 32 MiB, whatever its branch held before, so [it displaces](main-keeps-others-from-starting.md)
whoever has the memory. The host has room for only one of the two.

**Why it stays.** When the first one's client comes back, the second has nearly all the memory, and a host can take none back without ending sessions.
A host cannot tell whether it is needed, or held to keep the first out. It has three choices:

- *End the second's sessions*, as it does.
- *Refuse the start.* This was built: the host expected a displaced `main` to take as much again. The turns stopped, but a tenant that had had
  another displaced once then kept it out by holding the memory. That is the bug that displacement mended, and worse than this one, so it was undone.
  A refusal that expires only makes the turns longer.
- *Start it in the reserve.* When it has grown again, the kernel's memory killer ends one of them, so they still take turns.

A limit on each tenant's memory was weighed, and not built. A fixed one would fail statements that fit today, and `--compute-memory` at half the host already gives that.
One that is set only after a displacement would have to be a control group's, which kills the sessions too, or each process's, which several sessions pass together.

**Tests.** `two_mains_that_each_fill_the_only_host_do_not_displace_each_other_in_turn` is expected to fail.
`a_displaced_main_is_not_kept_out_by_the_tenant_that_took_its_memory` takes the same steps, and failed with the refusal.
