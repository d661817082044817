# One controller kept losing the race for the edition

**Found by** a model's test at full size on separate machines, where 4% to 8% of runs failed at 100,000 an hour, and by its test of starts.

**Seen.** All changes through one controller stood still for 10 s, and then failed with "object storage does not answer", although it did.

**Cause.** Every raise rewrites `edition/` and `raises/`. After two lost attempts a controller read up to 100 rows between reading those and committing, while a rival needed one round trip.
A controller that is further from etcd could lose even with right guesses.

**Fix.** After two lost attempts, a controller writes the row `raise-turn/`. That write reads nothing that raises change, so it cannot lose. Every raise reads the row, and waits while it names another.
The holder's raise deletes it. A turn is taken from its holder after half a second, or by a controller that has waited for two others. It decides nothing: every raise makes the same checks as before.
The error no longer blames object storage while witnesses confirm changes.

| One turn each, at a load of over 120 on 32 cores | `b6066dac` | Now |
|---|---|---|
| 150 clients fork through one controller and 20 through another, 10 ms from etcd | 33 forks fail within 10 s | none of 24,525 fails in 100 s, and the slowest takes 2.9 s |
| Three controllers, of which the third is 20 ms further: their median forks, in seconds | 1.2, 2.0, 8.5 | 0.9, 1.1, 1.3 |
| Failed forks there | 265 of 4,806 | 0 of 4,488 |

The machine was too busy to keep the second test's rate of forks, in both turns. In a later turn it kept that rate, and the medians were 0.3, 0.3 and 0.8 s, with no failure.

| Considered | Why not |
|---|---|
| Let every attempt guess | A distant controller still loses to a rival that raises back to back |
| Let any controller's later raise confirm a commit | It would save raises too. But only a controller's own raise finds that the catalog was put back under it, so the witnesses' rules would need a new proof |
| A row for each controller | Editions order the copies in object storage and the witnesses' marks, so both formats would change |

**Cost.** Without contention a raise compares one more key, and makes no further request. With it, the loser makes one more commit, and the others wait for two of its round trips.
If a holder dies, the next raise waits half a second. No turn is taken before `silt upgrade finish`.

**Tests.** `a_controller_that_loses_every_race_for_the_edition_gets_a_turn` and `a_raise_waits_for_the_turn_of_another_controller_but_not_for_ever`.
