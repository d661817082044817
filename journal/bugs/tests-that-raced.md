# Four tests failed now and then by faults of their own

**Seen.** Each failed once in a run of `make test-distributed` on a very busy machine.

| Test | Cause | Fix |
|---|---|---|
| `an_interrupted_import_leaves_nothing` | It counted the empty image of the controller that lost the race to make one: in 1 of 16 runs | It counts once every controller has answered |
| `open_listings_deep_directories_and_huge_offsets_do_not_grow_the_host` | `VmHWM` fell, and the subtraction overflowed | A fall is no growth |
| the console's | The page drew a row anew between finding it and the click | It finds the row again |
| any distributed one | etcd did not listen within the command line's 10 s: it was slow, or got one port twice | The cluster starts once etcd listens, on two different ports |

No assertion, limit or workload changed.

**Cost.** None.
