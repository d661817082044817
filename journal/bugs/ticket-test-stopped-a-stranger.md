# A test of tickets stopped an acceptor that did not know its peers yet

**Seen.** `a_ticket_is_of_no_use_once_an_earlier_copy_has_run_without_the_catalog` failed twice by chance. The second time it waited in vain for the acceptor to hear its second peer.

**Cause.** The test stops the acceptor as soon as the cluster is up, which was 89 ms after that peer began to serve, and then kills the controller.
An acceptor asks only the peers in its own copy of the list of nodes, and its log shows that it never asked that one. The copy itself was not kept. There was no timeline, so nothing depended on that peer.

**Fix.** The test first waits until that copy names both peers. Its faults and checks are unchanged.

**Cost.** None.

**Test.** The same one.
