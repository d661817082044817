# A session could take over another's cancel key

**Seen.** Found by reading. Each compute chooses its own keys, and a gateway has one table of them. A second session with the
same key got the first one's cancel requests, and removed the entry when it ended.

**Cause.** The entry was overwritten.

**Fix.** The later session is ended. Its client has the key already, so it cannot be given another.

**Test.** `a_session_cannot_take_over_or_remove_the_key_of_another`.

**Cost.** A new session fails once in four billion for each open one with the same process id.
