# A ticket made commits wait for a controller, and could outlive a start

## The problem

The first form of [tickets](../tickets-for-orderly-reboots.md) had three faults. In each, only the catalog knew whether a ticket was used.

- An acceptor that had stopped in order did not count until a controller answered. With a second one dead or restarted, running computes could not commit.
- A copy from before the stop has no ticket. With the catalog silent, it heard its peers and counted. The copy from the stop could then spend the ticket, and
  count without those commits, unless a client's mark exposed it.
- The catalog's answer came before the rollback guard had confirmed it. A catalog from just before the start passed as current, with the ticket unspent.

## The fix

The catalog and the peers form intersecting quorums. To count, a start marks the catalog or all witnesses. To rely on a ticket, it asks the catalog and one witness.
The peers' part is an ordinary disk mark, but stored with a sync, since epochs live only in memory. Every hearing exchanges one, in both directions, so a peer whose own
disk went back gets it again. Spending waits for the rollback guard. That cannot deadlock with a starting controller, which needs acceptors as its witnesses: they answer before they spend.

A start with a ticket is now an ordinary suspect start, and the ticket is a second way to end its doubts. It used to replace them, so nothing was left to fall back on.

## What the simulation showed

Under the new rule, 10,000 random seeds missed the planted bug `unspent-ticket-counts`, since a loss takes five steps in order. One move now takes those steps.
The simulation also runs earlier copies and repeated restores with the catalog silent, voids tickets as an old catalog does, and demands progress with no catalog at all. It passed 100,000 seeds.

It could not show a slip in the first version of the fix: a refusal to testify passed for a failure of the store, and ended the acceptor. Repeats of the end-to-end test found that.

## The check of an upgrade excused too much

Any restart excused lost unlogged rows after a clean stop, any kill excused a compute's end for ten seconds, and the last step excused every run.
Restarts fill that whole check, so the first excuse always applied. All three are gone.
