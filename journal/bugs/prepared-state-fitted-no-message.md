# With 80 MiB of prepared state a branch never started

**Seen.** Three prepared transactions of 28 MiB each, well within the limit of 256 MiB. Once its compute had stopped,
neither the branch nor a fork of it started again.

**Cause.** A start reads all two-phase files in a scan, which was bounded by keys and not by bytes. No message may
exceed 80 MiB.

**Fix.** A reply holds at most 48 MiB, and says whether it is the last; the client no longer infers that from its
length. The limit of 256 MiB now also counts what earlier computes prepared, or restarts would let the state grow until
it fitted no sandbox.

**Tests.** `a_branch_starts_with_more_than_eighty_mebibytes_of_prepared_state`,
`inherited_state_counts_towards_the_limit_and_ended_state_gives_way`, and short replies in
`reads_and_scans_span_shards_and_batches`.

**Cost.** The reply to a scan has changed. A page server reads again the values that did not fit in its last reply.
