# An unhealthy page server was drained with the last copy of a commit

**Found by** a model's review of [the fix for drains](drained-with-the-last-copy.md).

**Showed** with two acceptors' disks lost, and the page server's own link to object storage down. It counted as drained at once, and after its removal the rescue lacked a commit.

**Cause.** Only a server that was not "down" was asked for last copies, and that word includes one that is broken but answers.

**Fix.** Every server is asked that is not silent.

**Cost.** A broken server that cannot answer is drained only once it recovers or is switched off.

**Test.** `a_broken_page_server_is_drained_only_once_it_has_denied_having_a_last_copy`.
