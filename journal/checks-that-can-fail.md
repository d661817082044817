# Checks that can fail

Release 0.2 passed the check of the promises and the fuzzer, beside over a hundred bugs that a model's outside tests then reproduced. For several of them the
checks had the right client, and either excused what it saw or never got there. All runs below shared 32 cores, at a load average of 200 to 800.

## Excuses

A fault on any node excused lost unlogged rows, lost asynchronous commits and ended computes for ten seconds. Faults come at most four seconds apart, so that
was the whole run. Any fork that took 750 ms was excused too, and so was every failed start.

| What happened | What excuses it now (`checker/causes.rs`) |
|---|---|
| A compute or a start finds no majority | a fault of its own host, or of two acceptors |
| A compute ends otherwise | also a controller's partition, or a fault of object storage or of two page servers |
| A start fails otherwise | a client's stop, deletion or takeover, a full or starved host, or a fault of any node but a gateway or the other host |
| A stop loses unlogged rows | what could end a compute, on either host, since a start that dies with one host is repeated on the other |
| A fork lacks an asynchronous commit | the same, and only if the parent, read afterwards, lacks it too |

Drains and rolling restarts excuse no crash. An acceptor counts as away for a further minute if it lost its disk, or a peer while it recovered. Reading the parent was chosen
over reasoning about silent hosts: a paused host is a fair cause of a crash, and also just the fault under which forks of 0.2 went wrong.

One excuse stands for an open bug, and goes with it. Near a fault, unlogged rows may be lost if a host logged [a failed start or a displacement](bugs/slow-stops-and-failed-starts.md)
of that very branch.

**Two wrong guesses.** The first version took the nemesis for the only source of faults. At a load of 800, two computes lost their majority while only a page server's disk
was full. A thread of the check now records each wake-up that is 200 ms late as `Starvation`, which may add a second node to a fault, and by itself excuses no crash.
Runs with a fair share of the processors had none or one, and one that was starved on purpose had over 20. The second version complained of 30 starts that hosts had rightly
turned away, when the machine ran short of memory.

**A new rule.** Every error used to leave a write's outcome unknown. Now an error outside SQLSTATE class 08, before the `COMMIT` is answered, means that the write must never show.
A new client stops a compute while five writes wait for locks.

| Run | Complaints |
|---|---|
| 0.2, with no fault | 27 of 37 writes that were reported as failed took effect |
| `head-skips-asynchronous-commits`, under kills | 2 of 2 forks lack what their parent has |
| a build that discards a compute with unlogged rows instead of stopping it, while a controller is cut from hosts | 8 of 8 stops, and the computes' endings |

## The fuzzer's finale

The fuzzer had unlogged tables, savepoints, evictions and `CLUSTER`, but the lossy patches of 0.2 needed five or six of its steps in order, on one table. Each round now ends with two
such scenes, whose details are random. As further random actions they would have changed the steps of every seed, and a run of a minute could miss them.
They add 10 to 25 s to a round on this busy machine.

| Version, on 0.2 | Rounds that failed, of those whose profile evicts |
|---|---|
| tables of the usual sizes, and a bloom index whose first column has two values | 1 of 8 |
| 1,500 rows or more, so that `CLUSTER` follows its index, and one value, so that the difference fits a patch | 5 of 6 |
| the same, with the scenes in either order, and the first stop always before the deletion | 10 of 10: 6 in `CLUSTER`, 4 in an unlogged index |

The unlogged table has an index in every slot, but only the dense bloom index has shown the lost bit. A hash index needs its sixteenth overflow page for that, which `compute::patches` arranges.

## Two checks that missed by chance

`acknowledge-on-send` showed only if a commit happened to meet a blackout, and two of seven seeds missed it. The disaster `late-commit` takes the steps in order: open a session,
kill the acceptors, commit, kill the hosts. It caught the bug with seeds 1 to 7.

[The read that an election used up](bugs/read-spent-by-an-election.md) failed its test once in 240 runs. A relay now breaks the read's first attempt, and the second waits at a follower whose
leader is frozen. Without the fix it failed 10 of 10 runs, and with it none of 20. A mock of etcd would not notice if etcd changed the words of its error.
