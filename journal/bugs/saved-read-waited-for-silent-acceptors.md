# A read at a saved LSN waited for silent acceptors

With two acceptors paused and the third behind, each read of a page took 1.5 s, against 3 ms with a majority.
That is just as long as the check of the promises waits for a page.

One second of it went on asking every acceptor which term had written that LSN. Only a pin stores that term, for a rescue, but every
caller asked for it. Now forks, restores and exports do, and a page, an LSN and a read-only URL do not.

The other half second is two head starts of acceptors over page servers. They stay, since they keep ordinary forks away from object storage.

Test: `a_read_of_the_past_does_not_ask_for_the_author_that_only_a_pin_needs`, which counts rounds: two before, and one now.

**On a starved machine** the check once read no page in time. That was **not reproduced** on a release build of `f79d8ce7`, with 32 cores at a load average of 165. In eight outages, two acceptors were paused and the third had missed
the last commit. The 64 reads took 0.26 s at the median and 0.28 s at most, against at most 0.02 s with a majority. That cluster had no other clients, and `make promises` was not run again.
