# Last copies kept a full page server busy

**Seen.** By reading. A full server looks for other copies of 64 timelines at a time, and always took the same 64. If those were true last copies,
it stayed `Busy`, though others could have left.

**Fix.** It takes those that have waited longest for a search.

**Test.** `searches_that_fail_do_not_keep_a_full_server_from_the_other_timelines`, of the choice alone. It fails without the sort in `take_turns`.
