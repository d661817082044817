# A rescue ignored acceptors that only the lost catalog knew

**Found by** a model's outside test of restores.

**Problem.** Three acceptors joined after the backup, and took a branch's commits. Before they were started again, `silt rescue` named nobody as missing, and gave those commits up.

**Cause.** The search for the WAL knew of them from `acceptor-names/`, but the rescue dropped its error and went by the catalog's nodes.

**Fix.** The survey lists those names whenever the timeline's members or the catalog are in doubt, and each must be in `--switched-off`. Passing the search's error on would have left no way past a node that is gone.

**Cost.** One listing for each such survey.

**Test.** `a_rescue_needs_consent_for_each_acceptor_that_only_the_lost_catalog_knew`
