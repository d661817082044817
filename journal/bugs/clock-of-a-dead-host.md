# A host that died before its clock was read left no doubt

**Seen.** With no controller running, a host that was an hour behind committed and was killed. A time then showed that later commit.
So it did if only another controller reached the host, or the host counted as gone.

**Cause.** Only the host knew, and the WAL showed a wrong clock only if commits were out of order.

**Fix.** [The commit record carries its own error](../../docs/internals/controller.md#times), by the clocks in the acceptors' replies. So the
doubt is durable when the commit is, and goes with it into uploads, forks and rescues. Acceptors store nothing new.

| Not chosen | Because |
|---|---|
| Acceptors store doubts | They would have to outlive moves and lost disks, and every lookup would need a majority. |
| The host corrects the date | A time that was noted from its Postgres would show older data, with no error. |
| Controllers stop reading hosts' clocks | A fast clock shows times after its last commit too, and people note those. |

**Tests.** In `control_plane::clocks`: `a_host_that_dies_before_its_wrong_clock_is_read_leaves_a_doubt`,
`an_acceptor_that_is_as_slow_as_the_host_hides_no_doubt` and `a_time_lacks_no_commit_that_a_dead_host_dated_after_it`, which fail with the
planted bug `times-trust-one-clock`. Also `one_wrong_acceptor_beside_a_dead_one_stops_no_commit`, those in `writer/clocks.rs`, and
`so_are_just_the_times_between_a_commits_date_and_when_it_was_made`.

**Found by attacking it.** A writer forgot former acceptors' clocks as soon as it heard of a new membership. If two of three had changed, its
commits bore no error until the new ones replied. They now count until then: `former_members_count_until_a_quorum_of_the_present_ones_is_read`.
The edit of the WAL held: `a_clock_error_is_noted_once_and_changes_six_bytes_wherever_the_header_is_cut`,
`so_it_is_in_a_commit_that_was_shortened_and_in_the_next`, and against stock recovery `so_they_do_if_every_commit_has_a_clock_error`.

**Cost.** About ten bytes in each reply to a writer. With one acceptor wrong and another away, a right host's commits are in doubt by as much as
that acceptor is off; later times work again from the next commit that two acceptors agree with.

A machine that is frozen with its monotonic clock took [another fix](frozen-host-misdates-a-commit.md).
