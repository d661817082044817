# A writer that slept through a purge could revive its timeline

**Seen.** A day's sleep alone does no harm: [old credentials are doubted](old-credentials-need-a-controller.md). But an acceptor that had
dropped the tombstone gave such a writer its vote, and two of those would acknowledge commits that nobody keeps, in four cases.

| Cause | Fix | Test |
|---|---|---|
| The acceptor's clock was a day ahead and was then set right, so the credentials looked young | its note of what it has dropped holds against young ones too | `a_writer_that_slept_through_a_purge_revives_nothing_once_the_tombstone_is_gone` |
| A controller's clock was ahead, and dated them | it gives the cluster's time if that is earlier | `a_controller_whose_clock_is_ahead_gives_credentials_the_clusters_date` |
| Object storage held the reclaim up for a day, and the row passed for proof of life | an unreachable timeline counts as deleted | `a_timeline_that_may_be_purged_is_vouched_for_to_no_acceptor_and_no_writer` |
| An earlier release dropped it between a downgrade and an upgrade, and left the note as it was | the note is stored with its checkpoint's summary, and is void beside any other | `a_disk_that_an_earlier_release_has_used_meanwhile_may_have_forgotten_deletions` |

**Cost.** One more table in an acceptor's index. One whose clock was ahead asks the catalog or its peers about each new timeline, until the
true time is half a day short of what that clock read.

**Held** against a new disk whose first run was ten years ahead: set right, it took a new timeline, and commits without a controller or one peer.
