# No alert fired while a vouch was due

**Found by** a model's review of [the alerts](outages-that-fired-no-alert.md). One acceptor lost its disk while another's machine crashed. A branch refused commits for 170 s, and Prometheus stayed quiet.

**Cause.** The count of stranded branches took an acceptor that waits for its peers for one that votes.

**Fix.** It also counts a branch whose majority needs such an acceptor, by the test that explains the wait to clients. So `SiltQuorumLost` fires.
An acceptor reports a wait only while it is asked about such a branch, so none fires while all of them sleep undisturbed.

**Cost.** The leader also reads the timelines when an acceptor begins or ceases to wait.

**Test.** `a_branch_counts_as_stranded_while_its_majority_waits_for_a_vouch`
