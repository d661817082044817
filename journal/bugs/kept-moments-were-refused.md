# Three kinds of kept moments were refused

**Found by** a model's outside tests of the log, of branches and of access. No stored row changes its form.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore of an unwritten branch, the time that it was restored to | Only the timeline that was left can tell that no commit followed. Nothing pinned it, so it was reclaimed | The keeper's timeline stands in, unless an era of its own ends after that time | `a_branch_that_is_restored_before_it_is_written_keeps_its_times` |
| The 66th restore to one time | The two oldest eras were merged, and forgot the timeline that was left | The eras of later restores to the same point are merged first | `restores_to_one_point_do_not_crowd_out_the_era_that_it_lies_in` |
| A `--from` token's fork of its idle source at any time, if the token is from before the upgrade was finished | A time means the last commit, which lay before the head at the token's making | That head stands for the time, if it was saved by then | `a_token_forks_its_idle_source_at_a_time_since_it_was_made` |

The first fix did not let a keeper stand in if it had inherited a gap of Silt 0.1. Once the timeline was reclaimed, a refusal then named that keeper, which refused the time too.
`what_the_first_release_left_behind_stays_refused_after_more_restores` failed whenever the reclaim came first, and now asks before and after it.
Gaps no longer count there, since the restored branch has the same ones and checks them itself.

**Cost.** Up to three more reads of the catalog for a time within an era, and one more lookup of dates for such a token.

**Left.** The first time is refused again once its keeper is deleted or rewound. Eras that are merged already stay so.
