# A commit with no answer could lose its mark unconfirmed

**Problem.** Found by reading. A controller deletes the marks of its own commits once a later raise is confirmed. It did so for commits that had failed without an answer too.
etcd can still apply such a commit after that raise. If it landed before the deletion, the change looked confirmed, though a catalog without it would pass for current.

**Fix.** Only the marks of commits that are known to be applied are remembered. Others are leftovers, which are listed first and confirmed afterwards. They stay a second or two longer.

**Test.** `the_mark_of_a_commit_with_no_answer_is_not_cleared_unseen` checks that such a mark is not handed out. The late commit itself was not reproduced.
