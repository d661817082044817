# A restored catalog took a written branch for unwritten

**Found by** a model's outside test of the operator's tools, and another that followed its lead.

**Problem.** A branch got its first writer while object storage was down, and the catalog was lost. The restored one served before the witnesses were up.
It gave the fork point as the branch's head, forked it there, sealed it there for an undelete, and gave it other acceptors. Its commits were gone for good.

**Cause.** A missing object of first members counted as proof, though only the witnesses could give that. A seal and a fork at an LSN checked nothing.

**Fix.** [The log asks for the proof itself](../distrusting-a-restored-catalog.md), which needs a catalog that was vouched for. The restore no longer says that nothing is lost.

**Cost.** After any restart with silent witnesses, an unwritten branch has no head and its deletion waits. The seal of one that is older than the witnesses reads an object, for a second at most.

**Test.** `a_branch_gets_no_head_seal_or_acceptors_before_the_witnesses_have_answered`
