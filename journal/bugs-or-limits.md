# Bugs or limits

**The problem.** A model that had written none of the manual compared it with all that the goals and the documents of 0.2 promised. Many exceptions had been
written down after a failing run, so that a bug read as a limit, and some pages contradicted others.

**The rule.** The strongest wording is the promise. Where Silt falls short of it, that is a [known issue](../docs/known-issues.md). [Limits](../docs/limits.md)
has only what is not built, and what is itself promised. To keep a bug in both was the earlier way: fixes then left the second copy behind, and it became false.

## Passwords of roles, and URLs of revoked tokens

**Verdict: no promise is broken.** That a branch's password opens every ordinary role is itself [a promise](../docs/access.md#roles), and imports remove roles' own
passwords. Revocation promises that the *token* stops working, and it does. A branch has one password, whoever fetched it, and its URL is promised to last.
To void it with a token would end every other holder's sessions; a password for each token or role is a feature that is not built.

It stays among the known issues because Postgres takes `CREATE ROLE … PASSWORD` without a word, so a user may rely on it.

## Floods

**Verdict: open.** Silt promises that nobody can lock other tenants out. It bounds what a client *holds*: [silent connections](strangers.md), sessions and requests.
Nothing bounds the handshakes and refusals that a client can cause each second, so enough of them must take a node's processors. No test has shown a lockout
that way. A limit for each address is not built, and would not do: behind a load balancer all clients have one address.

## Certificates

**Verdict: no promise is broken.** None says that a certificate expires, or can be revoked alone. Nodes' machines, which hold the keys, are trusted. What is promised
after a leak is that [all secrets can be replaced](../docs/deployment.md#replacing-the-secrets) while the cluster runs, and that the old ones are then refused;
`ports/rotation` tests that. Expiry needs automatic renewal, which is not built: without it, it would be a scheduled outage.

It stays among the known issues because a leak that nobody notices lasts for ever.

## Bugs that had passed for limits

These were described only as limits or as design. This review tried no fix.

| What happens | The promise | What a fix takes |
|---|---|---|
| A fork of a branch that [has changed an unlogged relation](unlogged-rows-in-forks.md) since its start has empty unlogged tables, and the sequences of any running branch skip | a fork keeps what a clean shutdown keeps | those pages are in no WAL, so the parent would have to stop its writes and save them. A base backup of Postgres lacks them too |
| A replaced compute answers `BEGIN` and the like | it answers no request that arrives after the takeover | a quorum round for replies that carry no data, which [was taken out](one-round-for-each-request.md) for speed |
| While an acceptor is away, a time can be 10 ms off | a time shows nothing later | two stamps that close count as one, or else nearly every time under load would be refused |
| A failed statement's secret is logged if nothing marks it as a password | secrets show in no log | [logging no statements](bugs/logs-kept-secrets.md), which explain failed runs |
| A hash leaves 0 and -1 as they are | no original reaches the cluster | another permutation. One that moves 0 must turn a positive number into 0, or 0 into a negative one, so `CHECK (n > 0)` or `CHECK (n >= 0)` would fail the copy; so would `CHECK (n >= -1)` if -1 moved. It would also change hashes that a refresh must keep |
| A drain cuts a run that outlasts its timeout, and a lone node does not drain | a drain fails no run | moving a session between machines, or a stop without a bound |
| A URL with one gateway fails with it | a URL outlives a gateway | [those drivers take one host](bugs/two-gateways-and-one-host-drivers.md) |
| A fork at an old LSN can wait for object storage | forks are made without it | every record's bounds on a page server's disk |
| A killed first copy leaves an empty tenant | a failed import leaves nothing | making the tenant only at the swap, as an import of files does |
| A transaction ends at eleven million subtransactions | transactions of any size | a commit record that is ingested in pieces |
| A stop forgets free space in indexes other than B-trees | a stop keeps what a clean shutdown keeps | saving those free-space maps |
| A branch's first writer puts one object | a brief branch costs no upload | another way for a restored catalog to learn that it was written |

The fork at an old LSN was not reproduced in one try: with S3 stopped, and page servers that had restarted on empty disks and served one write, a fork at an uploaded LSN succeeded.
Its branch had only a few MB.

## What is design

Each of these is promised in its own right.

- A commit under `synchronous_commit=off` returns before it is saved, as in Postgres. Its client asked for that.
- Without a majority a writable branch's sessions end, since they cannot know that they are current. Read-only URLs go on.
- History is a window that the tenant sets, and a deleted branch's history goes with it.
- An operator can make `app` a superuser in forks.
- A failed import of files keeps its copy and its pieces for a day, so that it can resume.
- On a full host the greediest tenant gives way, and at last its `main`.
