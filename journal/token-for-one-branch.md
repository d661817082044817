# A token for one branch

**The problem.** The narrowest token could fork `main`, or any past position of a masked branch, so CI could read the originals.

There are five ways to name data: a fork of the branch, a fork of a fork, a read-only URL, a restore and a reset. A fork's past includes its
parent's, so guarding only the first would leave the rest open. All five now pass through `Caller::require_right_to_read`, inside the
transaction that has read the branch already, so a fork costs no further request.

| Option | Why not |
|---|---|
| Compare `--at` with the token's time | Positions have no time until they are dated, and clocks differ. The token keeps the head's LSN instead |
| Keep the branch's name | An unmasked branch can take the name |
| Let tokens of one branch share their forks, as other forks-only tokens do | A token from before the masking may have left a fork of the originals |
| Follow the branch through a reset or a restore | The usual way to renew a masked branch is to reset it and mask again. In between it holds the originals, and that stays in its history. So the branch counts those changes, and a token is good for one count |
| Require the fork to descend from the token's position | That also refuses a refresh by import, after which CI should go on working |

**The cost.** Whoever masks by reset and `UPDATE` must make a new token each time, and a new token cannot delete its predecessor's forks.
Dead row versions and column statistics are part of the branch's present, so [making the token removes them](bugs/token-read-masked-values.md).
