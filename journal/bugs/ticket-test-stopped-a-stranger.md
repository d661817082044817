# A test of tickets stopped an acceptor that did not know its peers yet

**Seen.** `a_ticket_is_of_no_use_once_an_earlier_copy_has_run_without_the_catalog` failed twice by chance. The second time it waited in vain for the acceptor to hear its second peer.

**Cause.** The test stops the acceptor as soon as the cluster is up, which was 89 ms after that peer began to serve, and then kills the controller.
An acceptor asks only the peers in its own copy of the list of nodes, and its log shows that it never asked that one. The copy itself was not kept. There was no timeline, so nothing depended on that peer.

**Fix.** The test first waits until that copy names both peers. Its faults and checks are unchanged.

**Cost.** None.

**Test.** The same one.

## A second test

`an_old_compute_commits_with_an_acceptor_that_never_knew_it_and_no_controller` failed once in three runs of the whole suite, in the same way. It killed acceptor-3 as soon as the cluster was up,
and later started it with no controller and with acceptor-1 paused. This time the directory was kept, and its list of nodes lacked acceptor-2, the only peer that could have answered.

It now has the same wait. The acceptor still never hears of the timeline, which is made after the kill. No other test stops an acceptor as its first step and then does without a controller.
