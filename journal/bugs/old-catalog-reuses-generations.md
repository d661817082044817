# An old catalog gave a generation to other acceptors

**Seen.** A branch's acceptors had changed since the backup. The restored catalog never learnt of it, so the branch died
with its WAL intact; or a former member voted again, and the branch had two logs.

**Cause.** The catalog went on from the old membership, and acceptors and clients compared only generations' numbers.

**Fix.** Accepting an old catalog puts every timeline *in doubt*: it has no head, new writer or change of members until a
quorum of the newest membership shows no newer one. That is stored under a generation above all that the lost catalog
can have used. Skipping generations alone would have made the stale members win. If it is joint, the lost catalog may have
finished it, so it is not abandoned before a hand-over. Whole memberships are compared.

**Tests.** `an_old_catalog_finds_the_disks_that_have_replaced_all_of_its_own`; the simulation's
`a_catalog_that_goes_back_loses_no_commit` and the model's `an_old_catalog_makes_no_second_quorum`, which both find the bug
when it is planted.

**Cost.** A new field in a timeline's row. Accepting an old catalog rewrites every such row, and polls the acceptors for each.
