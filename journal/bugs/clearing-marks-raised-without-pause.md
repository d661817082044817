# Clearing marks raised without a pause

**Problem.** To clear the marks of changes that witnesses had confirmed, a loop listed them and raised the edition. Each raise woke the loop again. So every change cost a second raise,
under steady changes they ran back to back, and forks' raises queued behind them. An error brought no pause. It was found by reading the code.

**Fix.** A controller remembers the marks of its own commits, and deletes those that a confirmed raise covers, with no listing and no raise. Once a second it lists the marks,
and raises only if one has stayed since the last look, as when its controller has died. A pause alone would have kept the second raise, and left marks for longer.

**Test.** `a_change_that_witnesses_confirm_takes_one_raise` fails without the fix. [The gain](../from-fork-to-first-answer.md) is in a fork's raise.
