# The chain of round trips to a first answer

**Problem.** `bench pr-run` reports 27 to 29 round trips from asking for a fork to its first answer, against a goal of 20.
That figure adds up operations that run side by side, and counts a request to etcd as one, though it takes two or three. It also leaves out what only `silt run` asks for.
So the steps were listed from the code, and timed at a distance at which round trips outweigh the rest.

**Outcome.** Five changes were built and measured. After a review, [none of them is in the product](#why-they-were-left-out). [The patch](the-chain-to-a-first-answer.patch) has them and their tests, against 46ee6995.
Three [came in later](starting-beside-the-commit.md).

## The steps

*Counted* is what the nodes' metrics show. *Real* adds etcd's own round trips, asked at its leader or at a follower.

| Step | Counted | Real | Can it go? |
|---|---|---|---|
| **In series** | | | |
| TCP, TLS and the request for the fork | the client's 3 | 3 | only with an open connection |
| The parent's head | 1 | 1 | no: the commit records it |
| The fork's commit, and a [second opinion](a-second-opinion.md) | 2 | 3 or 4 | no: a damaged member could make the commit up |
| TCP, the request for TLS, TLS, and the login's three | the client's 6 | 6 | one, for clients with `sslnegotiation=direct` |
| The look-up, as far as it outlasts two of those | 2 | 1 or 2 | only by trusting an earlier answer, which would miss a new limit or password |
| The session | 1 | none on one machine, else 1 | |
| The term's confirmation, unless Postgres is still starting | 1 | 1 | no: a thawed host must begin no session |
| The query | the client's 1 | 1 | |
| **What can run beside the login, from the commit on** | | | |
| The raise and its witnesses | 3 | 4 or 5 | the fork's answer waits for these, so they are still in series |
| The call to the host, the election, Postgres's checkpoint | 4 | 4 | [the votes stay](round-trips.md#options-that-we-did-not-take) |
| Postgres's counters, beside the election | 2 | 2 | that would gain no time |

**The roofline** of this design is the first group: 17 as counted, and 16 to 19 real round trips. With all five changes, the benchmark's sum of both groups should be 26 (not measured), which would still miss the goal.
We left its definition alone. At 1.5 ms the longest chain is the host's, most of which is [the start of Postgres and of its first backend](from-fork-to-first-answer.md).
So a client that connects at once would gain less there than the counts suggest. A command that takes a while to connect would gain all of it.

## The changes that were tried

A test with two controllers gave each count, with the old program and the new. Only the second row's 8 is read from the code: the test takes the least of many runs,
and background reads now and then mend the old program's guess.

| Change | Counted, before → after |
|---|---|
| **A run's fork is confirmed beside its login.** The host already held clients back until then, so the answer's wait only delayed the handshakes | the answer: 6 → 3 |
| **The edition is read beside a fork's or a deletion's commit.** Any other controller's raise spoiled the guess, which cost a failed commit and a read. It takes two more reads of etcd | such a fork: about 8 → 6 |
| **A gateway asks the tenant's controller**, by the rule of the API's client. Another read the branch and then its compute, before it confirmed both. Nothing is gained behind a balancer | such a login: 5 → 3 |
| **The gateways' authority is given on guessed rows.** `silt run` asks for it beside the fork, and it took as long | 4 → 1 |
| **A fork in trimmed WAL reads its uploads once**, beside its route | 11 → 8 |

The first takes the header `silt-confirm-at-login`, a disposable fork that is being started, and a controller that holds the witnesses' lease. Any other request waits as before.
If the witnesses fall silent just then, the run's command starts and its login fails, where the run used to fail before the command. A login waits 200 ms for the controller's word, and then has the branch woken.

## Times

`silt run --timing -- psql -c 'select 1'` ran 20 times in a row over four tenants, under `far.sh`. These were test builds on 32 cores with a load average of 120 to 290, so every figure includes waits for processors.
At 60 ms both ran at once. At 40 ms the new one ran later, under twice the load. Runs in a row queue behind the last one's raises, more so than they would at a short distance. Nothing was timed at 1.5 ms.

| Milliseconds: least / median / most | Fork | Command | Both | Drop |
|---|---|---|---|---|
| 40 ms apart, before | 685 / 828 / 1,246 | 485 / 606 / 731 | 1,170 / 1,445 / 1,897 | 455 / 567 / 1,106 |
| after | 349 / 473 / 977 | 554 / 712 / 924 | 929 / 1,210 / 1,893 | 390 / 573 / 1,236 |
| 60 ms apart, before | 905 / 1,647 / 2,593 | 706 / 916 / 1,075 | 1,682 / 2,436 / 3,510 | 691 / 915 / 2,062 |
| after | 521 / 645 / 913 | 750 / 948 / 3,806 | 1,418 / 1,652 / 4,456 | 630 / 904 / 1,684 |

The gain shows in the fork alone. The look-up's and the drop's do not show, and the one command of 3.8 s was not traced.

## Why they were left out

Each saves a few milliseconds at 1.5 ms. These objections come from reading the code. None was reproduced, and no way to lose a commit was found.

| Change | Objection | What it needs |
|---|---|---|
| Confirming beside the login | If the witnesses fall silent, the user's command has begun, and the outage looks like that command's own failure | `silt run` must learn of the failed confirmation and report it |
| The edition beside the commit | Each request starts a task that nothing bounds or cancels, before its token is confirmed. The test does not show the gain, since the old program can reach the same count | a read that ends with the request, and a test that fails without it |
| The tenant's controller | A call that times out or fails slowly makes a gateway prefer another controller. This change ignores that preference, so a controller that hangs in calls but passes its heartbeats would delay every login of its tenants | such a failure must override the tenant's choice for a while |
| The authority on guessed rows | None, but it runs beside a fork whose answer takes longer without the first change | the first change |
| One read of the uploads | It rewrites the check that a rescue could keep a fork, which [a fix](bugs/saved-read-waited-for-silent-acceptors.md) has since changed too | merging with that fix, and the tests of rescues |

## Weighed and not built

- **`silt-unconfirmed` for the early answer.** It is promised to exempt only reads. A field in the body would be refused by the older clusters that the benchmark measures.
- **Not waiting for Postgres's first checkpoint.** A session would still have to, or it could show an LSN that is not saved. Only the few milliseconds between the two would be gained.
- **Reading the uploads while acceptors are asked for an LSN.** It saves trimmed WAL one more round trip, and costs every other fork of the past two reads.
