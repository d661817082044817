# Three more tests failed now and then by faults of their own

**Seen.** Each failed once when about 400 end-to-end tests were run three to eight times each, on 32 cores at a load
average of 100 to 200. The causes were read from the logs and the code, and not forced.

| Test | Cause | Fix |
|---|---|---|
| `each_step_of_a_run_waits_for_just_what_the_table_says` | It took the least count of several runs, believing that nothing lowers one. But a slow commit that is found in etcd before it is answered counts no wait, and nor does a raise that background work has finished | A count below the table's must show in two runs. One above it fails as before |
| `a_compute_commits_with_an_acceptor_that_never_knew_it_after_a_day_without_controllers` | It stopped an acceptor 15 ms after its start. That had not yet told a peer, which the test then paused, and had no controller to take its ticket. The fault model lets it wait then | It waits until the acceptor has told its peers |
| `a_refresh_under_load_is_one_moment_and_no_fork_sees_half_of_it` | The refresh took its snapshot before the load's first commit | One transfer commits before the refresh begins |

**Found by reading.** `SIGSTOP` stops a process thread by thread. The test kit waited a second for that and then went on
regardless, and `a_failed_run_does_not_log_in_to_a_frozen_host` did not wait at all. Both now wait until no thread runs.

A fresh checkout also asked npm's registry and Debian's archive for what the machine had fetched before. Both now come
from the user's cache if they are there.

**Not chosen.** An acceptor could put off saying that it serves until it has told its peers, but a frozen peer would then
delay every start.

**Cost.** One line in an acceptor's log at each start.
