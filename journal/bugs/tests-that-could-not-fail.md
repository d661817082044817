# Tests that passed without running, or could not fail

**Seen** by reading.

| Hole | Now |
|---|---|
| The test of pgvector returned early, since Debian 12 has none | `bloom`, which logs the same generic records, takes its place. pgvector stays untested |
| Without root, tests of the sandbox returned early | They fail. Their names end in `_needs_root`, and `make test` counts them as skipped for other users |
| Page servers' fault tests ran only with the host's cache off | Six run both ways |
| No attack in the test of the host's memory reached the host any more | A shell now also prints one line of 192 MiB, which the host reads |

**Test.** `a_planted_bug_that_lets_a_shell_grow_the_host_is_caught` shows that the last can fail.
