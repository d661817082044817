# A token for a branch read the log from before it was made

**How it showed.** An insert failed on a unique key, the branch was masked by SQL, and a token was made for it. `silt logs` showed that token the original value, in the error's detail.

**Cause.** The log went to whoever could use the branch. Until there were tokens for a branch, no such token was barred from the branch's past.

**Fix.** Such a token gets only the lines since it was made, by the clock of the branch's host. The planner's statistics still show earlier values, as they do to the branch's URL, and the manual now says so.

**Cost.** One more row is read for that request.

**Test.** `control_plane::narrow_tokens::a_token_for_a_branch_reads_its_log_only_from_when_it_was_made`.
