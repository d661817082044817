# Times that need no stamps still needed acceptors

**Seen** in a second reading. With no majority, a fork's inherited times and all times of an earlier release were unavailable. Page servers
had answered them before [acceptors dated the WAL](../dates-from-acceptors.md).

**Cause.** The search gave up at the first timeline whose acceptors were silent. And only an acceptor could say that some WAL has no stamps.

**Fix.** The search goes on through the ancestors, and fails only if nothing before the unheard WAL came too late already. The upgrade stores where
each timeline's unstamped WAL ends, at one put for each written timeline.

**What stays unavailable** is a time in stamped WAL whose dates are not stored. A lone survivor's stamp proves that WAL was sent by then, but not that
the next commit was acknowledged later: the survivor may have lagged. The commit records could tell, but only by a host's clock.

**Tests.** `an_earlier_releases_times_need_no_acceptor`, `without_a_majority_only_the_times_whose_dates_are_stored_are_answered`.
