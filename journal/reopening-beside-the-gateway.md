# A reopened fork starts beside its gateway

**Problem.** With the forwarder and the early start, the slowest of 120 runs was a reopened branch, with an excess of 577 ms. Its SQL took 970 ms against stock's 444, with one miss, 54 ms of commits
and about 45 of rounds. That left 427 ms, and its 190 requests at a round trip of 2.3 ms make 437. So we infer that a gateway on another machine relayed the session.

A fork's URL names the gateway beside its tenant's usual host at that moment. A later wake chose the host afresh, and the order changes when hosts are crowded or have busy primaries.

**Options.**

| Option | Verdict |
|---|---|
| Tell the forwarder of a nearer gateway | The first session is still relayed, and direct clients gain nothing |
| Wake every fork beside its client's gateway | Behind a balancer that is any gateway, so forks would lose their pages and gain nothing for later sessions |
| Do so only if the URL names gateways | **Chosen** |

**Cost.** If that host has lost the tenant's pages, the session misses them once, where a relay costs every request. The gain was not timed by itself. In three later turns, no reopened branch was among the three slowest runs.
