# The kernel ranked a protected branch with the forks

**Seen.** A protected branch's processes had a fork's `oom_score_adj`, 900. So a machine out of memory would kill a large protected
branch before a smaller pull request's fork, though [the host's own order](main-keeps-others-from-starting.md) is the opposite.

**Cause.** The score was set once, by whether the branch is a fork.

**Fix.** A protected branch's writer gets `main`'s 500, at its start and when its protection changes.

**Test.** `the_kernel_takes_a_protected_branchs_memory_after_a_forks`.

**Cost.** Two more passes over its processes each time. Its share of processors is still a fork's, since only root could undo a niceness.
