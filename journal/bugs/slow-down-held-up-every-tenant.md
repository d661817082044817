# One tenant's SlowDown held up every tenant

**Found** by a model's outside test of the changes since `b6066dac`, which does not have it.

**How it showed.** A proxy answered 503 for one tenant's objects while twelve of its forks read. Another tenant's first query on that page server took 13 s,
and the next one's failed after 30 s. On `b6066dac` each took 0.2 s. With only the first tenant's puts refused, they took 6 s.

**The cause.** All requests of a process waited in one queue, and the refused ones held its rate at two a second. But S3 limits each prefix apart, and its reads apart from its writes.

**The fix.** A request waits for a turn only if one of its kind was refused in the last 5 s: a read, or a write, of the same tenant or image. The rate is still one for the process.
A rate for each tenant would hardly slow a server of thousands of tenants when the whole store is overloaded.

**The cost.** A store that refuses everything gets each tenant's first requests at once. A tenant that meets one stray refusal still shares the slow queue for 5 s.

**The test.** `slow_down_for_one_tenant_s_writes_holds_up_neither_its_reads_nor_another_tenant`.
