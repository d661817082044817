# A rescue ignored former members

**Seen.** The WAL had moved to empty mount points, and then all three volumes came back, each with every commit. The rescue
dropped them all. The runbook's other way out, to put the *last* acceptor back, gave no majority.

**Cause.** A rescue asked only the present members.

**Fix.** It asks every acceptor's present disk too. What only a former member has is copied to the archive, where page servers
find it. The runbook now says to put back every acceptor that is missing.

**Tests.** `a_rescue_keeps_what_only_a_former_member_has`, `the_runbook_s_way_back_from_mounting_all_volumes_too_fast_loses_nothing`.
