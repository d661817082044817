# Reads were refused although all that they showed was confirmed

**Seen.** [Since reads wait for confirmations](read-shows-an-unconfirmed-change.md), these went wrong while object storage took no puts:

| What | Cause | Fix |
|---|---|---|
| One connection to a read-only URL made the branch and its tenant's list `unavailable` | The wake puts the branch's row back unchanged, which counted as a change | `Transaction::touch` leaves no row in `unconfirmed/` |
| Changes that were confirmed long before the outage held reads up | Only the controller that raised the edition deleted their rows. If it died first, an idle one never raised | Every 5 s a controller that finds such a row raises |
| After a change to a tenant nobody could sign in to the console, even to see the nodes | It tried the token on the list of tenants | It asks for the nodes |

**Tests.** `changes_that_a_dead_controller_had_confirmed_are_listed_in_a_later_outage` in `controller/src/tests/confirmations.rs`;
`a_look_at_the_past_is_no_change_that_lists_wait_for` and the next in `control_plane/backups.rs`.

**Not reproduced.** Rows go a hundred at a time, so conflicts on a busy audit log's row might keep the others. Beside 32 writers on etcd they still went.

**Cost.** Each controller reads the catalog once more every 5 s, and may raise the edition once more. If a controller dies within moments of a
confirmation, and puts fail within the next 5 s, reads of that change still fail until they work again.
